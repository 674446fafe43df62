package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// measureEditWaits lets each editor send a cheap frame, wait for the reply, and sleep for 100 ms. It returns the sorted waits.
func (s *burstScenario) measureEditWaits(duration time.Duration, editors []*burstClient) (waits []time.Duration) {
	const period, sleepTime = 5 * time.Millisecond, 100 * time.Millisecond
	// sendTimes has the time of an editor's unanswered frame, or else that of its next one.
	sendTimes, isWaiting := make([]time.Duration, len(editors)), make([]bool, len(editors))
	for now := time.Duration(0); now < duration; now += period {
		for index, editor := range editors {
			switch {
			case isWaiting[index] && len(editor.messages) == editor.sentCount:
				waits = append(waits, now-sendTimes[index])
				sendTimes[index], isWaiting[index] = now+sleepTime, false
			case !isWaiting[index] && now >= sendTimes[index]:
				editor.sendFrames(1, 0)
				sendTimes[index], isWaiting[index] = now, true
			}
		}
		s.world.RunFor(period)
	}
	for index, editor := range editors {
		require.Zero(s.t, editor.closeCode, "the close code of editor %d", index)
		editor.requireOrderedReplies(s.t)
		if isWaiting[index] {
			waits = append(waits, duration-sendTimes[index])
		}
	}
	slices.Sort(waits)
	return waits
}

// A credit that followed only the slow turns would fall to ten events per second, and keep the cheap edits in the gateway.
func TestSlowTurnsDoNotThrottleTheEditorsOfTheirOwnGateway(t *testing.T) {
	t.Parallel()
	const cost, duration = 100 * time.Millisecond, 8 * time.Second
	for _, editorCount := range []int{25, 100} {
		s := startBurstScenario(t, 1)
		sender, editors := s.joinRoom(0), s.dialClients(0, editorCount)
		sender.sendFrames(400, cost)
		waits := s.measureEditWaits(duration, editors)
		assert.Less(t, waits[len(waits)/2], 450*time.Millisecond, "the median wait of %d editors", editorCount)
		assert.Less(t, waits[len(waits)-1], time.Second, "the longest wait of %d editors", editorCount)
		assert.Greater(t, time.Duration(len(sender.messages))*cost, duration/2, "the turn time beside %d editors", editorCount)
		sender.requireOrderedReplies(t)
	}
}
