package reactor

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// inputTimeReporter reads 10 bytes at a time, and reports the input time of each read.
type inputTimeReporter struct {
	conn       *conn
	horizon    int
	inputTimes chan env.Instant
}

func (r inputTimeReporter) GetReadLimit() int {
	env.SetInputHorizon(r.conn, r.horizon)
	return 10
}

func (r inputTimeReporter) OnData([]byte) { r.inputTimes <- env.GetInputTime(r.conn) }
func (inputTimeReporter) OnDrained()      {}
func (inputTimeReporter) OnClose(error)   {}

func TestInputThatAReadLeavesKeepsItsTimeUpToTheHorizon(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(pair[1]) })
	require.NoError(t, unix.SetNonblock(pair[0], true))
	c := &conn{loop: loop}
	handler := inputTimeReporter{conn: c, horizon: 30, inputTimes: make(chan env.Instant, 8)}
	c.handler = handler
	loop.Call(func() { c.adoptDescriptor(pair[0]) })

	_, err = unix.Write(pair[1], make([]byte, 40))
	require.NoError(t, err)
	firstTime := <-handler.inputTimes
	assert.Positive(t, firstTime)
	assert.Equal(t, firstTime, <-handler.inputTimes)
	assert.Equal(t, firstTime, <-handler.inputTimes)
	assert.Greater(t, <-handler.inputTimes, firstTime, "input beyond the horizon")

	var drainTime env.Instant
	loop.Call(func() {
		drainTime = loop.Now()
		assert.Zero(t, c.GetInputTime(), "between reads")
	})
	// The loop may still have a spurious event from this iteration, so wait for the next.
	loop.Call(func() {})
	_, err = unix.Write(pair[1], make([]byte, 10))
	require.NoError(t, err)
	assert.GreaterOrEqual(t, <-handler.inputTimes, drainTime, "input after an exactly full read")
}
