package sim

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// replayTest has a session that can resume on gateway-0, and a plain peer on gateway-2.
type replayTest struct{ *transferTest }

func startReplayTest(t *testing.T) replayTest {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 3})
	room := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	r := replayTest{&transferTest{countedRoom: room, Assertions: require.New(t), t: t}}
	r.peer = r.dialPlain(2)
	r.world.RunFor(transferStepTime)
	r.old = r.dialWithCursor(0, "")
	r.world.RunFor(time.Second)
	r.session, r.peer.messages = decodeFirstWelcome(t, r.old.messages).Session, nil
	return r
}

func (r replayTest) dialWithCursor(gatewayIndex int, cursor string) *recordingClient {
	r.attemptCount++
	query := url.Values{}
	subprotocol.Parameters{Session: r.session, Attempt: r.attemptCount, CanTransfer: true, CanReplay: true, Cursor: cursor}.AddToQuery(query)
	r.gatewayIndex = gatewayIndex
	return r.dialTarget("/rooms/whiteboard/a?"+query.Encode(), subprotocol.Name)
}

// encodeCursor returns that of the old connection.
func (r replayTest) encodeCursor() string {
	cursor := subprotocol.NewCursor(decodeFirstWelcome(r.t, r.old.messages))
	for _, text := range r.old.messages[1:] {
		cursor.RecordMessage(&subprotocol.Message{Kind: subprotocol.Kind(text[0]), Payload: []byte(text[1:])})
	}
	r.True(cursor.IsValid())
	return cursor.Encode()
}

// awaitResume makes next the old connection. It returns its welcome, and the frames of its replay or its snapshot.
func (r replayTest) awaitResume(next *recordingClient) (*subprotocol.Welcome, []string) {
	r.True(r.world.RunUntil(5*time.Second, func() bool { return len(next.messages) >= 3 }), next.closeReason)
	r.old = next
	welcome, first := decodeFirstWelcome(r.t, next.messages), &recordingClient{messages: next.messages[1:2]}
	if welcome.Replayed {
		frames, err := subprotocol.DecodeReplay([]byte(next.messages[1][1:]))
		r.NoError(err)
		first.messages = nil
		for _, frame := range frames {
			first.messages = append(first.messages, string(frame.Payload))
		}
	}
	return welcome, describeFrames(first)
}

func (r replayTest) requireReplay(gatewayIndex int, expectedFrames ...string) *subprotocol.Welcome {
	r.t.Helper()
	welcome, frames := r.awaitResume(r.dialWithCursor(gatewayIndex, r.encodeCursor()))
	r.True(welcome.Replayed)
	r.Equal(expectedFrames, frames)
	return welcome
}

func (r replayTest) requireNewSocket(cursor string) {
	r.t.Helper()
	welcome, frames := r.awaitResume(r.dialWithCursor(1, cursor))
	r.Equal([]any{true, false, []string{"snapshot"}}, []any{welcome.Resumed, welcome.Replayed, frames})
	r.world.RunFor(time.Minute)
	r.Equal(1, strings.Count(strings.Join(describeFrames(r.peer), ","), "leave"))
}

func formatLargePut(id, size int) string {
	return fmt.Sprintf(`{"op":"put","id":%d,"key":"k","value":%q}`, id, strings.Repeat("x", size))
}

func TestReplayHasWhatACrashedGatewayAcknowledged(t *testing.T) {
	// The cluster removes the gateway after 30 s, which ends its stream.
	for _, outage := range []time.Duration{time.Second, 35 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			r := startReplayTest(t)
			r.sendAndWait(r.peer, formatPut(1))
			r.old.Conn().SetReadPaused(true)
			r.sendAndWait(r.old, "m"+formatPut(2))
			r.sendAndWait(r.peer, formatPut(3))
			r.world.RunFor(2 * time.Second)
			r.cluster.findMachine("gateway-0").process.Pause()
			r.world.RunFor(outage)
			r.sendAndWait(r.peer, formatPut(4))

			r.EqualValues(1, r.requireReplay(1, "ack 2", "update 3", "update 4").Committed)
			r.world.RunFor(time.Minute)
			r.sendAndWait(r.old, "m"+formatPut(5))
			r.Equal([]string{"ack 1", "update 2", "ack 3", "ack 4", "update 5"}, describeFrames(r.peer))
		})
	}
}

func TestReplayContinuesWithinAWrite(t *testing.T) {
	r := startReplayTest(t)
	messageCount := len(r.old.messages)
	r.sendAndWait(r.peer, `{"op":"cursor","value":7}`)
	r.sendAndWait(r.peer, formatPut(1), formatPut(2), formatPut(3))
	r.old.Conn().Abort()
	received := r.old.messages[messageCount:]
	r.old.messages = append(r.old.messages[:messageCount:messageCount], received[0], listMessagesOfKind(r.old, subprotocol.KindData)[1])
	r.Equal("v", received[0][:1], "the client does not count presence")

	r.requireReplay(0, "update 2", "update 3")
	r.Len(listMessagesOfKind(r.old, subprotocol.KindVolatile), 1)
}

func TestIdleClientResumesAfterJoinsAndChangesOfOwner(t *testing.T) {
	r := startReplayTest(t)
	r.sendAndWait(r.peer, formatPut(1))
	r.dialPlain(1)
	r.sendAndWait(r.peer, `{"op":"get","id":2}`)
	r.world.RunFor(time.Minute)
	r.old.Conn().Abort()
	r.world.RunFor(time.Second)
	r.lastCommitter.Kill()
	r.world.RunFor(3 * time.Second)
	r.sendAndWait(r.peer, formatPut(3))
	r.requireReplay(1, "update 3")
}

func TestRoomWithoutAStreamKeepsTheOutputOfItsSuspendedSocket(t *testing.T) {
	r := startReplayTest(t)
	r.old.Conn().Abort()
	r.world.RunFor(time.Second)
	r.sendAndWait(r.peer, formatPut(1))
	r.peer.Close(protocol.CloseNormal, "")
	r.world.RunFor(whiteboard.Type.ResumeGracePeriod - 2*time.Second)
	r.requireReplay(1, "update 1", "leave")
}

func TestSocketLeavesAtTheEndOfItsGracePeriod(t *testing.T) {
	r := startReplayTest(t)
	r.old.Conn().Abort()
	r.world.RunFor(whiteboard.Type.ResumeGracePeriod - time.Second)
	r.Empty(r.peer.messages)
	r.world.RunFor(2 * time.Second)
	r.Equal([]string{"leave"}, describeFrames(r.peer))
	r.requireNewSocket(r.encodeCursor())
}

func TestCloseFrameEndsASocketAtOnce(t *testing.T) {
	r := startReplayTest(t)
	r.old.Close(protocol.CloseTryAgainLater, "")
	r.world.RunFor(transferStepTime)
	r.Equal([]string{"leave"}, describeFrames(r.peer))
}

func TestCloseFrameWithoutACodeOnlyEndsTheConnection(t *testing.T) {
	r := startReplayTest(t)
	r.old.Conn().Write(websocket.AppendMaskedFrame(nil, websocket.OpClose, true, 1, nil))
	r.world.RunFor(time.Second)
	r.sendAndWait(r.peer, formatPut(1))
	r.requireReplay(1, "update 1")
}

func TestResumeOpensANewSocketIfFramesAreUnavailable(t *testing.T) {
	for name, missFrames := range map[string]func(r replayTest){
		"unlogged reply": func(r replayTest) { r.sendAndWait(r.old, `m{"op":"get","id":1}`) },
		"too large":      func(r replayTest) { r.sendAndWait(r.peer, formatLargePut(1, 70<<10), formatLargePut(2, 70<<10)) },
		"expired tail": func(r replayTest) {
			r.sendAndWait(r.old, "m"+formatPut(1))
			r.world.RunFor(40 * time.Second)
		},
		"tail of a crashed host": func(r replayTest) {
			r.sendAndWait(r.peer, formatPut(1))
			r.world.RunFor(2 * time.Second)
			r.sendAndWait(r.peer, formatPut(2))
			r.lastCommitter.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplayTest(t)
			cursor := r.encodeCursor()
			missFrames(r)
			r.requireNewSocket(cursor)
		})
	}
}

func TestForgedCursorReadsNothingFromBeforeItsSocket(t *testing.T) {
	r := startReplayTest(t)
	r.requireNewSocket(decodeFirstWelcome(t, r.old.messages).Connection + ".1-0.0")
}

func TestMalformedCursorIsRefused(t *testing.T) {
	r := startReplayTest(t)
	for _, cursor := range []string{"a", r.encodeCursor() + "x", strings.TrimSuffix(r.encodeCursor(), "0") + "-1"} {
		refused := r.dialWithCursor(1, cursor)
		r.world.RunFor(transferStepTime)
		r.Equal(protocol.ClosePolicyViolation, refused.closeCode)
		r.Contains(refused.closeReason, subprotocol.CursorParameter)
	}
	r.Empty(r.old.closeReason)
}

func TestCursorOfAnEarlierConnectionOpensANewSocket(t *testing.T) {
	r := startReplayTest(t)
	cursor := r.encodeCursor()
	r.requireReplay(0)
	r.sendAndWait(r.old, "m"+formatPut(1))
	r.requireNewSocket(cursor)
}

func TestOldStreamCannotAffectASocketAfterItsReplay(t *testing.T) {
	r := startReplayTest(t)
	first, owner := r.old, r.lastCommitter
	r.world.Network.SetBlocked("gateway-0", owner.Machine(), true)
	r.sendAndWait(first, "m"+formatPut(1))
	first.Close(protocol.CloseNormal, "")
	r.Zero(r.requireReplay(1).Committed)
	r.world.Network.SetBlocked("gateway-0", owner.Machine(), false)
	r.world.RunFor(time.Minute)
	r.sendAndWait(r.old, "m"+formatPut(1), `v{"op":"cursor","value":2}`)
	r.ElementsMatch([]string{"update 1", "cursor 2"}, describeFrames(r.peer))
}

func TestReplayIsCompleteOrAbsentIfItsHostCrashesAfterTheCommit(t *testing.T) {
	for _, size := range []int{100, 10 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			r := startReplayTest(t)
			owner, cursor := r.lastCommitter, r.encodeCursor()
			r.old.Conn().Abort()
			r.dialPlain(1)
			r.sendAndWait(r.peer, formatLargePut(1, size))
			r.world.Network.SetBlocked(owner.Machine(), "gateway-1", true)
			next := r.dialWithCursor(1, cursor)
			r.Equal(1, r.measureLog(30*time.Millisecond).commandCount, "the rebind has committed")
			owner.Kill()
			if size == 100 {
				_, frames := r.awaitResume(next)
				r.Equal([]string{`update "xxxxxxx`}, frames)
				return
			}
			r.world.RunFor(3 * time.Second)
			r.Contains(next.closeReason, "lost output")
			r.Empty(listMessagesOfKind(next, subprotocol.KindData))
			r.requireNewSocket(cursor)
		})
	}
}

func TestEditAddsNoLogBytesForItsReplay(t *testing.T) {
	r := startReplayTest(t)
	measureEdit := func(id int) int {
		r.world.RunFor(2 * time.Second)
		r.peer.Send([]byte(formatPut(id)), false)
		return r.measureLog(transferStepTime).size
	}
	withReplay := measureEdit(1)
	r.old.Close(protocol.CloseNormal, "")
	r.peer.Close(protocol.CloseNormal, "")
	r.world.RunFor(time.Second)
	r.peer = r.dialPlain(2)
	r.dialPlain(0)
	r.InDelta(measureEdit(2), withReplay, 2)
}
