package reactor

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

func connectClient(t *testing.T) (loop *Loop, clientFD int, client net.Conn, server env.Conn) {
	loop, err := Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	accepted := make(chan env.Conn, 1)
	var listener env.Listener
	loop.Call(func() {
		listener, err = loop.Listen("127.0.0.1:0", func(c env.Conn) env.ConnHandler {
			accepted <- c
			return unsetHandler{}
		})
	})
	require.NoError(t, err)
	client, err = net.Dial("tcp", listener.Addr())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	server = <-accepted
	t.Cleanup(func() { loop.Call(server.Abort) })

	rawClient, err := client.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawClient.Control(func(fd uintptr) { clientFD = int(fd) }))
	return loop, clientFD, client, server
}

// writeDuringPartition lets write use an accepted connection while its client is cut off, and returns the client after the partition.
func writeDuringPartition(t *testing.T, write func(server env.Conn)) net.Conn {
	loop, clientFD, client, server := connectClient(t)
	if _, err := unix.GetsockoptInt(clientFD, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err != nil {
		t.Skipf("TCP_RTO_MAX_MS needs Linux 6.15: %v", err)
	}
	// The client drops every segment with a lower TTL. A socket filter would need CAP_NET_ADMIN on some kernels.
	require.NoError(t, unix.SetsockoptInt(clientFD, unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	loop.Call(func() { write(server) })
	// With exponential backoff, the retransmissions follow the write by about 7 s and 13 s.
	time.Sleep(7500 * time.Millisecond)
	_, _, err := unix.Recvfrom(clientFD, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	require.ErrorIs(t, err, unix.EAGAIN, "data arrived during the partition")
	require.NoError(t, unix.SetsockoptInt(clientFD, unix.IPPROTO_IP, unix.IP_MINTTL, 0))

	require.NoError(t, client.SetReadDeadline(time.Now().Add(5*time.Second)))
	return client
}

func TestOutputResumesSoonAfterAPartition(t *testing.T) {
	t.Parallel()
	client := writeDuringPartition(t, func(server env.Conn) { server.Write([]byte("next")) })
	received, err := io.ReadAll(io.LimitReader(client, 4))
	require.NoError(t, err)
	require.Equal(t, "next", string(received))
}

func TestCloseArrivesSoonAfterAPartition(t *testing.T) {
	t.Parallel()
	client := writeDuringPartition(t, func(server env.Conn) {
		server.Write([]byte("last"))
		server.Close()
	})
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "last", string(received))
}

func TestLinearRetransmissionDoesNotDoubleTheTimeout(t *testing.T) {
	t.Parallel()
	loop, clientFD, _, server := connectClient(t)
	require.NoError(t, unix.SetsockoptInt(clientFD, unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	loop.Call(func() {
		env.SetLinearRetransmission(server)
		server.Write([]byte("next"))
	})
	var info unix.TCPInfo
	require.Eventually(t, func() bool {
		loop.Call(func() { info = server.(*conn).readTCPInfo() })
		return info.Retransmits >= 2
	}, time.Minute, 10*time.Millisecond)
	// Backoff counts the doublings. They begin after the sixth timeout, which a starved test can have missed.
	require.Less(t, info.Backoff, info.Retransmits)
}
