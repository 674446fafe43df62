package e2e

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// echoType returns each frame, and each HTTP request as JSON.
var echoType = &roomd.Type{Name: "echo", New: newEchoHandler, ChildTypes: []*roomd.Type{{Name: "echo-child", New: newEchoHandler}}}

func newEchoHandler(roomd.Object) (roomd.Handler, error) { return echoHandler{}, nil }

type echoHandler struct{ roomd.BaseHandler }

func (echoHandler) OnFrame(_ roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	return socket.Send(frame)
}

func (echoHandler) OnRequest(_ roomd.Object, request *roomd.Request) (roomd.Response, error) {
	body, err := json.Marshal(request)
	return roomd.Response{Body: body}, err
}

// edgeCluster is a small cluster for tests of what a client sees. Its gateway has several loops.
type edgeCluster struct {
	*testCluster
	gateway                  devcluster.Node
	clientTLS                *tls.Config // nil without TLS
	certificatePath, keyPath string
}

func createServerCertificate(t *testing.T) (certificatePath, keyPath string, clientTLS *tls.Config) {
	certificatePath, keyPath = filepath.Join(t.TempDir(), "tls.crt"), filepath.Join(t.TempDir(), "tls.key")
	authorities, err := credentials.CreateLoopbackServer(certificatePath, keyPath)
	require.NoError(t, err)
	return certificatePath, keyPath, &tls.Config{RootCAs: authorities, ServerName: "127.0.0.1"}
}

func startEdgeCluster(t *testing.T, gatewayFlags ...string) *edgeCluster {
	binary := linkBinary(t, edgeBinaryName)
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.Binary, config.GatewayCount, config.HostCount, config.ControllerCount = binary, 1, 1, 1
		config.HasClientAccessSettings = slices.ContainsFunc(gatewayFlags, func(flag string) bool { return strings.HasPrefix(flag, "--jw") })
		config.ExtraArgs = func(node devcluster.Node) []string {
			if node.Role != protocol.RoleGateway {
				return nil
			}
			return append([]string{"--loops=3", "--log-level=debug", "--compression"}, gatewayFlags...)
		}
	})
	return &edgeCluster{testCluster: cluster, gateway: cluster.GetManifest().ListNodes(protocol.RoleGateway)[0]}
}

func startTLSEdgeCluster(t *testing.T, gatewayFlags ...string) *edgeCluster {
	certificatePath, keyPath, clientTLS := createServerCertificate(t)
	c := startEdgeCluster(t, append(gatewayFlags, "--tls-cert-file", certificatePath, "--tls-key-file", keyPath)...)
	c.certificatePath, c.keyPath, c.clientTLS = certificatePath, keyPath, clientTLS
	return c
}

// buildURL takes "ws" or "http" as scheme, and TYPE/ID with any path and query as target.
func (c *edgeCluster) buildURL(scheme, target string) string {
	if c.clientTLS != nil {
		scheme += "s"
	}
	return scheme + "://" + c.gateway.Address + "/rooms/" + target
}

func (c *edgeCluster) dialSocket(target string, header http.Header) (*gorilla.Conn, error) {
	dialer := gorilla.Dialer{TLSClientConfig: c.clientTLS, EnableCompression: true, HandshakeTimeout: waitTimeout}
	conn, _, err := dialer.Dial(c.buildURL("ws", target), header) //nolint:bodyclose // The body is in memory.
	if err != nil {
		return nil, err
	}
	c.t.Cleanup(func() { conn.Close() })
	return conn, conn.SetReadDeadline(time.Now().Add(waitTimeout))
}

func (c *edgeCluster) openSocket(target string, header http.Header) *gorilla.Conn {
	c.t.Helper()
	conn, err := c.dialSocket(target, header)
	require.NoError(c.t, err)
	return conn
}

func (c *edgeCluster) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: c.clientTLS}}
}

func (c *edgeCluster) postRequest(target string, header http.Header, body string) (status int, responseBody string) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(newContext(c.t), http.MethodPost, c.buildURL("http", target), strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header = header
	client := c.newHTTPClient()
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func readMessage(t *testing.T, conn *gorilla.Conn) string {
	t.Helper()
	_, payload, err := conn.ReadMessage()
	require.NoError(t, err)
	return string(payload)
}

func exchangeText(t *testing.T, conn *gorilla.Conn, text string) string {
	t.Helper()
	require.NoError(t, conn.WriteMessage(gorilla.TextMessage, []byte(text)))
	return readMessage(t, conn)
}

func requireEcho(t *testing.T, conn *gorilla.Conn, text string) {
	t.Helper()
	require.True(t, exchangeText(t, conn, text) == text, "the echo of %d bytes differs", len(text))
}

func requireCloseFrame(t *testing.T, conn *gorilla.Conn, expectedCode int, expectedReason string) {
	t.Helper()
	_, _, err := conn.ReadMessage()
	var closeError *gorilla.CloseError
	require.ErrorAs(t, err, &closeError)
	require.Equal(t, expectedCode, closeError.Code, closeError.Text)
	require.Contains(t, closeError.Text, expectedReason)
}
