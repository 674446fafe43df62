package client_test

import (
	"context"
	"crypto/rand"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/client"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/clienttest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// waitTimeout only ends a test that would hang. It is not a latency target.
	waitTimeout = time.Minute
	// mainVariable makes the test binary run as roomd.
	mainVariable = "CLIENT_TEST_RUN_ROOMD_MAIN"
)

// The tests and examples share one multi-process cluster.
var (
	cluster       *devcluster.Cluster
	clusterConfig devcluster.Config
)

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		roomd.Main(clienttest.Type)
	}
	os.Setenv(mainVariable, "1")
	if err := runWithCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runWithCluster(m *testing.M) error {
	directory, err := os.MkdirTemp("", "roomd-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	basePort, release, err := devcluster.ReservePorts()
	if err != nil {
		return err
	}
	defer release()
	clusterConfig = devcluster.NewConfig(os.Args[0], directory, basePort)
	clusterConfig.ShardCount = 2
	if err := os.WriteFile(getSecretPath(), []byte(rand.Text()+rand.Text()), 0o600); err != nil {
		return err
	}
	clusterConfig.ExtraArgs = func(node devcluster.Node) []string {
		if node.Role != protocol.RoleGateway {
			return nil
		}
		return []string{"--allow-anonymous", "--compression", "--jwt-secret-file", getSecretPath()}
	}
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	if cluster, err = devcluster.Start(ctx, clusterConfig); err != nil {
		return err
	}
	defer cluster.Stop()
	m.Run()
	return nil
}

func getSecretPath() string { return filepath.Join(clusterConfig.DataDirectory, "jwt-secret") }

func runRoomd(t *testing.T, args ...string) string {
	output, err := exec.CommandContext(newContext(t), clusterConfig.Binary, args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func listRoomURLs(room string) (urls []string) {
	for _, gatewayURL := range cluster.GetManifest().ListGatewayURLs() {
		urls = append(urls, gatewayURL+"/rooms/"+room)
	}
	return urls
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, 5*time.Millisecond)
}

// testClient is a socket to a new recorder room, with access to its TCP connection.
type testClient struct {
	*client.Socket
	t    testing.TB
	room string

	conn, lastReply, lastFailure atomic.Value
	openCount, expiryCount       atomic.Int32
	announcedEpoch               atomic.Uint64
	// editQuery, if set, runs before each upgrade request.
	editQuery atomic.Pointer[func(url.Values)]
}

func joinRoom(t testing.TB, options client.Options) *testClient {
	c := &testClient{t: t, room: "recorder/" + rand.Text()}
	if options.URLs == nil {
		options.URLs = listRoomURLs(c.room)
	}
	options.HTTPClient = &http.Client{Transport: c}
	options.InitialBackoff, options.MaxBackoff = 10*time.Millisecond, 500*time.Millisecond
	options.OnMessage = func(_ *client.Socket, message client.Message) { c.lastReply.Store(message) }
	options.OnOpen = func(*client.Socket, bool) { c.openCount.Add(1) }
	options.OnExpire = func() { c.expiryCount.Add(1) }
	options.OnEpoch = c.announcedEpoch.Store
	options.OnReconnecting = func(cause error, _ time.Duration) { c.lastFailure.Store(cause.Error()) }
	var err error
	c.Socket, err = client.Dial(newContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Close()
		<-c.Done()
	})
	return c
}

func (c *testClient) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { c.conn.Store(info.Conn) }}
	request = request.Clone(httptrace.WithClientTrace(request.Context(), trace))
	if editQuery := c.editQuery.Load(); editQuery != nil {
		query := request.URL.Query()
		(*editQuery)(query)
		request.URL.RawQuery = query.Encode()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func (c *testClient) getConn() net.Conn { return c.conn.Load().(net.Conn) }

func (c *testClient) findGatewayID() (id string) {
	for _, node := range cluster.GetManifest().ListNodes(protocol.RoleGateway) {
		if node.Address == c.getConn().RemoteAddr().String() {
			id = node.ID
		}
	}
	return id
}

func (c *testClient) sendText(text string) error { return c.Send(newContext(c.t), client.Text(text)) }

func (c *testClient) enqueueText(text string) *client.Receipt {
	receipt, err := c.Enqueue(client.Text(text))
	require.NoError(c.t, err)
	return receipt
}

func (c *testClient) listRecords() []string {
	// A reply is not replayed if the connection ends first.
	for c.lastReply.Store(client.Message{}); ; {
		require.NoError(c.t, c.sendText("list"))
		if reply := c.lastReply.Load().(client.Message); reply.Data != nil {
			return strings.Split(string(reply.Data), ",")
		}
	}
}
