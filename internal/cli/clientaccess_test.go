package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/link/credentials"
)

func TestGatewayRefusesUnsafeOrInvalidClientAccess(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, credentials.Create(directory, time.Hour))
	for flags, expected := range map[string]string{
		"--listen=:12345":                                 "or pass --allow-anonymous",
		"--listen=127.0.0.1:12345":                        "or pass --allow-anonymous",
		"--trusted-proxies=127.0.0.1":                     "or pass --allow-anonymous",
		"--jwt-audience=roomd":                            "need --jwt-secret-file",
		"--tls-key-file=tls.key --allow-anonymous":        "expected both or neither",
		"--allowed-origins=example.com --allow-anonymous": `invalid origin "example.com"`,
	} {
		// The invalid frame size keeps the gateway from starting if a check is missing.
		requireUsageError(t, expected, append([]string{"gateway", "--credentials-dir", directory, "--max-frame-size=1GiB"}, strings.Fields(flags)...)...)
	}
}

func TestTokenNeedsASecretAndFullRoomNames(t *testing.T) {
	requireUsageError(t, "are required", "token", "--room=whiteboard/demo")
	requireUsageError(t, `"demo": expected TYPE/ID`, "token", "--jwt-secret-file=secret", "--room=demo")
}

func TestGatewayDefaultsAreTheSafeOnes(t *testing.T) {
	settings := resolveSettings(t, "gateway")
	for name, expected := range map[string]string{"compression": "false", "close-expired-sockets": "true", "allow-anonymous": "false"} {
		require.Equal(t, expected, settings[name], name)
	}
}
