package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

func TestDevDeploysEachVersionOfAScriptThatLoads(t *testing.T) {
	t.Parallel()
	counter, err := os.ReadFile("../../../examples/typescript/counter.ts")
	require.NoError(t, err)
	fixture, path := newDevFixture(t), filepath.Join(t.TempDir(), "rooms.ts")
	saveScript := func(text string) { require.NoError(t, os.WriteFile(path, []byte(text), 0o600)) }
	saveScript(string(counter))
	dev := startProcess(t, filepath.Join(t.TempDir(), "dev.log"), slices.Concat([]string{binaryPath}, fixture.buildArgs(), []string{"--script", path})...)
	dev.waitForOutput("/rooms/counter/demo")
	socket, _, err := wsdial.Dial(newContext(t), fixture.readManifest().ListGatewayURLs()[0]+"/rooms/counter/a", nil) //nolint:bodyclose // The socket owns it.
	require.NoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	requireCount := func(expected string) {
		t.Helper()
		require.NoError(t, socket.Write(newContext(t), websocket.MessageText, nil))
		_, count, err := socket.Read(newContext(t))
		require.NoError(t, err)
		require.Equal(t, expected, string(count))
	}
	runAdmin := func(args ...string) string {
		return runCommand(t, append(args, "--data-dir", fixture.dataDirectory)...).requireSuccess()
	}
	getBuildLabel := func() string {
		page, err := getMonitoringPage(fixture.readManifest().ListNodes(protocol.RoleHost)[0], "/metrics")
		require.NoError(t, err)
		_, label, _ := strings.Cut(page, `{build="`)
		return fmt.Sprintf("%.8s", label)
	}
	requireCount("1")
	firstBuild := getBuildLabel()

	saveScript(strings.Replace(string(counter), "+ 1", "+ 10", 1))
	dev.waitForOutput("Deployed")
	requireCount("11")
	require.NotEqual(t, firstBuild, getBuildLabel())
	require.Contains(t, runAdmin("keys", "counter/a"), "count")

	saveScript("export default {")
	dev.waitForOutput("rooms.ts:1:16")
	runAdmin("move", "counter/a")
	requireCount("21")

	// The process of an isolated room has the code of its host, whatever the files have now.
	require.NoError(t, os.Remove(filepath.Join(fixture.dataDirectory, "script.js")))
	runAdmin("isolate", "counter/a")
	requireCount("31")
}

// The last host with the previous type cannot hand over that type's room, so it exits with status 1.
func TestDevDeploysAScriptThatRenamesAType(t *testing.T) {
	t.Parallel()
	fixture, path := newDevFixture(t), filepath.Join(t.TempDir(), "rooms.ts")
	saveScript := func(typeName string) {
		source := fmt.Sprintf(`export default { %s: class { onOpen(room, socket) { socket.send(room.typeName); } } };`, typeName)
		require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	}
	requireRoom := func(typeName string) {
		url := fixture.readManifest().ListGatewayURLs()[0] + "/rooms/" + typeName + "/a"
		socket, _, err := wsdial.Dial(newContext(t), url, nil) //nolint:bodyclose // The socket owns it.
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		_, frame, err := socket.Read(newContext(t))
		require.NoError(t, err)
		require.Equal(t, typeName, string(frame))
	}
	saveScript("before")
	flags := []string{"--script", path, "--host-flag=--shutdown-timeout=1s"}
	dev := startProcess(t, filepath.Join(t.TempDir(), "dev.log"), slices.Concat([]string{binaryPath}, fixture.buildArgs(), flags)...)
	dev.waitForOutput("/rooms/before/demo")
	requireRoom("before")

	saveScript("after")
	dev.waitForOutput("Deployed")
	requireRoom("after")
	for _, host := range fixture.readManifest().ListNodes(protocol.RoleHost) {
		_, err := getMonitoringPage(host, "/metrics")
		require.NoError(t, err, host.ID)
	}
}

// The client only listens, so nothing but the timer keeps the room awake or constructs its instance.
func TestIntervalOfAScriptOutlastsTheIdleTimeoutAMoveACrashAndIsolation(t *testing.T) {
	t.Parallel()
	fixture, path := newDevFixture(t), filepath.Join(t.TempDir(), "rooms.ts")
	require.NoError(t, os.WriteFile(path, []byte(`export default { clock: class {
		constructor() { setInterval((room) => room.broadcast(String(room.epoch)), 1500); }
	} };`), 0o600))
	flags := []string{"--script", path, "--host-flag=--idle-timeout=200ms"}
	dev := startProcess(t, filepath.Join(t.TempDir(), "dev.log"), slices.Concat([]string{binaryPath}, fixture.buildArgs(), flags)...)
	dev.waitForOutput("/rooms/clock/demo")
	socket, _, err := wsdial.Dial(newContext(t), fixture.readManifest().ListGatewayURLs()[0]+"/rooms/clock/a", nil) //nolint:bodyclose // The socket owns it.
	require.NoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	readEpoch := func() string {
		_, frame, err := socket.Read(newContext(t))
		require.NoError(t, err)
		return string(frame)
	}
	epoch := readEpoch()
	awaitNextEpoch := func() {
		for previous := epoch; epoch == previous; {
			epoch = readEpoch()
		}
	}
	runAdmin := func(args ...string) string {
		return runCommand(t, append(args, "--data-dir", fixture.dataDirectory)...).requireSuccess()
	}
	runAdmin("move", "clock/a")
	awaitNextEpoch()

	var room struct{ Owner string }
	require.NoError(t, json.Unmarshal([]byte(runAdmin("inspect", "clock/a", "--json")), &room))
	for _, host := range fixture.readManifest().ListNodes(protocol.RoleHost) {
		if host.ID == room.Owner {
			require.NoError(t, syscall.Kill(host.PID, syscall.SIGKILL))
		}
	}
	awaitNextEpoch()

	runAdmin("isolate", "clock/a")
	readEpoch()
	readEpoch()
}
