package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/coder/websocket"
	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// meteredConn counts the bytes that a client receives.
type meteredConn struct {
	net.Conn
	receivedBytes int
}

func (c *meteredConn) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	c.receivedBytes += size
	return size, err
}

// downloadEntries returns the end of a board's snapshot, which is the same for all sockets, and the bytes of the whole join.
func downloadEntries(t *testing.T, roomURL string, offersCompression bool) (entries []byte, receivedBytes int) {
	var transport meteredConn
	dialer := gorilla.Dialer{EnableCompression: offersCompression}
	dialer.NetDialContext = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		transport.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return &transport, err
	}
	conn, _, err := dialer.DialContext(newContext(t), roomURL, nil) //nolint:bodyclose // The body is in memory.
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, snapshot, err := conn.ReadMessage()
	require.NoError(t, err)
	_, entries, _ = bytes.Cut(snapshot, []byte(`"entries"`))
	return entries, transport.receivedBytes
}

func TestCompressedBoardTakesAThirdOfItsSize(t *testing.T) {
	t.Parallel()
	gatewayURL := startCluster(t, withFlags(flagsByRole{protocol.RoleGateway: "--compression"})).GetManifest().ListGatewayURLs()[0]
	for _, shapeCount := range []int{40, 250, 2_500} {
		room, random := fmt.Sprint("whiteboard/shapes-", shapeCount), rand.New(rand.NewPCG(1, 2))
		writer := joinRoom(t, gatewayURL, room)
		for index := range shapeCount {
			value := workload.AppendShapes(nil, uint64(index), 0, random)
			command := fmt.Appendf(nil, `{"op":"put","id":%d,"key":"%016x","value":%s}`, index, random.Uint64(), value)
			require.NoError(t, writer.Write(newContext(t), websocket.MessageText, command))
		}
		for range shapeCount {
			require.Equal(t, "ack", writer.readFrame().Type)
		}
		expected, plainBytes := downloadEntries(t, gatewayURL+"/rooms/"+room, false)
		entries, compressedBytes := downloadEntries(t, gatewayURL+"/rooms/"+room, true)
		t.Logf("%d shapes: %d bytes instead of %d", shapeCount, compressedBytes, plainBytes)
		require.True(t, len(expected) > 100*shapeCount && bytes.Equal(expected, entries))
		require.LessOrEqual(t, compressedBytes, plainBytes/3)
	}
}
