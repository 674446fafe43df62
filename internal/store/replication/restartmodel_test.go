package replication

import (
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// The model has one shard and four stores. Its log has the changes of configuration of one
// [modelHistory], and then a write. Each configuration therefore commits one entry.
//
//   - Each step involves any subset of the stores, which covers every partition, every stopped process and every missing link.
//   - A store restarts on either of two machines, with a copy of its disk from any earlier time.
//   - The controllers' records have only the commit that a growth waits for, or with [withCurrentRecords] every commit.
//   - An operator may confirm any disk that is current.
//   - Production code decides whether a restarted replica starts, and for which logs it votes.
//
// The model has no terms, uncommitted entries or damaged replicas, and the answers to one round of
// queries arrive together. It reduces a token to whether it is valid; evidence_test.go checks that reduction.
const modelStoreCount = 4

// modelHistory selects the changes of membership.
type modelHistory uint8

const (
	replacementHistory    modelHistory = iota // d replaces c beside a and b
	growthHistory                             // b and c join the sole voter a together
	stepwiseGrowthHistory                     // b joins a, and then c
	removalHistory                            // d leaves a, b and c
	departureHistory                          // b and c join the sole voter a, and d replaces a, which then shares no shard
)

var (
	modelStoreIDs       = [modelStoreCount]protocol.NodeID{"a", "b", "c", "d"}
	modelConfigurations = [...][]configuration{
		replacementHistory:    buildModelConfigurations("abc", "abd"),
		growthHistory:         buildModelConfigurations("a", "abc"),
		stepwiseGrowthHistory: buildModelConfigurations("a", "ab", "abc"),
		removalHistory:        buildModelConfigurations("abcd", "abc"),
		departureHistory:      buildModelConfigurations("a", "abc", "bcd"),
	}
)

// buildModelConfigurations returns the configurations that lead through the sets of voters, which have one letter per store.
func buildModelConfigurations(initialVoters string, laterVoters ...string) []configuration {
	var replicas []protocol.Replica
	for index, letter := range initialVoters {
		replicas = append(replicas, protocol.Replica{ID: protocol.ReplicaID(index + 1), Node: protocol.NodeID(letter), IsVoter: true})
	}
	c := newConfiguration(uint64(len(replicas)), replicas)
	configurations := []configuration{c}
	for _, voters := range laterVoters {
		for _, letter := range voters {
			if store := protocol.NodeID(letter); !slices.Contains(c.listNodes(isVoter), store) {
				c = c.addLearner(store, 1)
				configurations = append(configurations, c)
			}
		}
		joint := c.enterJoint(slicesx.Filter(c.Replicas, func(r protocol.Replica) bool { return strings.Contains(voters, string(r.Node)) }))
		c = joint.leaveJoint()
		configurations = append(configurations, joint, c)
	}
	return configurations
}

// storeSet has one bit for each store.
type storeSet uint8

const allModelStores storeSet = 1<<modelStoreCount - 1

func (s storeSet) hasStore(index int) bool            { return s&(1<<index) != 0 }
func (s storeSet) hasReplica(r protocol.Replica) bool { return s.hasStore(int(r.Node[0] - 'a')) }

// modelStore is a store's process, disk and memories. Its log is a prefix of the history.
type modelStore struct {
	hasReplica, isRecovering bool
	lastIndex, commitIndex   uint8
	// acknowledgedIndex is the highest lastIndex of any copy of the disk. No decision may read it.
	acknowledgedIndex uint8
	// minLastIndex is recoveryState.minLogEnd, and zero once the log has reached that.
	minLastIndex uint8
	// tokens are the peers whose valid tokens are in the memory of the current machine, which marks lastIndex.
	tokens storeSet
	// otherTokens and otherMark are in the memory of the other machine.
	otherTokens storeSet
	otherMark   uint8
	notice      modelNotice
}

// modelNotice exists only with [withShutdownNotices].
type modelNotice struct {
	mark uint8
	// unusedHolders are the holders that have met no later process of the store.
	holders, unusedHolders storeSet
}

func (s modelStore) isRunning() bool  { return s.hasReplica && !s.isRecovering }
func (s modelStore) isVerified() bool { return s.isRunning() && s.mayVoteFor(s) }
func (s modelStore) hasOldDisk() bool { return s.lastIndex < s.acknowledgedIndex }

func (s modelStore) getLogEnd() protocol.EntryID { return protocol.EntryID{Index: uint64(s.lastIndex)} }

func (s modelStore) mayVoteFor(candidate modelStore) bool {
	recovery := recoveryState{minLogEnd: protocol.EntryID{Index: uint64(s.minLastIndex)}}
	return candidate.lastIndex >= s.lastIndex && recovery.mayVoteForLog(candidate.getLogEnd())
}

// modelState is comparable. Its transitions have value receivers, and return the next state.
type modelState struct {
	variant modelVariant
	history modelHistory
	// recordedIndex is the commit in the controllers' records, or with [withGrowthRecord] in that of a. No restart changes it.
	recordedIndex uint8
	stores        [modelStoreCount]modelStore
	// lastIndex is that of the last committed entry.
	lastIndex                     uint8
	restartCount, maxRestartCount uint8
	// isSymmetric says that neither a nor b has restarted, so that their roles are interchangeable.
	isSymmetric bool
}

func newModelState(variant modelVariant, maxRestartCount uint8) modelState {
	return newModelStateWithHistory(replacementHistory, variant, maxRestartCount)
}

func newModelStateWithHistory(history modelHistory, variant modelVariant, maxRestartCount uint8) modelState {
	m := modelState{variant: variant, history: history, maxRestartCount: maxRestartCount}
	m.isSymmetric = !m.hasSoleVoterAt(0)
	for _, replica := range m.getConfiguration(0).Replicas {
		m.stores[replica.ID-1].hasReplica = true
	}
	return m.normalizeState()
}

func (m modelState) getConfiguration(commitIndex uint8) configuration {
	return modelConfigurations[m.history][min(commitIndex, m.getEntryCount()-1)]
}

func (m modelState) getEntryCount() uint8 { return uint8(len(modelConfigurations[m.history])) }

func (m modelState) hasSoleVoterAt(commitIndex uint8) bool {
	return m.getConfiguration(commitIndex).isSoleVoter(1)
}

// getReplicaID returns zero if the history puts no replica on the store.
func (m modelState) getReplicaID(index int) protocol.ReplicaID {
	for _, c := range modelConfigurations[m.history] {
		for _, replica := range c.Replicas {
			if storeSet(1 << index).hasReplica(replica) {
				return replica.ID
			}
		}
	}
	return 0
}

func (m modelState) selectStores(matches func(modelStore) bool) (selected storeSet) {
	for index, store := range m.stores {
		if matches(store) {
			selected |= 1 << index
		}
	}
	return selected
}

// normalizeState clears the fields that no longer matter, and lets each verified replica record every token that
// it can get without invalidating another. That hides no execution, because a process need not use its tokens.
func (m modelState) normalizeState() modelState {
	switch {
	case m.variant.hasCurrentRecords():
		m.recordedIndex = m.lastIndex
	case m.variant == withGrowthRecord:
		m.recordedIndex = max(m.recordedIndex, min(m.stores[0].commitIndex, m.getEntryCount()-1))
	case m.variant != withoutGrowthBarrier && m.lastIndex > 0 && m.hasSoleVoterAt(m.lastIndex-1) && !m.hasSoleVoterAt(m.lastIndex):
		m.recordedIndex = m.lastIndex - 1
	}
	for index := range m.stores {
		s := &m.stores[index]
		if s.isVerified() {
			s.tokens |= allModelStores &^ s.otherTokens &^ (1 << index)
			s.minLastIndex = 0
		}
		if s.lastIndex == m.getEntryCount() {
			s.commitIndex = m.getEntryCount() // the write changes no configuration
		}
		if m.restartCount == m.maxRestartCount { // no further process reads a memory
			s.otherTokens = 0
			if !s.isRecovering {
				s.tokens, s.notice = 0, modelNotice{}
			}
		}
		if s.notice.unusedHolders == 0 {
			s.notice = modelNotice{}
		}
		if s.otherTokens == 0 {
			s.otherMark = 0
		}
	}
	return m
}

// commitEntry appends the next entry to the history, and to the logs of quorum.
func (m modelState) commitEntry(quorum storeSet) modelState {
	m.lastIndex++
	for index := range m.stores {
		if quorum.hasStore(index) {
			m = m.receiveEntries(index, m.lastIndex, m.lastIndex-1)
		}
	}
	return m
}

func (m modelState) receiveEntries(index int, lastIndex, commitIndex uint8) modelState {
	s := &m.stores[index]
	s.hasReplica = true
	s.lastIndex, s.commitIndex = lastIndex, commitIndex
	s.acknowledgedIndex = max(s.acknowledgedIndex, lastIndex)
	return m
}

// contactPeers shows the lineage of a store's process to peers, in a heartbeat or a query.
func (m modelState) contactPeers(index int, peers storeSet) modelState {
	if m.variant != withoutTokenReplacement {
		m.stores[index].otherTokens &^= peers
	}
	m.stores[index].notice.unusedHolders &^= peers
	return m
}

// restartStore starts the next process of a store on a disk with lastIndex and commitIndex.
func (m modelState) restartStore(index int, changesMachine bool, lastIndex, commitIndex uint8) modelState {
	m.restartCount++
	m.isSymmetric = m.isSymmetric && index != 0
	s := &m.stores[index]
	isCleanRestart := m.restartCount == 1 && !changesMachine && lastIndex == s.lastIndex
	if m.variant == withShutdownNotices && isCleanRestart {
		holders := m.selectStores(modelStore.isRunning) &^ (1 << index)
		s.notice = modelNotice{mark: s.lastIndex, holders: holders, unusedHolders: holders}
	}
	mark := s.lastIndex
	if changesMachine {
		s.tokens, s.otherTokens = s.otherTokens, s.tokens
		mark, s.otherMark = s.otherMark, mark
	}
	if lastIndex != mark && m.variant != withoutLogMark { // a longer log is that of another lineage
		s.tokens = 0
	}
	s.lastIndex, s.commitIndex = lastIndex, commitIndex
	s.isRecovering, s.minLastIndex = true, 0

	for holderIndex := range m.stores {
		holder := &m.stores[holderIndex]
		holder.tokens &^= 1 << index
		holder.otherTokens &^= 1 << index
		holder.notice.unusedHolders &^= 1 << index
	}
	return m
}

// recoverReplica gives a recovering replica the answers of peers, and takes the steps of [group.advanceRecovery].
func (m modelState) recoverReplica(index int, peers storeSet, isWitnessed, isConfirmed bool) (modelState, recoveryStep) {
	s := &m.stores[index]
	r := m.collectReports(index, peers)
	r.isDiskConfirmed = isConfirmed
	r.hasProof = r.evaluateProof(modelEvidence{s.tokens, isWitnessed}) == proofComplete ||
		s.notice.isRepeatedByAllHolders(&r, peers) && r.evaluateProof(modelEvidence{s.notice.listConfirmers(s.lastIndex), isWitnessed}) == proofComplete
	step := r.chooseStep(peerTimeout)
	if step == stepFence {
		r.fenceTerm = 1
		for _, report := range r.reports {
			report.Query.FenceTerm = r.fenceTerm
		}
		step = r.chooseStep(peerTimeout)
	}
	knownCommit := m.getKnownCommit(index, &r)
	_, logEnd, commit := r.summarizeReports(0, s.getLogEnd())
	// The view on a disk names at least the members of the last configuration in its log.
	if logEnd.Index < commit || r.evaluateLoss(bestLog{logEnd, commit}, knownCommit, nil) != lossNotEvident ||
		!isConfirmed && r.isUnconfirmedSoleVoter(m.getConfiguration(s.lastIndex).listNodes(func(protocol.Replica) bool { return true })) {
		step = stepWait
	}
	if step == stepStartWithReports {
		s.minLastIndex = uint8(logEnd.Index)
		if m.variant != withRetainedTokens {
			s.tokens = 0
		}
	}
	if isConfirmed && r.isColdStart() && m.variant != withConfirmationWithoutControllers {
		s.otherTokens = 0 // A majority of the controllers has replaced its tokens, and a proof needs those of a majority.
	}
	s.isRecovering = step == stepWait
	return m.contactPeers(index, peers), step
}

// getKnownCommit lets no controller answer unless the replica waits for one.
func (m modelState) getKnownCommit(index int, r *recoveryState) protocol.LogPosition {
	withoutAnswers := coldStartEvidence{records: continuity.RecordSummary{WitnessCount: 3}, areRecordsKept: true}
	isKnown := r.evaluateColdStart(withoutAnswers) == coldStartNeedsMajority && m.variant != withoutWaitForControllers
	if m.variant == withGrowthRecord {
		isKnown = index == 0
	}
	if !isKnown {
		return protocol.LogPosition{}
	}
	return protocol.LogPosition{Index: uint64(m.recordedIndex)}
}

func (m modelState) collectReports(index int, peers storeSet) recoveryState {
	r := newRecoveryState()
	r.self = protocol.Replica{ID: m.getReplicaID(index), Node: modelStoreIDs[index]}
	r.isFromDisk = true
	r.initial = m.getConfiguration(m.stores[index].commitIndex)
	r.observeConfiguration(r.initial)
	for peerIndex, peer := range m.stores {
		if !peers.hasStore(peerIndex) {
			continue
		}
		report := &protocol.ReplicaReport{}
		if peer.hasReplica {
			report.Replica = m.getReplicaID(peerIndex)
			report.Commit.Index = uint64(peer.commitIndex)
			report.LogEnd = peer.getLogEnd()
			report.IsUnverified = !peer.isVerified() && m.variant != withUnverifiedPeers
			r.observeConfiguration(m.getConfiguration(peer.commitIndex))
		}
		r.reports[modelStoreIDs[peerIndex]] = report
	}
	return r
}

func (n modelNotice) isRepeatedByAllHolders(r *recoveryState, peers storeSet) bool {
	matches := func(voter protocol.Replica) bool {
		return !n.holders.hasReplica(voter) || (n.unusedHolders & peers).hasReplica(voter)
	}
	return n.holders != 0 && r.initial.hasAllVoters(matches) && r.newest.hasAllVoters(matches)
}

func (n modelNotice) listConfirmers(lastIndex uint8) storeSet {
	if lastIndex < n.mark {
		return 0
	}
	return n.unusedHolders
}

// modelEvidence implements [restartEvidence].
type modelEvidence struct {
	confirmers  storeSet
	isWitnessed bool
}

func (e modelEvidence) HasCurrentToken(_ protocol.ReplicaID, sender protocol.NodeID, _ *protocol.ReplicaReport) bool {
	return e.confirmers.hasStore(slices.Index(modelStoreIDs[:], sender))
}

func (e modelEvidence) IsWitnessed(protocol.ShardID) bool           { return e.isWitnessed }
func (modelEvidence) GetAttestedGeneration(protocol.ShardID) uint64 { return 0 }
