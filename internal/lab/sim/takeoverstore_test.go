package sim

import (
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// starveLoop lets the process of m run only once per iterationTime, so that its timers are late.
func (c *countedCluster) starveLoop(m *machine, iterationTime time.Duration) {
	const runTime = 5 * time.Millisecond
	m.process.Pause()
	c.world.AfterFunc(iterationTime-runTime, m.process.Resume)
	c.world.AfterFunc(iterationTime, func() { c.starveLoop(m, iterationTime) })
}

// The store's election timer is late. It must neither delay the elections of the lost zone's shards, nor win them by being last.
func TestZoneCutBesideAStarvedStoreInServiceClosesNoSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	checkZoneCutBesideStore(t, countRange{}, func(c zonedCluster, store *machine) {
		c.limitWriteRate(store, 600)
		c.starveLoop(store, 120*time.Millisecond)
	})
}

// See journal/starved-store-elections.md.
func TestZoneCutBesideAStoreWith450WritesPerSecondClosesNoSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	checkZoneCutBesideStore(t, countRange{Max: 400}, func(c zonedCluster, store *machine) { c.limitWriteRate(store, 450) })
}

// checkZoneCutBesideStore calls starve at the moment of the cut, so the controller has not degraded the store.
func checkZoneCutBesideStore(t *testing.T, knownCloseCount countRange, starve func(zonedCluster, *machine)) {
	c := startZonedLoad(t, *FirstSeed, "zone-2")
	c.world.RunFor(time.Second + time.Duration(c.random.Int64N(int64(time.Second))))
	starve(c, c.cluster.findMachine("store-7"))
	c.cutZoneGradually(c.cutZone, 100*time.Millisecond)
	c.world.RunFor(protocol.HandoffDeadline + time.Second)
	c.checkCloseCount(t, knownCloseCount)
}
