package replication

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func matchAllConnections(_, _ *simenv.Process) bool { return true }

func TestFailedLeaderIsReplacedQuickly(t *testing.T) {
	for _, test := range []struct {
		name    string
		fail    func(*testStore)
		timeout time.Duration
	}{
		{"killed", (*testStore).kill, 20 * time.Millisecond},
		{"powered off", (*testStore).powerOff, 500 * time.Millisecond},
		{"paused", func(s *testStore) { s.process.Pause() }, 500 * time.Millisecond},
		{"cut off", func(s *testStore) { s.cluster.isolate(s) }, 500 * time.Millisecond},
		{"unable to receive", func(s *testStore) {
			for _, other := range s.cluster.stores {
				s.cluster.blockRoute(other, s)
			}
		}, time.Second},
		{"stalled disk", func(s *testStore) {
			s.process.DiskLatency = simenv.Latency{Min: time.Hour, Max: time.Hour}
			s.propose(0)
		}, 1200 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			var longest time.Duration
			for seed := range uint64(20) {
				cluster := newCluster(t, seed, 3, 12, 3)
				cluster.bootstrap()
				cluster.runLoad(time.Duration(seed) * 13 * time.Millisecond)
				failed, start := cluster.stores[0], cluster.world.Elapsed()
				test.fail(failed)
				for shard := range protocol.ShardID(12) {
					cluster.waitUntil(5*time.Second, "another store leads", func() bool {
						leader := cluster.findLeader(shard)
						return leader != nil && leader != failed
					})
				}
				longest = max(longest, cluster.world.Elapsed()-start)
			}
			t.Logf("longest failover: %v", longest)
			require.LessOrEqual(t, longest, test.timeout)
		})
	}
}

func TestHealthyLeaderIsNotDeposed(t *testing.T) {
	for name, disturb := range map[string]func(cluster *testCluster, leader, follower *testStore){
		"paused follower":    func(_ *testCluster, _, follower *testStore) { follower.process.Pause() },
		"restarted follower": func(_ *testCluster, _, follower *testStore) { follower.restart() },
		"isolated follower":  func(cluster *testCluster, _, follower *testStore) { cluster.isolate(follower) },
		"one-way partition":  (*testCluster).blockRoute,
		"all paused": func(cluster *testCluster, _, _ *testStore) {
			for _, s := range cluster.stores {
				s.process.Pause()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, _ := startTriple(t)
			term := a.node.GetTerm(0)
			disturb(cluster, a, b)
			cluster.runLoad(10 * time.Second)
			cluster.healAll()
			cluster.waitUntilSettled()
			require.Equal(t, term, a.node.GetTerm(0))
		})
	}
}

func TestElectionCompletesOnSlowDisks(t *testing.T) {
	cluster, a, _, _ := startTriple(t)
	for _, s := range cluster.stores {
		s.process.DiskLatency = simenv.Latency{Min: 400 * time.Millisecond, Max: 600 * time.Millisecond}
	}
	a.kill()
	cluster.commitValues(0, 1)
}

func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	cluster.commitValues(0, 1)
	cluster.waitUntilSettled()
	groups := []*group{b.node.groups[0], c.node.groups[0]}
	term := groups[0].term + 1
	cluster.isolate(a)
	for _, g := range groups {
		g.raiseTerm(term) // as after a failed election
		g.processReady()
	}
	for _, g := range groups {
		g.env.loop.Post(g.startCampaign)
	}
	cluster.waitUntil(tickInterval, "a candidate wins", func() bool { return groups[0].leader != nil || groups[1].leader != nil })
	require.Equal(t, term+1, groups[0].term)
}

func TestRaftMessageCounts(t *testing.T) {
	var messageCount int
	cluster := newCluster(t, 1, 3, 100, 3)
	newTap := func() func([]byte) {
		var decoder link.Decoder
		return func(data []byte) {
			require.NoError(t, decoder.Feed(data, func(message protocol.Message) bool {
				if message.Type() != protocol.TypePeerHeartbeat && message.Type() != protocol.TypeKeepalive && message.Type() != protocol.TypeProbe {
					messageCount++
				}
				return true
			}))
		}
	}
	cluster.world.Network.Tap = func(_, _ *simenv.Process) (toListener, toDialer func([]byte)) { return newTap(), newTap() }
	cluster.bootstrap()
	cluster.world.RunFor(time.Second)

	messageCount = 0
	cluster.world.RunFor(10 * time.Second)
	require.Zero(t, messageCount, "idle shards send nothing")
	start := cluster.world.Elapsed()
	cluster.commitValues(0, 1000)
	tickCount := int((cluster.world.Elapsed() - start) / tickInterval)
	require.InDelta(t, 2000+2*tickCount, messageCount, 40, "one follower takes an append and a response per entry, and the other per tick")
}

func TestHandOverLeaderships(t *testing.T) {
	cluster := startCluster(t, 3, 12, 3)
	leaving, isDone := cluster.stores[0], false
	leaving.node.HandOverLeaderships(func() { isDone = true })
	require.True(t, cluster.world.RunUntil(200*time.Millisecond, func() bool { return isDone }))
	for _, delay := range []time.Duration{10 * time.Millisecond, 5 * time.Second} {
		cluster.world.RunFor(delay)
		for shard := range protocol.ShardID(12) {
			require.NotNil(t, cluster.findLeader(shard))
			require.False(t, leaving.node.IsLeader(shard))
		}
	}
}

// If the new replica is the last to acknowledge its promotion, no append or heartbeat has told it of that commit.
func TestRemovedLeaderTransfersToItsSuccessorWithoutATimeout(t *testing.T) {
	for seed := range uint64(10) {
		cluster := newCluster(t, seed, 4, 1, 3)
		cluster.world.Network.Latency = simenv.Latency{Min: time.Millisecond / 2, Max: 5 * time.Millisecond}
		cluster.bootstrap()
		cluster.setPlacement(0, cluster.stores[3], cluster.stores[1], cluster.stores[2])
		for range 400 {
			cluster.waitUntil(100*time.Millisecond, "a leader accepts a proposal", func() bool {
				leader := cluster.findLeader(0)
				return leader != nil && leader.propose(0).err == nil
			})
			cluster.world.RunFor(5 * time.Millisecond)
		}
		require.True(t, cluster.stores[3].node.IsLeader(0))
	}
}

func TestProposalsAreRefusedOrFail(t *testing.T) {
	cluster, a, b, _ := startTriple(t)
	require.ErrorIs(t, b.propose(0).err, ErrNotLeader)
	require.ErrorIs(t, a.propose(9).err, ErrNotLeader)
	require.ErrorContains(t, a.node.Propose(0, nil, nil), "0 bytes")

	cluster.isolate(a)
	outstanding := a.propose(0)
	require.NoError(t, outstanding.err)
	require.ErrorIs(t, a.node.Propose(0, make([]byte, maxUncommittedBytes), nil), ErrBusy)
	cluster.world.RunFor(time.Second)
	require.ErrorIs(t, outstanding.err, ErrNotLeader)
}

func TestFullDisksRefuseWritesUntilSpaceReturns(t *testing.T) {
	cluster, a, _, _ := startTriple(t)
	for _, s := range cluster.stores {
		s.isDiskFull = true
	}
	first := a.propose(0)
	cluster.world.RunFor(5 * time.Second)
	require.False(t, first.isApplied)
	require.ErrorIs(t, a.propose(0).err, ErrDiskFull)
	require.Contains(t, a.getStatus(0).WaitReason, "no space left")
	read := a.read(0)
	cluster.world.RunFor(10 * time.Millisecond)
	require.Equal(t, &testRead{isDone: true}, read)

	cluster.healAll()
	cluster.waitUntilSettled()
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
}

func TestPausedAppendsMoveLeadership(t *testing.T) {
	cluster, a, _, _ := startTriple(t)
	a.node.SetAppendsPaused(true)
	require.ErrorIs(t, a.propose(0).err, ErrDiskFull)
	lastIndex := a.getStatus(0).LastIndex
	cluster.commitValues(0, 10)
	require.Equal(t, lastIndex+1, a.getStatus(0).LastIndex, "it takes only the entry that starts the new term")
	a.node.SetAppendsPaused(false)
	cluster.waitUntilSettled()
}

func TestLogStaysBoundedWithIdleShardsAndStoppedFollower(t *testing.T) {
	cluster := startCluster(t, 3, 10, 3)
	leader, stopped := cluster.stores[0], cluster.stores[2]
	stopped.kill()
	cluster.commitValues(0, 5000)
	names, err := leader.disk.log.List(logDirectory)
	require.NoError(t, err)
	require.Less(t, len(names), 10)
	require.Less(t, leader.node.groups[0].log.size, (retainedCheckpointCount+2)*cluster.checkpointBytes)

	stopped.start()
	cluster.waitUntilSettled()
	require.Equal(t, 1, stopped.restoreCount, "only the busy shard needs a snapshot")
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
}

// Raft can request a snapshot in the batch that elects a leader, before that has records of its followers.
func TestLeaderSendsASnapshotThatWasRequestedBeforeItsFollowerRecords(t *testing.T) {
	cluster, leader, _, stopped := startTriple(t)
	g := leader.node.groups[0]
	record := g.getFollower(stopped.getReplicaID(0))
	record.snapshotAt = math.MaxInt32
	stopped.kill()
	cluster.commitValues(0, 5000)
	stopped.start()
	cluster.waitUntil(time.Second, "Raft requests a snapshot", func() bool { return record.needsSnapshot })
	record.needsSnapshot, record.snapshotAt = false, 0
	cluster.waitUntilSettled()
	require.Equal(t, 1, stopped.restoreCount)
}

func TestBrieflyStoppedFollowerNeedsNoSnapshot(t *testing.T) {
	cluster, _, _, c := startTriple(t)
	c.kill()
	cluster.commitValues(0, 500) // spans several checkpoints
	c.start()
	cluster.waitUntilSettled()
	require.Zero(t, c.restoreCount)
}

func TestProposeCopiesItsData(t *testing.T) {
	_, leader, _, _ := startTriple(t)
	data := []byte("original")
	require.NoError(t, leader.node.Propose(0, data, nil))
	clear(data)
	g := leader.node.groups[0]
	g.processReady()
	require.Equal(t, "original", string(g.log.getSuffix(g.log.getLastIndex() - 1)[0].Data))
}

func TestOneSlowDiskDelaysNoCommitAndIsReported(t *testing.T) {
	const syncTime = 50 * time.Millisecond
	for slowIndex, role := range []string{"leader", "follower"} {
		cluster, leader, _, _ := startTriple(t)
		slow := cluster.stores[slowIndex]
		slow.process.DiskLatency = simenv.Latency{Min: syncTime, Max: syncTime}
		for range 1000 {
			proposal := leader.propose(0)
			require.True(t, cluster.world.RunUntil(syncTime/10, func() bool { return proposal.isApplied }), role)
		}
		require.Equal(t, syncTime, slow.node.GetSyncTime())
		slow.heal()
		cluster.waitUntil(5*time.Second, "the idle store reports fast syncs", func() bool { return slow.node.GetSyncTime() < syncTime/10 })
	}
}
