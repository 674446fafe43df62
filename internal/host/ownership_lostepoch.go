package host

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A [protocol.ShardFence] normally takes a room past every epoch that a forced recovery has lost. It cannot pass a lost
// restore if the clock is behind, or one from another cluster below [protocol.Format6]. A gateway that has seen such an epoch refuses
// every owner with a lower one, because its clients must see no epoch decrease. The host that acquires the room repairs that.
//
// The invariant is that only committed epochs reach a gateway. An acquisition therefore takes a higher epoch than any
// attach named before its submission, unless the store has lost state. A later attach proves nothing, because the
// room may have changed its owner again. It fences the room as usual, and its retry precedes the next acquisition.
//
// For example, a recovery returns a restored room from epoch 1,000,005 to 5. A host acquires epoch 6 for an attach
// with 1,000,005. It revokes the stored streams, releases the room under 1,000,006, and acquires 1,000,007.

// earliestAlarmTime is due on every clock.
const earliestAlarmTime = 1

// getHighestAttachEpoch returns the highest epoch that a waiting attach has named, or zero.
func (r *room) getHighestAttachEpoch() (epoch protocol.Epoch) {
	for _, waiting := range r.waitingAttaches {
		epoch = max(epoch, waiting.attach.Epoch)
	}
	return epoch
}

// skipLostEpochs takes the room, which the host has acquired with header and does not serve, past lostEpoch.
//
// Any stored stream may have seen lost state, so all of them end, as after a restore. That commits first, because
// the raised epoch removes the evidence. The room then has no owner whose removal would activate it. The commit therefore also
// makes its alarm due, in case this host crashes. The next owner's turn for that alarm restores the actual time.
func (r *room) skipLostEpochs(header *protocol.RoomHeader, lostEpoch protocol.Epoch) {
	r.host.logger.Warn("a gateway has seen an epoch that the store has lost; closing the room's sockets",
		"room", r.id, "acquired_epoch", header.Epoch, "lost_epoch", lostEpoch)
	rewound := *header
	if r.host.storedFormat >= protocol.Format6 {
		rewound.EditProvenance(func(provenance *protocol.Provenance) { provenance.RewindEpoch = header.Epoch })
	}
	batch := protocol.Batch{Metadata: &rewound.Metadata}
	batch.Metadata.AlarmTime = earliestAlarmTime
	for _, state := range header.Streams {
		if !state.Ended {
			state.TrimmedSeq = protocol.RevokedSeq
			batch.Streams = append(batch.Streams, state)
		}
	}
	r.header, r.phase = *header, phaseLeaving
	r.header.ApplyBatch(&batch)
	r.submitCommand(protocol.Command{Operation: protocol.OpCommit, Batch: batch}, func(result protocol.Result) {
		if result.Status != protocol.StatusOK {
			r.dropFenced()
			return
		}
		nextEpoch := lostEpoch + 1
		if !lostEpoch.IsCounted() { // The lost task IDs have continued from it.
			nextEpoch = lostEpoch + protocol.LostEpochGap
		}
		r.submitCommand(protocol.Command{Operation: protocol.OpRestore, NextEpoch: nextEpoch}, func(protocol.Result) {
			r.restartActivation()
			r.host.activateInBackground(r.id, 0) // The close events need an owner, even if no attach waits any longer.
		})
	})
}

// hasLostHistory reports whether the gateway has received output that the store no longer records.
// Output is sent only after its commit, and only to streams that the header lists.
func (s *stream) hasLostHistory(attach *protocol.Attach) bool {
	return attach.OutputAck > s.room.header.OutputSeq || attach.OutputAck > 0 && !s.progress.IsStored()
}
