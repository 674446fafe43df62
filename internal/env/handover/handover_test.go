package handover

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

const listenAddress = "127.0.0.1:0"

type process struct {
	*Owner
	listener   *net.TCPListener
	isReplaced chan bool
	failures   chan error
}

// newDirectory returns a path that is short enough for a Unix socket.
func newDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "handover") //nolint:usetesting // t.TempDir includes the test's name
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

func openProcess(t *testing.T, directory string) *process {
	owner, err := Open(directory, listenAddress)
	require.NoError(t, err)
	t.Cleanup(owner.Close)
	listener, err := owner.Listen(listenAddress)
	require.NoError(t, err)
	return &process{owner, listener, make(chan bool, 1), make(chan error, 8)}
}

func (p *process) commitAndServe(t *testing.T) *process {
	require.NoError(t, p.Commit())
	go func() { p.isReplaced <- p.ServeSuccessors(func(err error) { p.failures <- err }) }()
	return p
}

func (p *process) dialListener(t *testing.T) net.Conn {
	conn, err := net.Dial("tcp", p.listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (p *process) requireAccept(t *testing.T, client net.Conn) {
	conn, err := p.listener.Accept()
	require.NoError(t, err)
	require.Equal(t, client.LocalAddr(), conn.RemoteAddr())
	require.NoError(t, conn.Close())
}

func TestQueuedConnectionsSurviveEachHandover(t *testing.T) {
	directory := newDirectory(t)
	current := openProcess(t, directory).commitAndServe(t)
	for expectedSlot := 1; expectedSlot <= 3; expectedSlot++ {
		queued := current.dialListener(t)
		next := openProcess(t, directory).commitAndServe(t)
		require.Equal(t, expectedSlot, next.GetSlot())
		require.True(t, <-current.isReplaced)
		<-next.GetPredecessorEnd()
		next.requireAccept(t, queued)
		current = next
	}
}

func TestOwnerKeepsItsListenersIfTheSuccessorFails(t *testing.T) {
	directory := newDirectory(t)
	first := openProcess(t, directory).commitAndServe(t)
	openProcess(t, directory).Close()
	require.ErrorContains(t, <-first.failures, "before it was ready")
	_, err := Open(directory, "127.0.0.1:1")
	require.ErrorContains(t, err, "does not listen on 127.0.0.1:1")
	require.Error(t, <-first.failures)
	first.requireAccept(t, first.dialListener(t))

	require.Equal(t, 1, openProcess(t, directory).commitAndServe(t).GetSlot())
	require.True(t, <-first.isReplaced)
}

func TestRestartAfterACrashKeepsTheSlot(t *testing.T) {
	directory := newDirectory(t)
	first := openProcess(t, directory).commitAndServe(t)
	second := openProcess(t, directory).commitAndServe(t)
	require.True(t, <-first.isReplaced)
	first.Close()
	second.Close()
	require.False(t, <-second.isReplaced)

	third := openProcess(t, directory).commitAndServe(t)
	<-third.GetPredecessorEnd()
	require.Equal(t, 1, third.GetSlot())
	require.Zero(t, openProcess(t, directory).GetSlot())
}

func TestDirectoryMustBePrivate(t *testing.T) {
	directory := newDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o755))
	_, err := Open(directory, listenAddress)
	require.ErrorContains(t, err, "has mode 0755; expected 0700")
}
