package storeclient_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

const room protocol.RoomID = "board/a"

// fixture has three stores that share their state. Store 0 leads, and the client owns room.
type fixture struct {
	*testing.T
	world     *simenv.World
	view      *protocol.View
	processes []*simenv.Process
	stores    []*storetest.Store
	client    *storeclient.Client
	host      *simenv.Process

	submittedSeq, completedSeq uint64
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{T: t, world: simenv.NewWorld(seed), view: &protocol.View{}}
	rooms := map[protocol.RoomID]*storetest.Room{room: {Header: protocol.RoomHeader{Epoch: 1, Owner: 1}}}
	for index := range 3 {
		name := fmt.Sprintf("store-%d", index)
		process := f.world.NewProcess(name)
		store, err := storetest.Start(process, protocol.NodeID(name), name+":1")
		require.NoError(t, err)
		store.Rooms, store.Term, store.Leader = rooms, 0, "store-0"
		store.AddToView(f.view)
		f.processes, f.stores = append(f.processes, process), append(f.stores, store)
	}
	f.stores[0].Term = 1
	f.client = f.newClient()
	f.client.SetView(f.view)
	return f
}

func (f *fixture) newClient() *storeclient.Client {
	identity := protocol.Identity{Node: "host", Role: protocol.RoleHost, Incarnation: 1}
	f.host = f.world.NewProcess("host")
	return storeclient.New(link.NewEndpoint(f.host, identity, nil, slog.New(slog.DiscardHandler)))
}

// submitCommit submits the next commit, and checks that it succeeds once and in order.
func (f *fixture) submitCommit(writes ...protocol.Write) *storeclient.Request {
	f.submittedSeq++
	command := protocol.Command{Room: room, Epoch: 1, CommitSeq: f.submittedSeq, Batch: protocol.Batch{Writes: writes}}
	return f.client.Submit(command, func(result protocol.Result) {
		f.completedSeq++
		require.Equal(f, protocol.StatusOK, result.Status)
		require.Equal(f, f.completedSeq, command.CommitSeq)
	})
}

func (f *fixture) waitForCommits(timeout time.Duration) {
	f.Helper()
	require.True(f, f.world.RunUntil(timeout, func() bool { return f.completedSeq == f.submittedSeq }))
}

func TestCommandsWaitForAView(t *testing.T) {
	f := newFixture(t, 1)
	f.client = f.newClient()
	f.submitCommit()
	f.world.RunFor(time.Second)
	f.client.SetView(f.view)
	f.waitForCommits(10 * time.Millisecond)
}

func TestProvisionalViewReachesTheSystemRoom(t *testing.T) {
	f := newFixture(t, 1)
	f.client.SetView(&protocol.View{Members: f.view.Members, Shards: []protocol.ShardPlacement{{Stores: []protocol.NodeID{"store-2"}}}})
	var header *protocol.RoomHeader
	f.client.Submit(protocol.Command{Operation: protocol.OpInspect, Room: protocol.SystemRoom}, func(result protocol.Result) { header = result.Header })
	require.True(t, f.world.RunUntil(20*time.Millisecond, func() bool { return header != nil }))
}

func TestRedirectIsFollowedAtOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.stores[0].Term, f.stores[0].Leader, f.stores[2].Term = 0, "store-2", 2
	f.submitCommit()
	f.waitForCommits(10 * time.Millisecond)
}

func TestSuccessorIsFoundSoonAfterTheElection(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"killed":         func(f *fixture) { f.processes[0].Kill() },
		"stopped":        func(f *fixture) { f.processes[0].Pause() },
		"partitioned":    func(f *fixture) { f.world.Network.SetBlocked("store-0", "host", true) },
		"without quorum": func(f *fixture) { f.stores[0].Stall() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.submitCommit()
			f.waitForCommits(time.Second)
			injectFault(f)
			f.submitCommit()
			f.submitCommit()
			f.world.RunFor(300 * time.Millisecond)
			f.stores[1].Term = 2
			f.waitForCommits(50 * time.Millisecond)
		})
	}
}

func TestSlowLeaderGetsNoDuplicates(t *testing.T) {
	f := newFixture(t, 1)
	requestCount := 0
	for _, store := range f.stores {
		store.Latency = 3 * time.Second
		store.Intercept = func(*protocol.StoreRequest) storetest.Action { requestCount++; return storetest.Execute }
	}
	f.submitCommit()
	f.world.RunFor(2 * time.Second)
	require.True(t, f.isReachable())
	f.waitForCommits(2 * time.Second)
	require.InDelta(t, 3, f.client.GetCommitLatency().Seconds(), 0.1)
	f.world.RunFor(5 * time.Second)
	require.Equal(t, 1, requestCount)
}

func TestPipelinedCommitsCompleteInOrderUnderFaults(t *testing.T) {
	faults := []storetest.Action{storetest.DropRequest, storetest.DropReply, storetest.ReplyBusy, storetest.ReplyBusy}
	for seed := range uint64(50) {
		f := newFixture(t, seed)
		f.stores[0].Intercept = func(*protocol.StoreRequest) storetest.Action {
			if index := f.world.Rand().IntN(60); index < len(faults) {
				return faults[index]
			}
			return storetest.Execute
		}
		for range 100 {
			f.submitCommit()
			f.world.RunFor(500 * time.Microsecond)
		}
		f.waitForCommits(time.Minute)
	}
}

func TestCommitAfterACanceledOneIsFenced(t *testing.T) {
	f := newFixture(t, 1)
	f.client = f.newClient()
	f.submitCommit().Cancel()
	f.client.SetView(f.view)
	var status protocol.Status
	f.client.Submit(protocol.Command{Room: room, Epoch: 1, CommitSeq: 2}, func(result protocol.Result) { status = result.Status })
	f.world.RunFor(time.Second)
	require.Equal(t, protocol.StatusFenced, status)
	require.Zero(t, f.completedSeq)
}

func TestCommitsWaitForACongestedLink(t *testing.T) {
	f := newFixture(t, 1)
	value := make([]byte, 1<<20)
	for range 8 {
		f.submitCommit(protocol.Write{Value: value})
	}
	f.waitForCommits(time.Second)
}

func TestOwnPauseMakesNoStoreUnreachable(t *testing.T) {
	f := newFixture(t, 1)
	f.submitCommit()
	f.host.Pause()
	f.world.RunFor(time.Second)
	require.True(t, f.isReachable())
	f.host.Resume()
	f.waitForCommits(time.Second)
}

func TestSlowHandshakeOfANewClientMakesNoStoreUnreachable(t *testing.T) {
	f := newFixture(t, 1)
	f.world.Network.SetBlocked("host", "store-0", true)
	f.submitCommit()
	require.False(t, f.world.RunUntil(1100*time.Millisecond, func() bool { return !f.isReachable() }))
}

func TestOnlyAPartitionMakesTheStoresUnreachable(t *testing.T) {
	f := newFixture(t, 1)
	f.world.Network.SetBlocked("host", "store-0", true)
	f.submitCommit()
	f.world.RunFor(1500 * time.Millisecond)
	require.False(t, f.isReachable())

	f.stores[1].Leader, f.stores[2].Leader = "", ""
	f.world.RunFor(100 * time.Millisecond)
	require.True(t, f.isReachable(), "the shard has no leader for any client")
}

func TestFollowerThatIsCutOffTooDoesNotHideAnUnreachableLeader(t *testing.T) {
	f := newFixture(t, 1)
	f.world.Network.SetBlocked("host", "store-0", true)
	f.stores[1].Leader = ""
	f.submitCommit()
	f.world.RunFor(1500 * time.Millisecond)
	require.False(t, f.world.RunUntil(5*time.Second, f.isReachable))
}

func TestLeaderQueriesBackOffDuringALongOutage(t *testing.T) {
	f := newFixture(t, 1)
	f.processes[0].Kill()
	f.processes[1].Kill()
	survivor := f.stores[2]
	survivor.Leader = ""
	f.submitCommit()
	f.world.RunFor(10 * time.Second)
	survivor.QueryCount = 0
	require.False(t, f.world.RunUntil(10*time.Second, func() bool { return !f.isReachable() }))
	require.InDelta(t, 50, survivor.QueryCount, 5)
	survivor.Term = 2
	f.waitForCommits(250 * time.Millisecond)
}

// refuseBackground submits count background commands, which the leader refuses, and returns its counters.
func (f *fixture) refuseBackground(count int) (refusalCount, completedCount *int) {
	refusalCount, completedCount = new(int), new(int)
	f.stores[0].Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if !request.Background {
			return storetest.Execute
		}
		*refusalCount++
		return storetest.ReplyBusy
	}
	for index := range count {
		command := protocol.Command{Operation: protocol.OpAcquire, Room: protocol.RoomID(fmt.Sprint("board/", index)), Owner: 1}
		f.client.SubmitBackground(command, func(protocol.Result) { *completedCount++ })
	}
	return refusalCount, completedCount
}

func TestRetriesFollowCompletions(t *testing.T) {
	f := newFixture(t, 1)
	refusalCount, completedCount := f.refuseBackground(1000)
	f.world.RunFor(10 * time.Second)
	require.Less(t, *refusalCount, 1200)
	f.stores[0].Resume()
	f.world.RunFor(500 * time.Millisecond)
	require.Equal(t, 1000, *completedCount)
}

func TestRefusedBackgroundCommitInheritsThePriorityOfALaterOne(t *testing.T) {
	f := newFixture(t, 1)
	f.refuseBackground(1000)
	f.submittedSeq++
	f.client.SubmitBackground(protocol.Command{Room: room, Epoch: 1, CommitSeq: 1}, func(protocol.Result) { f.completedSeq++ })
	f.world.RunFor(time.Second)
	f.submitCommit()
	f.waitForCommits(300 * time.Millisecond)
}

func TestSlowCommitsCauseFewLeaderQueries(t *testing.T) {
	for interval, maxQueryCount := range map[time.Duration]int{100 * time.Millisecond: 0, 800 * time.Millisecond: 40} {
		f := newFixture(t, 1)
		f.stores[0].Latency = time.Second
		env.Repeat(f.host, interval, func() { f.submitCommit() })
		f.world.RunFor(3 * time.Second)
		f.stores[0].QueryCount = 0
		f.world.RunFor(8 * time.Second)
		assert.LessOrEqual(t, f.stores[0].QueryCount, maxQueryCount, "one commit per %v", interval)
	}
}

func TestSlowStoreIsRedialedOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.submitCommit()
	f.waitForCommits(time.Second)
	redialCount := 0
	f.world.Network.Tap = func(_, listener *simenv.Process) (_, _ func([]byte)) {
		if listener == f.processes[0] {
			redialCount++
		}
		return nil, nil
	}
	f.processes[0].Pause()
	f.submitCommit()
	f.world.RunFor(9 * time.Second)
	f.processes[0].Resume()
	f.waitForCommits(100 * time.Millisecond)
	require.Equal(t, 1, redialCount)
}

func TestBacklogOfALongOutageIsSentGradually(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{500 * time.Millisecond: 1000, 2 * time.Second: 4} {
		f := newFixture(t, 1)
		f.processes[0].Kill()
		_, completedCount := f.refuseBackground(1000)
		f.world.RunFor(outage)
		requestCount := 0
		f.stores[1].Term = 2
		f.stores[1].Intercept = func(*protocol.StoreRequest) storetest.Action { requestCount++; return storetest.HoldRequest }
		f.world.RunFor(100 * time.Millisecond)
		require.Equal(t, expectedCount, requestCount)
		f.stores[1].Resume()
		f.world.RunFor(100 * time.Millisecond)
		require.Equal(t, 1000, *completedCount)
	}
}

func TestSlowStoreGetsOneLeaderQueryAtATime(t *testing.T) {
	f := newFixture(t, 1)
	f.processes[0].Pause()
	f.submitCommit()
	f.world.RunFor(time.Second)
	f.processes[0].Resume()
	f.waitForCommits(100 * time.Millisecond)
	require.LessOrEqual(t, f.stores[0].QueryCount, 2)
}

func (f *fixture) isReachable() bool { return f.client.GetOutageDuration() == 0 }

func TestStoreLagsOnlyWhileItsLinkDelaysACommand(t *testing.T) {
	f := newFixture(t, 1)
	submitCommits := func() {
		for range 20 {
			f.submitCommit()
			f.world.RunFor(50 * time.Millisecond)
		}
	}
	submitCommits()
	f.world.Network.SetLatency("store-0", "host", simenv.Latency{Min: 300 * time.Millisecond})
	submitCommits()
	assert.Len(t, f.client.ListLaggingStores(), 1, "commits succeed, but late")
	f.waitForCommits(time.Second)
	assert.Empty(t, f.client.ListLaggingStores(), "no command waits")
	f.world.Network.Heal()
	f.stores[0].Stall()
	submitCommits()
	assert.Empty(t, f.client.ListLaggingStores(), "the link is fast")
}

func TestStoreIsReachedAfterAnotherTookItsAddress(t *testing.T) {
	f := newFixture(t, 1)
	f.processes[0].Kill()
	other, err := storetest.Start(f.world.NewProcess("store-0"), "store-3", "store-0:1")
	require.NoError(t, err)
	other.Term, other.Leader = 0, "store-0"
	f.submitCommit()
	f.world.RunFor(time.Second)

	moved, err := storetest.Start(f.world.NewProcess("moved"), "store-0", "moved:1")
	require.NoError(t, err)
	moved.Rooms = f.stores[0].Rooms
	f.view.Members[0].Address = "moved:1"
	f.client.SetView(f.view)
	f.waitForCommits(300 * time.Millisecond)
	require.Zero(t, other.QueryCount)
}
