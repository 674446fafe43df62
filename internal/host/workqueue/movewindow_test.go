package workqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// runMoveRound finishes the started moves, whose gateways attach after getWait, and returns their number.
func (f *fixture) runMoveRound(getWait func(index int) time.Duration) int {
	started := f.takeStarted()
	for index, move := range started {
		f.FinishWork(move)
		f.RecordAttach(getWait(index))
	}
	return len(started)
}

func (f *fixture) addYieldingMoves(count int) {
	offer := &protocol.HandoffOffer{IsSourceBehind: true}
	f.addEntries(count, func(start func()) *Work { return f.AddYieldingMove(offer, start) })
}

func TestMoveWindowFollowsTheAttaches(t *testing.T) {
	f := newFixture(4)
	f.addYieldingMoves(3000)
	for _, expectedCount := range []int{4, 8, 16, 32, 64, 128, 256, 256} {
		require.Equal(t, expectedCount, f.runMoveRound(func(int) time.Duration { return maxTimelyAttachWait }))
	}
	for _, expectedCount := range []int{256, 1, 1} {
		require.Equal(t, expectedCount, f.runMoveRound(func(int) time.Duration { return 2 * maxTimelyAttachWait }))
	}

	require.Len(t, f.takeStarted(), 1)
	urgentMoves := f.addMoves(100, false)
	require.Equal(t, urgentMoves, f.takeStarted())
}

func TestOneSlowGatewayLeavesTheMoveWindowLarge(t *testing.T) {
	f := newFixture(4)
	f.addYieldingMoves(5000)
	moveCount := 0
	for range 20 {
		moveCount = f.runMoveRound(func(index int) time.Duration {
			if index%40 == 39 {
				return time.Second
			}
			return 0
		})
	}
	require.Greater(t, moveCount, MaxIncomingMoves*3/4)
}

func TestUnusedMoveWindowStartsAgain(t *testing.T) {
	f := newFixture(4)
	f.addEntries(MaxIncomingMoves, func(start func()) *Work { return f.AddYieldingMove(&protocol.HandoffOffer{}, start) })
	require.Equal(t, MaxIncomingMoves, f.runMoveRound(func(int) time.Duration { return 0 }))
	f.world.RunFor(moveWindowLifetime)
	f.addYieldingMoves(100)
	require.Len(t, f.takeStarted(), slowStartMoveWindow)
}
