package replication

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var modelRestartCount = flag.Uint("model-restarts", 2, "most restarts in one execution of the restart model")

// modelVariant selects the production rules under some assumption, or a change to them that is unsafe.
type modelVariant uint8

const (
	withProductionRules modelVariant = iota
	// withCurrentRecords assumes that the controllers have synced every commit. No loss is then excused.
	withCurrentRecords
	// withGrowthRecord has the rules below format 6.
	withGrowthRecord
	// withShutdownNotices lets a store that stops cleanly leave the end of its log with its
	// peers. Each confirms a disk that reaches it to the first later process that it meets.
	withShutdownNotices
	withoutLogMark
	withoutTokenReplacement
	withUnverifiedPeers
	// withRetainedTokens lets a replica that starts without proof keep its tokens.
	withRetainedTokens
	withoutGrowthBarrier
	// withoutWaitForControllers is like withCurrentRecords, but a quorum without proof need not ask for them.
	withoutWaitForControllers
	// withConfirmationWithoutControllers lets an operator's confirmation also replace the controllers' answers.
	withConfirmationWithoutControllers
)

func (v modelVariant) hasCurrentRecords() bool {
	return v == withCurrentRecords || v == withoutWaitForControllers
}

func TestNoExecutionOfTheRestartModelForgetsAnAcknowledgment(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]modelHistory{
		"replacement": replacementHistory, "growth": growthHistory, "stepwise growth": stepwiseGrowthHistory, "removal": removalHistory,
		"departure": departureHistory,
	} {
		variants := map[string]modelVariant{"old records": withProductionRules, "current records": withCurrentRecords}
		if history == growthHistory || history == stepwiseGrowthHistory || history == departureHistory {
			variants["format 5"] = withGrowthRecord
		}
		for variantName, variant := range variants {
			t.Run(name+", "+variantName, func(t *testing.T) {
				t.Parallel()
				restartCount := uint8(*modelRestartCount)
				if history == departureHistory { // With two restarts, it has 1.9 million states.
					restartCount--
				}
				counterexample, stateCount := searchModel(newModelStateWithHistory(history, variant, restartCount))
				t.Logf("searched %d states", stateCount)
				require.Empty(t, counterexample, counterexample)
			})
		}
	}
}

func TestSearchFindsTheOldSoleVoterWithoutTheGrowthBarrier(t *testing.T) {
	for _, history := range []modelHistory{growthHistory, stepwiseGrowthHistory, departureHistory} {
		counterexample, stateCount := searchModel(newModelStateWithHistory(history, withoutGrowthBarrier, 1))
		t.Logf("found after %d states:\n%s", stateCount, counterexample)
		require.NotEmpty(t, counterexample)
	}
}

func TestSearchFindsTheFaultOfEachUnsafeVariant(t *testing.T) {
	for name, test := range map[string]struct {
		variant      modelVariant
		restartCount uint8
	}{
		"shutdown notices":                 {withShutdownNotices, 2},
		"no wait for controllers":          {withoutWaitForControllers, 2},
		"confirmation without controllers": {withConfirmationWithoutControllers, 2},
		"no log mark":                      {withoutLogMark, 1},
		"no token replacement":             {withoutTokenReplacement, 2},
		"unverified peers":                 {withUnverifiedPeers, 3},
		"retained tokens":                  {withRetainedTokens, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if uint(test.restartCount) > *modelRestartCount {
				t.Skipf("needs -model-restarts %d", test.restartCount)
			}
			counterexample, stateCount := searchModel(newModelState(test.variant, test.restartCount))
			t.Logf("found after %d states:\n%s", stateCount, counterexample)
			require.NotEmpty(t, counterexample)
		})
	}
}

// searchModel visits every reachable state in breadth-first order. It returns a shortest execution that violates an invariant, if there is one.
func searchModel(initial modelState) (counterexample string, stateCount int) {
	states := []modelState{initial}
	predecessorIndexes := map[modelState]int32{states[0]: 0}
	for index := int32(0); int(index) < len(states); index++ {
		if violation := states[index].findViolation(); violation != "" {
			lines := []string{violation}
			for ; index != 0; index = predecessorIndexes[states[index]] {
				lines = append(lines, states[index].formatState())
			}
			slices.Reverse(lines)
			return strings.Join(lines, "\n"), len(states)
		}
		states[index].visitSuccessors(func(next modelState) {
			next = next.normalizeState()
			if _, isKnown := predecessorIndexes[next]; !isKnown {
				predecessorIndexes[next] = index
				states = append(states, next)
			}
		})
	}
	return "", len(states)
}

func (m modelState) findViolation() string {
	for index, candidate := range m.stores {
		if candidate.isRunning() && max(candidate.lastIndex, candidate.minLastIndex) < candidate.acknowledgedIndex {
			return fmt.Sprintf("%s can vote for a log without index %d, which it has acknowledged", modelStoreIDs[index], candidate.acknowledgedIndex)
		}
		voters := m.selectStores(func(voter modelStore) bool { return voter.isRunning() && voter.mayVoteFor(candidate) })
		if candidate.isVerified() && candidate.lastIndex < m.lastIndex && m.getConfiguration(candidate.commitIndex).hasQuorum(voters.hasReplica) {
			return fmt.Sprintf("%s can be elected without the committed index %d", modelStoreIDs[index], m.lastIndex)
		}
	}
	return ""
}

func (m modelState) formatState() string {
	text := fmt.Sprintf("committed=%d restarts=%d", m.lastIndex, m.restartCount)
	for index, s := range m.stores {
		text += fmt.Sprintf(" | %s last=%d commit=%d tokens=%04b running=%-5v", modelStoreIDs[index], s.lastIndex, s.commitIndex, s.tokens, s.isRunning())
	}
	return text
}

func (m modelState) visitSuccessors(visit func(modelState)) {
	canRestart := m.restartCount < m.maxRestartCount
	if !canRestart && m.selectStores(func(s modelStore) bool { return s.isRecovering && s.hasOldDisk() }) == 0 {
		return // no replica can forget anything more, so the rest is ordinary Raft
	}
	m.visitCommits(visit)
	for index, s := range m.stores {
		if s.isRecovering {
			m.visitRecoveries(index, visit)
		} else {
			m.visitReplication(index, visit)
		}
		for peerIndex := range m.stores {
			if s.otherTokens.hasStore(peerIndex) {
				visit(m.contactPeers(index, 1<<peerIndex))
			}
		}
		if isMirrorImage := m.isSymmetric && index == 1; canRestart && s.hasReplica && !isMirrorImage {
			m.visitRestarts(index, visit)
		}
	}
}

func (m modelState) visitCommits(visit func(modelState)) {
	current := m.selectStores(func(s modelStore) bool { return s.isRunning() && s.lastIndex == m.lastIndex })
	for quorum := range allModelStores + 1 {
		if m.lastIndex < m.getEntryCount() && quorum&^current == 0 && m.getConfiguration(m.lastIndex).hasQuorum(quorum.hasReplica) {
			visit(m.commitEntry(quorum))
		}
	}
}

// visitReplication lets a store receive its first snapshot, or else the commit index or the next entry.
func (m modelState) visitReplication(index int, visit func(modelState)) {
	s := m.stores[index]
	if !s.hasReplica {
		if m.hasAdded(index, m.lastIndex) {
			visit(m.receiveEntries(index, m.lastIndex, m.lastIndex))
		}
		return
	}
	if s.commitIndex < s.lastIndex {
		visit(m.receiveEntries(index, s.lastIndex, s.lastIndex))
	}
	if s.lastIndex < m.lastIndex {
		visit(m.receiveEntries(index, s.lastIndex+1, s.lastIndex))
	}
}

// hasAdded reports whether the history up to commitIndex has added the replica of a store.
func (m modelState) hasAdded(index int, commitIndex uint8) bool {
	id := m.getReplicaID(index)
	return id != 0 && id <= m.getConfiguration(commitIndex).Version
}

func (m modelState) visitRestarts(index int, visit func(modelState)) {
	for lastIndex := range m.stores[index].acknowledgedIndex + 1 {
		for commitIndex := max(lastIndex, 1) - 1; commitIndex <= lastIndex; commitIndex++ {
			if m.hasAdded(index, commitIndex) {
				visit(m.restartStore(index, false, lastIndex, commitIndex))
				visit(m.restartStore(index, true, lastIndex, commitIndex))
			}
		}
	}
}

// visitRecoveries omits the losses that docs/guarantees.md admits if the records are old: a replica without proof is misled by
// the answer of a second old disk, or the only voter that has ever committed an entry is old, and neither a record nor a peer that
// answers knows of a later commit. A proof must be right with any number of old disks, and so must an operator's confirmation.
func (m modelState) visitRecoveries(index int, visit func(modelState)) {
	oldDisks := m.selectStores(modelStore.hasOldDisk)
	for peers := range allModelStores + 1 {
		if peers.hasStore(index) {
			continue
		}
		if !m.stores[index].hasOldDisk() {
			if next, step := m.recoverReplica(index, peers, false, true); step != stepWait {
				visit(next)
			}
		}
		next, step := m.recoverReplica(index, peers, true, false)
		if step == stepStartWithProof {
			visit(next)
			next, step = m.recoverReplica(index, peers, false, false)
		}
		s := next.stores[index]
		isOnlyVoter := index == 0 && m.hasSoleVoterAt(max(m.lastIndex, 1)-1)
		informedPeers := peers & m.selectStores(func(peer modelStore) bool { return peer.commitIndex > s.lastIndex })
		lacksEvidence := informedPeers == 0 && m.recordedIndex <= s.lastIndex
		isMisled := (peers&oldDisks != 0 || isOnlyVoter && lacksEvidence) && s.minLastIndex < s.acknowledgedIndex
		if step == stepStartWithReports && (!isMisled || m.variant.hasCurrentRecords()) {
			visit(next)
		}
	}
}
