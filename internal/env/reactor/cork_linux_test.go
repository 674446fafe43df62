package reactor

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

func TestCorkedWritesShareOneSegment(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	var listener env.Listener
	loop.Call(func() {
		listener, err = loop.Listen("127.0.0.1:0", func(c env.Conn) env.ConnHandler {
			loop.Defer(func() {
				env.Cork(c)
				c.Write([]byte("a"))
				c.Write([]byte("b"))
				c.Close()
			})
			return unsetHandler{}
		})
	})
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	data, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "ab", string(data))

	rawClient, err := client.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawClient.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		require.EqualValues(t, 1, info.Data_segs_in)
	}))
}
