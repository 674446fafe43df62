package reactor

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/period"
)

// connectPromptClient leaves loop in a pause that outlasts the test.
func connectPromptClient(t *testing.T, loop *Loop) (client net.Conn, server env.Conn, reads inputRecorder) {
	reads = make(inputRecorder, 16)
	accepted := make(chan env.Conn, 1)
	var listener env.Listener
	var err error
	loop.Call(func() {
		loop.polls.Schedule = period.Schedule{}
		listener, err = loop.Listen("127.0.0.1:0", func(c env.Conn) env.ConnHandler {
			env.SetPriority(c, env.PriorityPrompt)
			accepted <- c
			return reads
		})
	})
	require.NoError(t, err)
	client, err = net.Dial("tcp", listener.Addr())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	server = <-accepted
	loop.Call(loop.beginLongPause)
	return client, server, reads
}

// waitForIterations returns after the loop has blocked at least once.
func waitForIterations(loop *Loop) {
	done := make(chan struct{})
	loop.Post(func() { loop.AfterFunc(5*time.Millisecond, func() { close(done) }) })
	<-done
}

func TestOnlyPromptInputIsReadDuringAPause(t *testing.T) {
	loop, ordinaryClient, ordinaryReads := startPausedLoop(t)
	client, _, reads := connectPromptClient(t, loop)
	writeByte(t, ordinaryClient)
	writeByte(t, client)
	require.Equal(t, 1, <-reads)
	waitForIterations(loop)
	require.Empty(t, ordinaryReads)
}

func TestPromptInputAboveTheLimitWaitsForThePoll(t *testing.T) {
	loop, _, _ := startPausedLoop(t)
	client, _, reads := connectPromptClient(t, loop)
	loop.Call(func() {
		for range period.MaxPromptReads {
			loop.polls.RecordInput(period.InputPrompt, loop.Now(), loop.WallTime(), period.Ordinary)
		}
	})
	writeByte(t, client)
	waitForIterations(loop)
	require.Empty(t, reads)

	loop.Call(func() { loop.polls.NextPollTime = loop.Now() })
	require.Equal(t, 1, <-reads)
}

func TestPromptPollerFollowsPausedReadsAndCloses(t *testing.T) {
	loop, _, _ := startPausedLoop(t)
	client, server, reads := connectPromptClient(t, loop)
	countReadyDescriptors := func() (count int) {
		loop.Call(func() { count = len(loop.polls.promptPoller.waitForEvents(0)) })
		return count
	}
	loop.Call(func() { server.SetReadPaused(true) })
	writeByte(t, client)
	waitForIterations(loop)
	require.Zero(t, countReadyDescriptors())

	loop.Call(func() { server.SetReadPaused(false) })
	require.Equal(t, 1, <-reads)
	loop.Call(server.Abort)
	require.Zero(t, countReadyDescriptors())
}
