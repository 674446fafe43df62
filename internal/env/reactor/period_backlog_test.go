package reactor

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env/period"
)

// pauseRenewer schedules its loop's next poll an hour ahead after each read and drain, and reports the resulting pause.
type pauseRenewer struct {
	loop   *Loop
	pauses chan time.Duration
}

func (r pauseRenewer) OnData([]byte) { r.renewPause() }
func (r pauseRenewer) OnDrained()    { r.renewPause() }
func (pauseRenewer) OnClose(error)   {}

func (r pauseRenewer) renewPause() {
	r.loop.beginLongPause()
	r.pauses <- r.loop.getTimeToPoll()
}

// startPauseRenewer returns a connection that has inputSize bytes to read, its peer, and the pauses of its handler.
func startPauseRenewer(t *testing.T, inputSize int) (*conn, *os.File, <-chan time.Duration) {
	loop, err := Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	require.NoError(t, loop.EnablePeriod(period.PhaseGateway))
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	require.NoError(t, unix.SetNonblock(pair[0], true))
	require.NoError(t, unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_RCVBUF, 2*minBulkReadSize))
	require.NoError(t, unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_SNDBUF, 2*minBulkReadSize))
	peer := os.NewFile(uintptr(pair[1]), "peer")
	t.Cleanup(func() { _ = peer.Close() })
	_, err = peer.Write(make([]byte, inputSize))
	require.NoError(t, err)
	handler := pauseRenewer{loop: loop, pauses: make(chan time.Duration, 16)}
	c := &conn{loop: loop, handler: handler}
	loop.Call(func() { c.adoptDescriptor(pair[0]) })
	return c, peer, handler.pauses
}

func TestBacklogOfAClientIsSentWithoutAPause(t *testing.T) {
	const outputSize = 4 << 20
	c, peer, pauses := startPauseRenewer(t, 0)
	c.loop.Call(func() { c.Write(make([]byte, outputSize)) })
	_, err := io.CopyN(io.Discard, peer, outputSize)
	require.NoError(t, err)
	require.Zero(t, <-pauses, "the pause after a write from the backlog")
}

func TestOnlyABulkReadIsFollowedByNoPause(t *testing.T) {
	_, _, pauses := startPauseRenewer(t, minBulkReadSize)
	require.Zero(t, <-pauses, "the pause after a read of minBulkReadSize")
	_, _, pauses = startPauseRenewer(t, 1)
	require.Positive(t, <-pauses, "the pause after a read of one byte")
}
