package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ledger checks that everything said about one room fits a single history:
//
//   - An epoch has one owner.
//   - A commit number has one epoch and one content, and a new epoch starts from
//     every commit that the store has acknowledged for an older one.
//   - An output number has one content, and an output leaves a host only after
//     the store has confirmed it.
//   - These numbers restart only under a higher epoch, in a room that stores nothing and was released a prune interval ago.
type ledger struct {
	sim  *simulation
	room protocol.RoomID

	owners  map[protocol.Epoch]protocol.Incarnation
	commits map[uint64]commitRecord
	// A later owner has only the envelope of a join's snapshot, because the log omits its payload.
	outputs, envelopes map[uint64]uint64
	// payloadEpochs has the first epoch that sent each output whole.
	payloadEpochs        map[uint64]protocol.Epoch
	repeatableAcceptSeqs map[protocol.SocketKey]uint64
	// submittedOutputSeqs has the last output of each commit that was sent to the store.
	submittedOutputSeqs map[commitID]uint64
	// starts has the CommitSeq at which each acquired or transferred epoch began.
	starts []epochStart
	// lastCommitSeq and lastOutputSeq are the highest that the store has confirmed.
	lastCommitSeq, lastOutputSeq uint64

	// submittedCommits has the commit of the highest epoch for each number. No other can be part of the room's history.
	submittedCommits map[uint64]*protocol.Command
	// releaseTimes has the time of the first OpRelease after each commit.
	releaseTimes map[uint64]time.Duration
	// pruned has the epochs up to prunedEpoch, or is nil.
	pruned      *ledger
	prunedEpoch protocol.Epoch

	schemaLedger
}

type commitRecord struct {
	epoch         protocol.Epoch
	digest        uint64
	lastOutputSeq uint64
}

type epochStart commitID

type commitID struct {
	epoch     protocol.Epoch
	commitSeq uint64
}

// observedCommand is a command with what had been confirmed when the store received it.
type observedCommand struct {
	*protocol.Command
	confirmedCommitSeq uint64
	prunedEpoch        protocol.Epoch
}

func newLedger(s *simulation, room protocol.RoomID) *ledger {
	return &ledger{
		sim:       s,
		room:      room,
		owners:    map[protocol.Epoch]protocol.Incarnation{},
		commits:   map[uint64]commitRecord{},
		outputs:   map[uint64]uint64{},
		envelopes: map[uint64]uint64{},

		payloadEpochs:        map[uint64]protocol.Epoch{},
		repeatableAcceptSeqs: map[protocol.SocketKey]uint64{},
		submittedOutputSeqs:  map[commitID]uint64{},
		submittedCommits:     map[uint64]*protocol.Command{},
		releaseTimes:         map[uint64]time.Duration{},
	}
}

// recordOnce stores value under key, and reports whether it agrees with an earlier value.
func recordOnce[K, V comparable](values map[K]V, key K, value V) bool {
	earlier, exists := values[key]
	values[key] = value
	return !exists || earlier == value
}

func computeDigest(value wire.Value) uint64 { return xxhash.Sum64(wire.Append(nil, value)) }

func (l *ledger) observeCommand(command *protocol.Command) observedCommand {
	if command.ReadsOutbox {
		l.sim.spillReadCount++
	}
	if command.Operation == protocol.OpCommit {
		l.submittedOutputSeqs[commitID{command.Epoch, command.CommitSeq}] = command.Batch.Outbox.LastSeq
		if other := l.submittedCommits[command.CommitSeq]; command.Epoch > l.prunedEpoch && (other == nil || other.Epoch < command.Epoch) {
			l.submittedCommits[command.CommitSeq] = command
		}
	}
	if command.Operation == protocol.OpRelease && command.Epoch > l.prunedEpoch {
		l.releaseTimes[command.CommitSeq] = cmp.Or(l.releaseTimes[command.CommitSeq], l.sim.world.Elapsed())
	}
	return observedCommand{command, l.lastCommitSeq, l.prunedEpoch}
}

// isPrunable reports whether the confirmed commits leave no data, and were followed by a release long enough ago.
func (l *ledger) isPrunable() bool {
	releaseTime, isReleased := l.releaseTimes[l.lastCommitSeq]
	if !isReleased || l.sim.world.Elapsed()-releaseTime < l.sim.cluster.shape.getPruneInterval() {
		return false
	}
	var store apptest.Store
	for seq := range l.lastCommitSeq {
		store.ApplyWrites(l.submittedCommits[seq+1].Batch.Writes)
	}
	return !slices.ContainsFunc(store.Keys.Keys(), func(key string) bool { return !app.IsVisitKey([]byte(key)) })
}

// observePruning starts a new history if header is that of a room that was pruned legitimately.
func (l *ledger) observePruning(header *protocol.RoomHeader) {
	prunedEpoch := header.Epoch
	if header.Exists() {
		prunedEpoch--
	}
	if header.CommitSeq == 0 && l.lastCommitSeq > 0 && prunedEpoch >= l.submittedCommits[l.lastCommitSeq].Epoch && l.isPrunable() {
		pruned := *l
		*l = *newLedger(l.sim, l.room)
		l.owners, l.pruned, l.prunedEpoch = pruned.owners, &pruned, prunedEpoch
	}
}

func (l *ledger) findHistory(epoch protocol.Epoch) *ledger {
	for l.pruned != nil && epoch <= l.prunedEpoch {
		l = l.pruned
	}
	return l
}

func (l *ledger) observeSuccess(command observedCommand, result *protocol.Result) {
	header, epoch := result.Header, command.Epoch
	if header != nil {
		l.observePruning(header)
		epoch = header.Epoch
		if !header.Exists() {
			epoch++
		}
	}
	switch l := l.findHistory(epoch); command.Operation {
	case protocol.OpCommit:
		l.observeCommit(command.Command)
	case protocol.OpTransfer: // confirms the commits of its epoch that precede it
		for id, outputSeq := range l.submittedOutputSeqs {
			if id.epoch == command.Epoch && id.commitSeq <= command.CommitSeq {
				l.lastOutputSeq = max(l.lastOutputSeq, outputSeq)
			}
		}
		l.observeOwner(command.Epoch+1, command.Owner)
		l.observeStart(epochStart{command.Epoch + 1, command.CommitSeq})
	case protocol.OpAcquire, protocol.OpInspect:
		if header.CommitSeq < command.confirmedCommitSeq && l.prunedEpoch == command.prunedEpoch || l.prunedEpoch < command.prunedEpoch {
			l.sim.recordViolation("%s: the store returned commit %d after it had acknowledged %d", l.room, header.CommitSeq, command.confirmedCommitSeq)
		}
		if header.Owner != 0 {
			l.observeOwner(header.Epoch, header.Owner)
		}
		l.observeStart(epochStart{header.Epoch, header.CommitSeq})
		l.lastOutputSeq = max(l.lastOutputSeq, header.OutputSeq)
	}
}

func (l *ledger) observeOwner(epoch protocol.Epoch, owner protocol.Incarnation) {
	if !recordOnce(l.owners, epoch, owner) {
		l.sim.recordViolation("%s: epoch %d has two owners", l.room, epoch)
	}
}

func (l *ledger) observeCommit(command *protocol.Command) {
	if !recordOnce(l.commits, command.CommitSeq, commitRecord{command.Epoch, computeDigest(&command.Batch), command.Batch.Outbox.LastSeq}) {
		l.sim.recordViolation("%s: two different commits were acknowledged as number %d", l.room, command.CommitSeq)
	}
	for _, start := range l.starts {
		l.checkFencing(start, command.Epoch, command.CommitSeq)
	}
	l.lastCommitSeq = max(l.lastCommitSeq, command.CommitSeq)
	l.lastOutputSeq = max(l.lastOutputSeq, command.Batch.Outbox.LastSeq)
}

func (l *ledger) observeStart(start epochStart) {
	l.starts = append(l.starts, start)
	if next, exists := l.commits[start.commitSeq+1]; exists {
		l.checkFencing(start, next.epoch, start.commitSeq+1)
	}
	l.lastCommitSeq = max(l.lastCommitSeq, start.commitSeq)
}

func (l *ledger) checkFencing(start epochStart, epoch protocol.Epoch, commitSeq uint64) {
	if epoch < start.epoch && commitSeq > start.commitSeq {
		l.sim.recordViolation("%s: commit %d of epoch %d was acknowledged, but epoch %d was current at commit %d",
			l.room, commitSeq, epoch, start.epoch, start.commitSeq)
	}
}

func (l *ledger) observeOutputs(message *protocol.Outputs, sender protocol.Incarnation) {
	l = l.findHistory(message.Epoch)
	l.observeOwner(message.Epoch, sender)
	for index, output := range message.Outputs {
		if output.Seq > l.lastOutputSeq {
			l.sim.recordViolation("%s: output %d was sent, but the store has confirmed only %d", l.room, output.Seq, l.lastOutputSeq)
		}
		envelope, isPayloadOmitted := output, output.Blob != nil && output.Blob.Host == 0
		envelope.Payload, envelope.Blob = nil, nil
		if !recordOnce(l.envelopes, output.Seq, computeDigest(&envelope)) ||
			!isPayloadOmitted && !recordOnce(l.outputs, output.Seq, computeDigest(&output)) {
			l.sim.recordViolation("%s: two different outputs were sent as number %d", l.room, output.Seq)
		}
		if output.IsRepeatable() {
			l.repeatableAcceptSeqs[output.Socket] = output.Seq
		}
		isReplay := index > 0 && message.Outputs[index-1].Kind == protocol.OutputRebind && message.Outputs[index-1].Socket == output.Socket
		if !isPayloadOmitted {
			l.payloadEpochs[output.Seq] = cmp.Or(l.payloadEpochs[output.Seq], message.Epoch)
		} else if message.Epoch <= l.payloadEpochs[output.Seq] || !l.isSnapshot(&output) && !isReplay && !closesSession(message, output.Socket) {
			l.sim.recordViolation("%s: epoch %d sent output %d without its payload", l.room, message.Epoch, output.Seq)
		}
	}
}

// closesSession reports whether the room has closed socket, so that it cannot run a query of its session again.
func closesSession(message *protocol.Outputs, socket protocol.SocketKey) bool {
	return slices.ContainsFunc(message.Outputs, func(output protocol.Output) bool {
		return output.Kind == protocol.OutputClose && output.Socket == socket && output.FrameCount > 0
	})
}

// isSnapshot reports whether output is a frame in the commit of its socket's repeatable accept.
func (l *ledger) isSnapshot(output *protocol.Output) bool {
	acceptSeq, isRepeatable := l.repeatableAcceptSeqs[output.Socket]
	for _, commit := range l.commits {
		if acceptSeq <= commit.lastOutputSeq && commit.lastOutputSeq < output.Seq {
			return false
		}
	}
	return isRepeatable && output.Kind == protocol.OutputSend
}
