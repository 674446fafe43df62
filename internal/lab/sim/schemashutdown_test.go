package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
)

// startLastCanary returns a cluster whose only canary host has migrated a room of stepCount steps.
func startLastCanary(t *testing.T, stepCount int) *schemaCluster {
	c := startSchemaCluster(t, *FirstSeed)
	hasStopped := false
	c.canaries[1].stopGracefully(func() { hasStopped = true })
	c.waitFor("the second canary host has stopped", func() bool { return hasStopped })
	c.addRoom(stepCount * schemaStepEntryCount)
	c.startRollout(100)
	c.runWithEdits(2 * time.Second)
	c.verifyRooms()
	return c
}

func TestLastCanaryHostFinishesARevertThatOutlastsItsShutdownTimeout(t *testing.T) {
	t.Parallel()
	c := startLastCanary(t, 150)
	c.stepDuration = 200 * time.Millisecond
	startTime, hasStopped := c.world.Now(), false
	c.canaries[0].stopGracefully(func() { hasStopped = true })
	c.runWithEdits(time.Second)
	c.waitFor("the canary host has stopped", func() bool { return hasStopped })
	require.Greater(t, c.world.Now().Sub(startTime), 30*time.Second)
	c.verifyRooms()
}

// Each attempt commits one step before it fails.
func TestRetriesOfAFailingRevertDoNotProlongAShutdown(t *testing.T) {
	t.Parallel()
	c := startLastCanary(t, 3)
	c.profile.keepsSocketsOpen = false // The shutdown must fail.
	revertStepCount := 0
	c.onStep = func(_ *machine, step roomd.Step) error {
		if step.ToSchema < step.FromSchema {
			if revertStepCount++; revertStepCount%2 == 0 {
				return errors.New("injected failure")
			}
		}
		return nil
	}
	c.rooms[0].appendEntries(".", 100*schemaStepEntryCount)
	c.rooms[0].waitForReplies()
	hasStopped := false
	c.canaries[0].stopGracefully(func() { hasStopped = true })
	require.True(t, c.world.RunUntil(30*time.Second, func() bool { return hasStopped }))
	require.Greater(t, revertStepCount, 4)
}
