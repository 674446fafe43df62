package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

// readFile takes a path relative to the repository's root.
func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("../..", path))
	require.NoError(t, err)
	return string(content)
}

// readTutorialFiles returns the files that the tutorial tells its reader to save, by name.
func readTutorialFiles(t *testing.T) map[string]string {
	files := map[string]string{}
	pattern := regexp.MustCompile("(?s)Save this as `(.+?)`.*?```go\n(.*?)```")
	for _, match := range pattern.FindAllStringSubmatch(readFile(t, "docs/tutorial.md"), -1) {
		files[match[1]] = match[2]
	}
	return files
}

func runCommand(t *testing.T, directory, name string, args ...string) string {
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return string(output)
}

// buildModule returns the directory of a separate module that holds files and their binary
// "chat". Copying roomd's requirements replaces "go mod tidy", which needs a network.
func buildModule(t *testing.T, files map[string]string) string {
	const modulePath = "github.com/mabrook-studio/roomd"
	directory := t.TempDir()
	files["go.mod"], files["go.sum"] = readFile(t, "go.mod"), readFile(t, "go.sum")
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	runCommand(t, directory, "go", "mod", "edit", "-module=example.com/chat", "-require="+modulePath+"@v0.0.0", "-replace="+modulePath+"="+repository)
	runCommand(t, directory, "go", "build")
	return directory
}

func TestTutorialListsThisProgram(t *testing.T) {
	files := readTutorialFiles(t)
	for name, path := range map[string]string{"main.go": "examples/chat/chat.go", "main_test.go": "examples/chat/chat_test.go"} {
		_, body, _ := strings.Cut(readFile(t, path), "package main\n")
		require.Equal(t, "package main\n"+body, files[name])
	}
}

func TestTutorialRunsAsASeparateModule(t *testing.T) {
	directory := buildModule(t, readTutorialFiles(t))
	runCommand(t, directory, "go", "test")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	basePort, release, err := devcluster.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(release)
	startAndConnect := func() (*devcluster.Cluster, *websocket.Conn) {
		cluster, err := devcluster.Start(ctx, devcluster.NewConfig(filepath.Join(directory, "chat"), filepath.Join(directory, ".roomd"), basePort))
		require.NoError(t, err)
		t.Cleanup(cluster.Stop)
		socket, _, err := wsdial.Dial(ctx, cluster.GetManifest().ListGatewayURLs()[0]+"/rooms/chat/lobby", nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		return cluster, socket
	}
	cluster, socket := startAndConnect()
	requireMessage := func(expected string) {
		_, data, err := socket.Read(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
	var messages []string
	sendMessage := func(text string) {
		messages = append(messages, text)
		require.NoError(t, socket.Write(ctx, websocket.MessageText, []byte(text)))
		requireMessage(text)
	}

	sendMessage("hello")
	runCommand(t, directory, "./chat", "move", "chat/lobby")
	sendMessage("after the move")
	owner := gjson.Get(runCommand(t, directory, "./chat", "inspect", "chat/lobby", "--json"), "owner").Str
	require.NoError(t, cluster.KillNode(owner))
	sendMessage("after the crash")

	cluster.Stop()
	_, socket = startAndConnect()
	for _, text := range messages {
		requireMessage(text)
	}
}
