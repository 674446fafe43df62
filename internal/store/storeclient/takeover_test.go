package storeclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Commits of 30 ms make an ordinary command overdue only after 240 ms.
func TestTakeoverFindsANewLeaderBeforeItIsOverdue(t *testing.T) {
	f := newFixture(t, 1)
	f.stores[0].Latency = 30 * time.Millisecond
	f.submitCommit()
	f.waitForCommits(time.Second)
	f.processes[0].Pause()
	f.stores[1].Term = 2
	isAnswered := false
	takeover := protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 2, Replace: 1, View: 1, Activation: 1}
	f.client.Submit(takeover, func(protocol.Result) { isAnswered = true })
	require.True(t, f.world.RunUntil(60*time.Millisecond, func() bool { return isAnswered }))
}

func TestDegradedReplicaIsQueriedOnlyIfItMayLead(t *testing.T) {
	for name, test := range map[string]struct {
		elect   func(*fixture)
		timeout time.Duration
	}{
		"the other replica names it":      {func(f *fixture) { f.stores[1].Leader = "store-2" }, 100 * time.Millisecond},
		"the other replica is silent":     {func(f *fixture) { f.processes[1].Pause() }, 600 * time.Millisecond},
		"the other replica has no leader": {func(*fixture) {}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.view.Members[2].State = protocol.MemberDegraded
			f.client.SetView(f.view)
			f.submitCommit()
			f.waitForCommits(time.Second)
			f.processes[0].Pause()
			f.stores[1].Leader = ""
			f.submitCommit()
			f.world.RunFor(300 * time.Millisecond)
			assert.Zero(t, f.stores[2].QueryCount)
			f.stores[2].Term = 2
			test.elect(f)
			f.waitForCommits(test.timeout)
		})
	}
}

func TestReplicaThatAnnouncesLeadershipsGetsFewerQueriesAndIsStillFoundUnreachable(t *testing.T) {
	f := newFixture(t, 1)
	for _, store := range f.stores {
		store.AnnouncesLeaderships = true
	}
	f.submitCommit()
	f.waitForCommits(time.Second)
	f.processes[0].Pause()
	f.submitCommit()
	f.world.RunFor(time.Second)
	assert.InDelta(t, 6, f.stores[1].QueryCount, 1)
	assert.Equal(t, []protocol.NodeID{"store-0"}, f.client.ListUnreachableStores())

	f.processes[1].Pause()
	f.world.RunFor(700 * time.Millisecond)
	assert.Equal(t, []protocol.NodeID{"store-0", "store-1"}, f.client.ListUnreachableStores())
	f.stores[2].Term = 2 // The queries also replace a lost announcement.
	f.waitForCommits(250 * time.Millisecond)
}
