package reactor

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// The test lowers the limit of the whole process, so it must not be parallel.
func TestConnectionDoesNotKeepTheDescriptorOfALostSpare(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := socket.Addr().String()
	listenerFD, err := takeDescriptor(socket.(*net.TCPListener))
	require.NoError(t, err)
	defer unix.Close(listenerFD)
	require.NoError(t, unix.SetNonblock(listenerFD, false))
	const connectionCount = 2
	for range connectionCount {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
	}
	guard := descriptorGuard{reserve: env.DescriptorReserve{GetSize: func(int) int { return 0 }, OnRefusal: func(int, int) {}}}
	// The spare gets descriptor 0. Below a higher one, the late close of an earlier test's connection would free another.
	standardInput, err := unix.Dup(0)
	require.NoError(t, err)
	defer unix.Close(standardInput)
	require.NoError(t, unix.Close(0))
	defer func() { require.NoError(t, unix.Dup2(standardInput, 0)) }()
	guard.openSpare()
	defer guard.closeSpare()
	require.Zero(t, guard.spare.Fd())
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(guard.spare.Fd()) + 1, Max: original.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)) }()

	guard.closeSpare() // as if another thread had used its number for a moment
	for range connectionCount {
		_, _, err := guard.acceptSocket(listenerFD)
		require.ErrorIs(t, err, errNoDescriptor)
	}
}

func TestGuardCountsConnectionsAndNotOtherDescriptors(t *testing.T) {
	const maxConnectionCount = 3
	loop, err := Start()
	require.NoError(t, err)
	defer loop.Stop()
	outcomes := make(chan env.Conn, 1) // nil for a refusal
	var listener env.Listener
	loop.Call(func() {
		listener, err = loop.Listen("127.0.0.1:0", func(conn env.Conn) env.ConnHandler {
			outcomes <- conn
			return byteReader{}
		})
	})
	require.NoError(t, err)
	defer loop.Call(listener.Close)
	loop.Call(func() {
		env.ReserveDescriptors(listener, env.DescriptorReserve{
			GetSize:   func(availableCount int) int { return availableCount - maxConnectionCount },
			OnRefusal: func(int, int) { outcomes <- nil },
		})
	})
	// Each client takes a descriptor of this process too, as a link would.
	dialListener := func() env.Conn {
		if client, err := net.Dial("tcp", listener.Addr()); err == nil { // A reset can precede the end of the dial.
			t.Cleanup(func() { client.Close() })
		}
		return <-outcomes
	}

	var accepted env.Conn
	for range maxConnectionCount {
		accepted = dialListener()
		require.NotNil(t, accepted)
	}
	require.Nil(t, dialListener())
	loop.Call(accepted.Abort)
	require.NotNil(t, dialListener())
	require.Nil(t, dialListener())
}
