package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store"
)

func TestCommitsOfOneLoopPeriodShareAnEntry(t *testing.T) {
	const period, periodCount, commitsPerPeriod = 10 * time.Millisecond, 10, 5
	c := startCluster(t, 1, store.Config{})
	c.nodes[0].process.Period = period
	c.executeAll(newAcquire(room, hostA))
	countEntries := func() int { return c.nodes[0].readMetric("roomd_store_round_commands") }
	initialCount := countEntries()
	for _, commit := range newCommits(1, periodCount*commitsPerPeriod) {
		c.submitAll(commit)
		c.world.RunFor(period / commitsPerPeriod)
	}
	c.world.RunFor(2 * period)
	require.InDelta(t, periodCount, countEntries()-initialCount, 1)
	c.requireCommits(room, periodCount*commitsPerPeriod)
}
