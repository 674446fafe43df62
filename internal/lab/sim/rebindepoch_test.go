package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// The owner crashes between the commit of a rebind and its delivery, so the next owner delivers the welcome.
func TestWelcomeOfARebindHasTheEpochThatCommittedIt(t *testing.T) {
	for name, dialNext := range map[string]func(r replayTest) *recordingClient{
		"transfer": func(r replayTest) *recordingClient { return r.dialAttempt(2, r.rebalanceGateway(0)) },
		"replay":   func(r replayTest) *recordingClient { return r.dialWithCursor(2, r.encodeCursor()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplayTest(t)
			r.world.RunFor(5 * time.Second)
			epoch := decodeFirstWelcome(t, r.old.messages).Epoch
			next := dialNext(r)
			r.lastCommitter = nil
			r.True(r.world.RunUntil(time.Second, func() bool { return r.lastCommitter != nil }))
			r.lastCommitter.Kill()
			r.Empty(next.messages)
			r.world.RunFor(1900 * time.Millisecond)

			welcome := decodeFirstWelcome(t, next.messages)
			r.True(welcome.Transferred || welcome.Replayed)
			r.Equal(epoch, welcome.Epoch)
			r.Equal([]string{fmt.Sprint("e", epoch+1)}, listMessagesOfKind(next, subprotocol.KindEpoch))
		})
	}
}
