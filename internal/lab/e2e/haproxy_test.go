package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// startHAProxy runs the shipped configuration, with the addresses and certificates of a new cluster.
func startHAProxy(t *testing.T) *edgeCluster {
	if _, err := exec.LookPath("haproxy"); err != nil {
		t.Skip(err)
	}
	certificatePath, keyPath, clientTLS := createServerCertificate(t)
	require.NoError(t, os.Symlink(keyPath, certificatePath+".key"))
	cluster := startCluster(t, func(config *devcluster.Config) { config.GatewayCount = 3 }, withFlags(flagsByRole{
		protocol.RoleGateway: "--allow-anonymous --trusted-proxies=127.0.0.1/32 --tls-cert-file=" + certificatePath + " --tls-key-file=" + keyPath,
	}))
	replacements := []string{"bind :443", "bind fd@3", "/etc/haproxy/rooms.pem", certificatePath, "/etc/haproxy/gateway-ca.pem", certificatePath}
	for index, gateway := range cluster.GetManifest().ListNodes(protocol.RoleGateway) {
		_, monitoringPort, err := net.SplitHostPort(gateway.MonitoringAddress)
		require.NoError(t, err)
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:8443", index+1), gateway.Address+" port "+monitoringPort)
	}
	template, err := os.ReadFile("../../../deploy/haproxy/haproxy.cfg")
	require.NoError(t, err)
	config, configPath := strings.NewReplacer(replacements...).Replace(string(template)), filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NotContains(t, config, "10.0.0.")
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))

	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	listenerFile, err := listener.File()
	require.NoError(t, err)
	defer listenerFile.Close()
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", configPath)
	command.ExtraFiles, command.Stderr = []*os.File{listenerFile}, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return &edgeCluster{testCluster: cluster, gateway: devcluster.Node{Address: listener.Addr().String()}, clientTLS: clientTLS}
}

// joinAndGetGateway returns the gateway's incarnation, with which the ID of a socket starts.
func (c *edgeCluster) joinAndGetGateway(target string) string {
	var snapshot struct{ Socket string }
	require.NoError(c.t, c.openSocket(target, nil).ReadJSON(&snapshot))
	gateway, _, _ := strings.Cut(snapshot.Socket, "-")
	return gateway
}

func TestHAProxyKeepsSmallRoomsTogetherAndSpreadsALargeOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startHAProxy(t)
	roomCounts := map[string]int{}
	for roomIndex := range 60 {
		room := fmt.Sprint("whiteboard/small-", roomIndex)
		gateway := cluster.joinAndGetGateway(room)
		roomCounts[gateway]++
		for _, suffix := range []string{"", "/", "?name=ada"} {
			require.Equal(t, gateway, cluster.joinAndGetGateway(room+suffix), room+suffix)
		}
	}
	require.Len(t, roomCounts, 3)

	const largeRoomSize = 600
	socketCounts := map[string]int{}
	for range largeRoomSize {
		socketCounts[cluster.joinAndGetGateway("whiteboard/large")]++
	}
	t.Logf("small rooms by gateway: %v; sockets of the large room: %v", roomCounts, socketCounts)
	require.Len(t, socketCounts, 3)
	for _, count := range socketCounts {
		require.Less(t, count, largeRoomSize*3/4)
	}
}

// The gateway stays ready, as in a rebalance, so the hash names it for every attempt.
func TestHAProxyRepeatsOnlyARefusedTransferOnAnotherGateway(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startHAProxy(t)
	const room = "whiteboard/transfer"
	header := http.Header{"Sec-WebSocket-Protocol": {"roomd.v1"}}
	readMessage := func(conn *gorilla.Conn, value any) {
		_, message, err := conn.ReadMessage()
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(message[1:], value))
	}
	var welcome subprotocol.Welcome
	var snapshot struct{ Socket string }
	old := cluster.openSocket(room+"?roomd_features=transfer&roomd_attempt=1", header)
	readMessage(old, &welcome)
	readMessage(old, &snapshot)
	idParts := strings.Split(snapshot.Socket, "-") // gateway, stream and socket
	ticket := idParts[0] + "-" + idParts[2]
	target := room + "?roomd_features=transfer&roomd_attempt=2&roomd_session=" + welcome.Session

	// HAProxy does not decode the name, so it takes this for any other request that gets 503.
	_, err := cluster.dialSocket(target+"&roomd%5Ftransfer="+ticket, header)
	require.ErrorIs(t, err, gorilla.ErrBadHandshake)

	readMessage(cluster.openSocket(target+"&roomd_transfer="+ticket, header), &welcome)
	require.True(t, welcome.Transferred)
}
