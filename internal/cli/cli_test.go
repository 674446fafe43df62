package cli_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/cli"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

func runCommand(t *testing.T, args ...string) (output string, exitCode int) {
	application, err := roomd.NewApplication(whiteboard.Type)
	require.NoError(t, err)
	var buffer bytes.Buffer
	exitCode = cli.Run(application, append([]string{"roomd"}, args...), &buffer, &buffer)
	return buffer.String(), exitCode
}

// resolveSettings returns the value of each setting of a node, without starting it.
func resolveSettings(t *testing.T, args ...string) map[string]string {
	t.Helper()
	output, exitCode := runCommand(t, append(args, "--print-settings")...)
	require.Zero(t, exitCode, output)
	settings := map[string]string{}
	for line := range strings.Lines(output) {
		fields := strings.Fields(line)
		settings[fields[0]] = fields[1]
	}
	return settings
}

func requireUsageError(t *testing.T, expected string, args ...string) {
	t.Helper()
	output, exitCode := runCommand(t, args...)
	require.Contains(t, output, expected)
	require.Equal(t, 2, exitCode, output)
}

func writeConfigFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "roomd.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestPrecedenceOfSources(t *testing.T) {
	t.Setenv("ROOMD_CONFIG", writeConfigFile(t, `
host: {id: section, zone: section, machine: section}
gateway: {log-format: json}
id: shared
zone: shared
machine: shared
max_rooms: 7
max-sockets: 9
controllers: [127.0.0.1:1, 127.0.0.1:2]
`))
	t.Setenv("ROOMD_ID", "environment")
	t.Setenv("ROOMD_ZONE", "environment")
	require.Subset(t, resolveSettings(t, "host", "--id=flag"), map[string]string{
		"id": "flag", "zone": "environment", "machine": "section", "max-rooms": "7", "log-format": "text",
		"controllers": "[127.0.0.1:1,127.0.0.1:2]",
	})
	t.Setenv("ROOMD_CONTROLLERS", "127.0.0.1:3, 127.0.0.1:4")
	require.Equal(t, "[127.0.0.1:3,127.0.0.1:4]", resolveSettings(t, "host")["controllers"])
}

func TestSizesAndDurations(t *testing.T) {
	for name, cases := range map[string]map[string]string{
		"max-cache-bytes": {"4096": "4KiB", "64kib": "64KiB", "1.5 GiB": "1536MiB", "2Gi": "2GiB", "1MB": "1000000B"},
		"idle-timeout":    {"500ms": "500ms", "1.5s": "1.5s", "1h 30m": "1h30m0s", "2d": "48h0m0s"},
	} {
		for text, expected := range cases {
			require.Equal(t, expected, resolveSettings(t, "host", "--"+name, text)[name], text)
		}
	}
}

func TestInvalidNodeFlags(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"host --colour=red":             "unknown flag: --colour",
		"host extra":                    `unexpected argument "extra"`,
		"host --idle-timeout=10":        `--idle-timeout: invalid value "10": expected a duration with a unit`,
		"host --idle-timeout=-1s":       "not negative",
		"host --max-rooms=many":         `--max-rooms: invalid value "many": expected an integer`,
		"host --max-cache-bytes=1,5GiB": "expected a size",
		"host --max-cache-bytes=9EiB":   "expected a size",
		"host --id=a/b":                 `--id: invalid value "a/b"`,
		"host --log-format=xml":         `expected one of ["text" "json"]`,
		"host --listen=127.0.0.1:70000": "--listen: invalid address",
		"host --controllers=":           "--controllers is empty",
		"store --listen=:7000":          "set --advertise",
	} {
		requireUsageError(t, expected, strings.Fields(commandLine+" --print-settings")...)
	}
}

func TestInvalidCommandLines(t *testing.T) {
	t.Chdir(t.TempDir())
	// If a check were missing, the command would start, so it gets ports of its own.
	basePort, release, err := devcluster.ReservePorts()
	require.NoError(t, err)
	defer release()
	t.Setenv("ROOMD_CONFIG", writeConfigFile(t, fmt.Sprintf(
		"listen: 127.0.0.1:%d\ncontrollers: 127.0.0.1:%d\ndev: {base-port: %d, controllers: 1}", basePort, basePort+1, basePort)))
	for commandLine, expected := range map[string]string{
		"statsu":                "Did you mean this?",
		"drain":                 "missing argument HOST",
		"store":                 "--data-dir is required",
		"host --log-format=xml": `--log-format: invalid value "xml"`,
		"gateway --allow-anonymous --max-frame-size=1GB": "--max-frame-size is 1000000000",
		"dev --gateways=1001":                            "--gateways is 1001; expected 1 to 1000",
		"dev --hosts=0":                                  "--hosts is 0",
		"dev --base-port=65400":                          "--base-port is 65400",
		"status --data-dir=x --controllers=y":            "pass only one",
	} {
		requireUsageError(t, expected, strings.Fields(commandLine)...)
	}
	require.NoDirExists(t, ".roomd")
}

func TestDevIgnoresSharedControllerAddresses(t *testing.T) {
	// --hosts is validated after the settings are applied, and prevents the start.
	const expected = "--hosts is 0"
	requireUsageError(t, expected, "dev", "--hosts=0", "--config", writeConfigFile(t, "controllers: [127.0.0.1:1, 127.0.0.1:2]"))
	t.Setenv("ROOMD_CONTROLLERS", "127.0.0.1:1")
	requireUsageError(t, expected, "dev", "--hosts=0")
	requireUsageError(t, `controllers: invalid value "x"`, "dev", "--hosts=0", "--config", writeConfigFile(t, "dev: {controllers: x}"))
}

func TestInvalidEnvironmentVariable(t *testing.T) {
	t.Setenv("ROOMD_TURN_TIMEOUT", "soon")
	requireUsageError(t, `ROOMD_TURN_TIMEOUT: invalid value "soon"`, "host", "--print-settings")
}

func TestInvalidConfigFiles(t *testing.T) {
	for content, expected := range map[string]string{
		"zone: a\nzome: b":           "roomd.yaml:2: zome: unknown key",
		"store:\n  max-rooms: 1":     "roomd.yaml:2: max-rooms: unknown key",
		"max-rooms: 1\nmax_rooms: 2": "roomd.yaml:2: max_rooms: duplicate of the key on line 1",
		"host:\n  idle-timeout: 10":  `roomd.yaml:2: idle-timeout: invalid value "10"`,
		"zone: [a, b]":               "roomd.yaml:1: zone: expected a single value",
		"zone:":                      "roomd.yaml:1: zone: expected a single value",
		"controllers: []":            "roomd.yaml:1: controllers: the list is empty",
		"zone=a":                     `roomd.yaml:1: expected "key: value" pairs`,
		"zone: a\n---\nzone: b":      "expected a single document",
		"host:\n\tzone: a":           "roomd.yaml: yaml: line 2",
	} {
		requireUsageError(t, expected, "host", "--print-settings", "--config", writeConfigFile(t, content))
	}
}

func TestNodeOffLoopbackRequiresCredentials(t *testing.T) {
	directory := t.TempDir()
	output, exitCode := runCommand(t, "credentials", directory)
	require.Zero(t, exitCode, output)
	for _, commandLine := range []string{
		"gateway --listen=0.0.0.0:7000",
		"host --listen=[::]:7000 --advertise=127.0.0.1:7000",
		"store --advertise=store.invalid:7000",
		"controller --controllers=127.0.0.1:7000,controller.invalid:7000",
	} {
		requireUsageError(t, "--credentials-dir is required", strings.Fields(commandLine+" --print-settings")...)
		resolveSettings(t, append(strings.Fields(commandLine), "--credentials-dir", directory)...)
	}
	resolveSettings(t, "host", "--listen=[::1]:7000", "--controllers=localhost:7001")
}

func TestListenersDefaultToLoopback(t *testing.T) {
	for _, role := range []string{"gateway", "host", "store", "controller"} {
		settings := resolveSettings(t, role, "--monitoring-listen=:7000")
		require.Regexp(t, `^127\.0\.0\.1:`, settings["listen"])
		require.Equal(t, "127.0.0.1:7000", settings["monitoring-listen"])
	}
}

func TestDocumentedConfigFileSuitsEveryRole(t *testing.T) {
	page, err := os.ReadFile("../../docs/commands.md")
	require.NoError(t, err)
	path := writeConfigFile(t, string(regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(page)[1]))
	directory := t.TempDir()
	runCommand(t, "credentials", directory)
	for _, role := range []string{"gateway", "host", "store", "controller"} {
		require.Equal(t, "json", resolveSettings(t, role, "--config", path, "--credentials-dir", directory)["log-format"])
	}
}

func TestApplicationFlagsAreSettingsOfHost(t *testing.T) {
	original := cli.ApplicationFlags
	defer func() { cli.ApplicationFlags = original }()
	cli.ApplicationFlags = flag.NewFlagSet("", flag.ContinueOnError)
	pageSize := cli.ApplicationFlags.Int("page-size", 10, "")
	t.Setenv("ROOMD_PAGE_SIZE", "20")
	require.Equal(t, "20", resolveSettings(t, "host")["page-size"])
	require.Equal(t, 20, *pageSize)
	output, _ := runCommand(t, "dev", "--page-size", "many")
	require.Contains(t, output, `--page-size: invalid value "many"`)

	cli.ApplicationFlags.String("listen", "", "")
	output, _ = runCommand(t, "version")
	require.Contains(t, output, "--listen is already a flag")
}
