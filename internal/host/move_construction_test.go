package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
)

func TestTargetConstructsTheInstanceWhileTheSourceServes(t *testing.T) {
	speculative := []app.EventKind{app.EventConstructSpeculatively}
	for invalidationCount, expectedKinds := range map[int][]app.EventKind{
		0:                                 speculative,
		1:                                 slices.Repeat(speculative, 2),
		cachecopy.MaxConstructionAttempts: append(slices.Repeat(speculative, cachecopy.MaxConstructionAttempts), app.EventConstruct),
	} {
		c := newCluster(t)
		source, target := c.addHost(Config{}), c.addHost(Config{})
		s := c.addGateway().join(testRoom, source)
		target.application.onConstruction = target.process.Pause
		move := c.startMove(source, target)
		for range invalidationCount {
			c.waitUntil("the target constructs the instance", target.process.IsPaused)
			s.commit("add")
			require.EqualValues(t, 1, c.getHeader().Epoch)
			target.process.Resume()
		}
		target.application.onConstruction = func() {}
		require.NoError(t, move.wait())
		c.RunFor(10 * time.Millisecond)
		s.commit("add")
		s.requireCounts(invalidationCount + 1)
		require.Equal(t, expectedKinds, target.application.constructionKinds)
	}
}

func TestInstanceIsConstructedAfterAMoveWithoutCache(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	c.addGateway().join(testRoom, source).commit("grow 4")
	c.RunFor(2 * maxCopiedIdleTime) // An idle room leaves its large cache behind.
	commitSeq := c.getHeader().CommitSeq
	require.NoError(t, c.startMove(source, target).wait())
	c.RunFor(10 * time.Millisecond)
	require.Equal(t, []app.EventKind{app.EventConstruct}, target.application.constructionKinds)
	require.Equal(t, commitSeq, c.getHeader().CommitSeq)
}

func TestMoveLosesNothingIfTheSpeculativeConstructionHangs(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	s.commit("add")
	target.application.onConstruction = func() {
		target.application.onConstruction = func() {}
		target.process.hang()
	}
	move := c.startMove(source, target)
	c.RunFor(time.Second)
	require.Less(t, c.measureDuration(func() { s.commit("add") }), 10*time.Millisecond)
	require.NoError(t, move.wait())
	s.commit("add")
	s.requireCounts(3)
}
