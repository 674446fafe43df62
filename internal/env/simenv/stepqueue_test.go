package simenv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepsRunInOrderOfTimeAndThenOfInsertion(t *testing.T) {
	const stepCount = 10_000
	world, random := NewWorld(1), rand.New(rand.NewPCG(1, 1))
	lastTime, lastIndex, runCount := world.Now(), -1, 0
	for index := range stepCount {
		delay := time.Duration(random.IntN(100))
		dueTime := world.Now().Add(delay)
		world.AfterFunc(delay, func() {
			require.Equal(t, dueTime, world.Now())
			require.True(t, dueTime > lastTime || dueTime == lastTime && index > lastIndex)
			lastTime, lastIndex = dueTime, index
			runCount++
		})
		if random.IntN(20) == 0 {
			world.RunFor(time.Duration(random.IntN(5)))
		}
	}
	world.RunFor(time.Second)
	require.Equal(t, stepCount, runCount)
}
