package reactor

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/period"
)

// inputRecorder sends the size of each read to its channel.
type inputRecorder chan int

func (r inputRecorder) OnData(data []byte) { r <- len(data) }
func (inputRecorder) OnDrained()           {}
func (inputRecorder) OnClose(error)        {}

// beginLongPause begins a period that has had ordinary input, and that outlasts the test.
func (l *Loop) beginLongPause() {
	l.polls.Schedule = period.Schedule{NextPollTime: l.Now().Add(time.Hour)}
	l.polls.RecordInput(period.InputOrdinary, l.Now(), l.WallTime(), period.Ordinary)
}

// startPausedLoop returns a loop whose pause outlasts the test, and a client of it.
func startPausedLoop(t *testing.T) (*Loop, net.Conn, inputRecorder) {
	loop, err := Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	require.NoError(t, loop.EnablePeriod(period.PhaseGateway))
	reads := make(inputRecorder, 16)
	var listener env.Listener
	loop.Call(func() { listener, err = loop.Listen("127.0.0.1:0", func(env.Conn) env.ConnHandler { return reads }) })
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	writeByte(t, client)
	require.Equal(t, 1, <-reads)
	loop.Call(loop.beginLongPause)
	return loop, client, reads
}

func writeByte(t *testing.T, client net.Conn) {
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
}

func TestPauseDelaysInputButNoTimerPostOrJob(t *testing.T) {
	loop, client, reads := startPausedLoop(t)
	writeByte(t, client)
	done := make(chan struct{})
	loop.Post(func() {
		loop.AfterFunc(5*time.Millisecond, func() { loop.Go(func() {}, func() { close(done) }) })
	})
	<-done
	require.Empty(t, reads)

	loop.Call(func() { loop.polls.NextPollTime = loop.Now().Add(time.Millisecond) })
	require.Equal(t, 1, <-reads)
}

func TestBacklogEndsThePause(t *testing.T) {
	loop, client, reads := startPausedLoop(t)
	writeByte(t, client)
	loop.Call(func() { loop.hasBacklog = true })
	require.Equal(t, 1, <-reads)
}

func TestPressureWithoutScarcityDoesNotLengthenThePeriod(t *testing.T) {
	loop := &Loop{polls: pollSchedule{pausePoller: new(poller), nextSupplyTime: env.Instant(time.Hour)}}
	for range 2 * averagedProbeCount { // Every probe is late.
		loop.pressure.messageCount = 1000
		loop.pressure.recordProbe(loop.pressure.lastProbeTime.Add(2*probeDelay), probeDelay)
	}
	require.InDelta(t, 1, loop.GetCPUPressure(), 0)
	for range 3 {
		for id := range uint64(2000) {
			loop.CountSource(id % 100)
		}
		loop.iterationStart += env.Instant(time.Second)
		loop.scheduleNextPoll(nil)
	}
	require.Equal(t, period.Ordinary, loop.GetPeriod())
	require.Zero(t, loop.GetStarvation())

	loop.polls.scarcity = 1
	loop.scheduleNextPoll(nil)
	require.Equal(t, period.Max, loop.GetPeriod())
}
