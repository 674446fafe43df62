package client_test

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/client"
)

// meteredConn counts the bytes of both directions.
type meteredConn struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c meteredConn) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	c.byteCount.Add(int64(size))
	return size, err
}

func (c meteredConn) Write(data []byte) (int, error) {
	c.byteCount.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestMessagesAreCompressedUnlessDisabled(t *testing.T) {
	message := client.Text(strings.Repeat("echo", 25_000))
	for _, isDisabled := range []bool{false, true} {
		var byteCount atomic.Int64
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return meteredConn{conn, &byteCount}, err
		}
		replies := make(chan client.Message, 1)
		socket, err := client.Dial(newContext(t), client.Options{
			URLs: listRoomURLs("recorder/" + rand.Text()), DisableCompression: isDisabled,
			HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
			OnMessage:  func(_ *client.Socket, reply client.Message) { replies <- reply },
		})
		require.NoError(t, err)
		require.NoError(t, socket.Send(newContext(t), message))
		require.Len(t, replies, 1)
		require.Equal(t, message, <-replies)
		require.NoError(t, socket.Close())
		require.Equal(t, isDisabled, byteCount.Load() > int64(len(message.Data))/10)
	}
}
