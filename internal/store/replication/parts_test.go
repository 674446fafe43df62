package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newVoters returns the initial configuration of a shard on stores.
func newVoters(stores ...protocol.NodeID) (c configuration) {
	for _, store := range stores {
		c = c.addLearner(store, 0)
		c.Replicas[len(c.Replicas)-1].IsVoter = true
	}
	return c
}

func TestPlannerReplacesALostVoterThroughAJointConfiguration(t *testing.T) {
	lastCaughtUpID := protocol.ReplicaID(3)
	planner := changePlanner{
		current: newVoters("a", "b", "c"), stores: []protocol.NodeID{"a", "b", "c"},
		isLost:     func(r protocol.Replica) bool { return r.ID == 3 },
		isCaughtUp: func(r protocol.Replica) bool { return r.ID != 3 && r.ID <= lastCaughtUpID },
		getSession: func(protocol.NodeID) uint64 { return 7 },
	}
	takeStep := func() bool {
		next, hasChange := planner.planChange()
		if hasChange {
			planner.current = next
		}
		return hasChange
	}
	require.True(t, takeStep())
	require.Equal(t, protocol.Replica{ID: 4, Node: "c", Session: 7}, planner.current.getReplica(4))
	require.False(t, takeStep(), "the learner lags")
	lastCaughtUpID = 4
	require.True(t, takeStep())
	require.True(t, planner.current.isJoint())
	require.True(t, takeStep())
	require.Equal(t, []protocol.ReplicaID{1, 2, 4}, planner.current.listIDs(isVoter))
	require.False(t, takeStep())
}

func TestProofNeedsAnIntactQuorumOfAnAdjacentConfiguration(t *testing.T) {
	r := newRecoveryState()
	r.initial = newVoters("a", "b", "c")
	r.self, r.newest = r.initial.Replicas[0], r.initial
	hasProof := func() bool {
		return r.isConfirmedByQuorum(func(protocol.Replica, *protocol.ReplicaReport) bool { return true })
	}
	require.False(t, hasProof())
	r.reports["b"] = &protocol.ReplicaReport{Replica: 2, IsDamaged: true}
	require.False(t, hasProof())
	r.reports["b"].IsDamaged = false
	require.True(t, hasProof())
	require.False(t, r.intersectsEveryQuorum())
	require.Equal(t, "no answer from [c]", r.explainWait())

	r.observeConfiguration(r.newest.addLearner("d", 1))
	require.True(t, hasProof())
	r.observeConfiguration(r.newest.addLearner("e", 1))
	require.False(t, hasProof())
}

func TestElectionTimerBacksOffUntilALeaderIsKnown(t *testing.T) {
	var timer electionTimer
	random := rand.New(rand.NewPCG(1, 1))
	for term := range uint64(10) {
		timer.observeLeader(firstTick, term+1, 0, random)
	}
	const maxInterval = resendInterval << maxCampaignBackoff
	require.False(t, timer.isExpired(firstTick+maxInterval-1))
	require.True(t, timer.isExpired(firstTick+2*maxInterval))

	timer.observeLeader(firstTick, 10, 1, random)
	require.False(t, timer.isExpired(firstTick+peerTimeout-1))
	require.True(t, timer.isExpired(firstTick+peerTimeout))
	timer.observeLeader(firstTick+peerTimeout, 10, 0, random)
	require.True(t, timer.isFirstAttempt(firstTick+peerTimeout, 11))
}

func TestRepeatedCampaignForATermIsNotAFirstAttempt(t *testing.T) {
	timer := electionTimer{termCount: 1}
	timer.recordCampaign(firstTick, 2)
	require.True(t, timer.isFirstAttempt(firstTick, 2))
	timer.recordCampaign(firstTick+resendInterval, 2)
	require.False(t, timer.isFirstAttempt(firstTick+resendInterval, 2))
}

func TestReadBarrierWaitsForARoundThatBeganAfterIt(t *testing.T) {
	reads := readBatcher{queued: []func(error){func(error) {}}}
	reads.startRound()
	firstContext := reads.encodeContext()
	reads.queued = append(reads.queued, func(error) {})
	require.False(t, reads.scheduleRound())
	reads.confirmRound(firstContext, 5)
	require.Nil(t, reads.takeCompleted(4))
	require.NotNil(t, reads.takeCompleted(5))
	require.Nil(t, reads.takeCompleted(5))

	require.True(t, reads.scheduleRound())
	reads.startRound()
	reads.confirmRound(firstContext, 5)
	require.Nil(t, reads.takeCompleted(5))
}

func TestLagOfAFollowerGrowsOnlyWhileItMakesNoProgress(t *testing.T) {
	meter := newLagMeter(0, 0)
	for now := range tick(100) {
		meter.observeProgress(now, 1000*uint64(now), 1000*uint64(now+1))
	}
	require.EqualValues(t, 1, meter.getLag(99))
	meter.observeProgress(150, 99_000, 200_000)
	require.EqualValues(t, 52, meter.getLag(150))
}

func TestSyncTimeIgnoresOutliersAndFollowsAStall(t *testing.T) {
	var monitor diskMonitor
	for index := range 30 {
		monitor.recordSync([]time.Duration{time.Second, time.Millisecond, time.Millisecond}[index%3])
		monitor.recordTick(false)
	}
	require.Equal(t, time.Millisecond, monitor.getSyncTime())
	require.False(t, monitor.recordTick(false), "an idle, fast disk is not written to")
	for range stallTimeout + 1 {
		monitor.recordTick(true)
	}
	require.True(t, monitor.isStalled())
	require.Equal(t, stallTimeout.toDuration(), monitor.getSyncTime())
}

func TestOperationStartsWhenThePreviousOneFinishes(t *testing.T) {
	queue := operationQueue{deferCallback: func(callback func()) { callback() }}
	var finishers []func()
	for range 2 {
		queue.enqueueOperation(func(finish func()) { finishers = append(finishers, finish) })
	}
	require.Len(t, finishers, 1)
	finishers[0]()
	finishers[1]()
	require.True(t, queue.isIdle())
}

func TestRecoveryWithoutOneOfFiveVotersFencesItAfterTheTimeout(t *testing.T) {
	r := newRecoveryState()
	r.newest = newVoters("a", "b", "c", "d", "silent")
	r.self = r.newest.Replicas[0]
	answerQueries := func() {
		for _, member := range r.newest.Replicas[1:4] {
			r.reports[member.Node] = &protocol.ReplicaReport{Replica: member.ID, Query: protocol.ReplicaQuery{FenceTerm: r.fenceTerm}}
		}
	}
	answerQueries()
	require.Equal(t, stepWait, r.chooseStep(peerTimeout-1))
	require.Equal(t, stepFence, r.chooseStep(peerTimeout))
	r.fenceTerm = 3
	require.Equal(t, stepWait, r.chooseStep(peerTimeout))
	answerQueries()
	require.Equal(t, stepStartWithReports, r.chooseStep(peerTimeout))
}

func TestPeerOutsideTheViewIsDialedOnlyWhileItSendsHeartbeats(t *testing.T) {
	var p peer
	p.recordHeartbeat(nil, &protocol.PeerHeartbeat{Session: 1, Address: "store:7000"}, firstTick)
	require.True(t, p.needsDial(firstTick+peerTimeout-1))
	require.False(t, p.needsDial(firstTick+peerTimeout))
	p.demand.neededAt = firstTick
	require.False(t, p.needsDial(firstTick+peerTimeout))
	p.isInView = true
	require.True(t, p.needsDial(firstTick+peerTimeout))
}
