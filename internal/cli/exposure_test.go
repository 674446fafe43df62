package cli

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestAnonymousLoopbackGatewayRefusesAForeignHost(t *testing.T) {
	authorize := func(settings clientAccessSettings, listenAddress, host string) error {
		require.NoError(t, settings.resolveOrigins(listenAddress))
		return settings.policy.Authorize("board/a", httptest.NewRequest(http.MethodGet, "http://"+host+"/", nil), new(protocol.Request))
	}
	listed := clientAccessSettings{origins: []string{"https://rooms.example.com"}}
	for _, settings := range []clientAccessSettings{{}, listed} {
		require.ErrorContains(t, authorize(settings, "127.0.0.1:8080", "other.test:8080"), "--allowed-origins")
		require.NoError(t, authorize(settings, "0.0.0.0:8080", "other.test:8080"))
		for _, host := range []string{"localhost:8080", "127.0.0.1:8080", "[::1]:8080", "app.localhost", "gateway"} {
			require.NoError(t, authorize(settings, "127.0.0.1:8080", host))
		}
	}
	require.NoError(t, authorize(listed, "127.0.0.1:8080", "rooms.example.com"))
}

func TestLoopbackMonitoringServerRefusesAForeignHost(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	startMonitoringServer(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for host, expected := range map[string]int{"localhost": http.StatusOK, "other.test": http.StatusForbidden} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String(), nil)
		require.NoError(t, err)
		request.Host = host
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, host)
	}
}

func TestMonitoringPortWithoutAHostIsOnLoopback(t *testing.T) {
	address, err := normalizeMonitoringAddress(":9100")
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:9100", address)
}

func TestListHintIsTextInPOSIXAndInteractiveShells(t *testing.T) {
	for _, room := range []protocol.RoomID{"yjs/Hello!world", "yjs/!#;echo b;#'", "yjs/\u200b';echo b;#", "yjs/%s 100% é", "yjs/a\nb", "-a/b\\"} {
		_, argument, isFound := strings.Cut(formatListHint(room), "--after ")
		require.True(t, isFound)
		// These two commands enable the history expansion that an interactive Bash has.
		for shell, setup := range map[string]string{"sh": "", "bash": "set -o history\nset -H\n"} {
			command := exec.CommandContext(t.Context(), shell)
			command.Env = append(os.Environ(), "HISTFILE="+os.DevNull)
			command.Stdin = strings.NewReader(setup + "printf %s " + argument + "\n")
			output, err := command.Output()
			require.NoError(t, err, "%s: %s", shell, argument)
			require.Equal(t, string(room), string(output), shell)
		}
	}
}

func TestListHintOmitsAnIDThatAShellWouldChange(t *testing.T) {
	for _, room := range []protocol.RoomID{"yjs/a\x00b", "yjs/a\n"} {
		require.NotContains(t, formatListHint(room), "--after")
	}
}

func TestShellReadsTheListHintAsTheRoomID(t *testing.T) {
	for _, room := range []protocol.RoomID{
		"yjs/a", "yjs/a$(echo b)", "yjs/`echo b` $HOME", `yjs/it's "a" \`, "yjs/\u009b\u202e\x1b",
		`yjs/\u202e`, "yjs/\\u202e\\\u202ea\U000e0001\u00e9\ufffd",
	} {
		hint := formatListHint(room)
		require.False(t, strings.ContainsFunc(hint, func(r rune) bool { return !unicode.IsPrint(r) }), hint)
		_, argument, _ := strings.Cut(hint, "--after ")
		for _, locale := range []string{"C", "C.UTF-8"} {
			command := exec.CommandContext(t.Context(), "bash", "-c", "printf %s "+argument)
			command.Env = append(os.Environ(), "LC_ALL="+locale)
			output, err := command.Output()
			require.NoError(t, err)
			require.Equal(t, string(room), string(output), locale)
		}
	}
}

func TestIssuedTokenHasItsIssueTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("s", 32)), 0o600))
	settings := tokenSettings{secretPaths: []string{path}, lifetime: time.Hour}
	settings.claims.Rooms = []string{"yjs/a"}
	token, err := settings.issueToken()
	require.NoError(t, err)
	var claims jwt.RegisteredClaims
	_, _, err = jwt.NewParser().ParseUnverified(token, &claims)
	require.NoError(t, err)
	require.Equal(t, jwt.NewNumericDate(claims.ExpiresAt.Add(-time.Hour)), claims.IssuedAt)
}

func TestDevAdmitsAnonymousClientsOnlyToLocalGatewaysWithoutAKey(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "roomd.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte("gateway: {jwks-url: 'https://issuer.test/keys'}"), 0o600))
	hasSettings := func(args string) bool {
		root := &cobra.Command{Use: "roomd"}
		root.PersistentFlags().String(configFlag, "", "")
		root.AddCommand(newGatewayCommand())
		return hasClientAccessSettings(root, strings.Fields(args))
	}
	for _, args := range []string{"", "--log-level debug --compression", "--listen=127.0.0.2:80"} {
		require.False(t, hasSettings(args), args)
	}
	for _, args := range []string{
		"--jwt-secret-file secret", "--jwt-public-key-file=key", "--config " + configPath,
		"--trusted-proxies=10.0.0.1", "--listen=:80", "--allow-anonymous=false", "--unknown",
	} {
		require.True(t, hasSettings(args), args)
	}
	t.Setenv("ROOMD_JWT_SECRET_FILE", "secret")
	require.True(t, hasSettings(""))
}
