package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/safeguard"

// CheckCommand evaluates the condition that [Operation] documents against h.
// hasEffect is false for a refusal, a read and a retry.
func (h *RoomHeader) CheckCommand(command *Command) (status Status, hasEffect bool) {
	switch command.Operation {
	case OpInspect, OpSweep, OpRaiseTombstone, OpExpireChanges:
		return StatusOK, false
	case OpAcquire:
		return h.checkAcquire(command)
	case OpRestore:
		return h.checkRestore(command)
	case OpPrune:
		return h.checkPrune(command)
	case OpTransfer:
		if h.Epoch == command.Epoch+1 && h.Owner == command.Owner && h.Activation == command.Activation {
			return StatusOK, false
		}
	case OpRelease:
		if h.Epoch == command.Epoch && h.Owner == 0 {
			return StatusOK, false
		}
	case OpCommit, OpLoad:
	}
	if (h.Epoch != command.Epoch || h.Owner == 0) && !safeguard.IsRemoved(safeguard.StoreEpochCheck) {
		return StatusFenced, false
	}
	return h.checkCommitSeq(command)
}

func (h *RoomHeader) checkAcquire(command *Command) (status Status, hasEffect bool) {
	switch {
	case h.Owner == 0:
		return StatusOK, true
	case h.Owner == command.Owner && h.Activation <= command.Activation:
		return StatusOK, h.Activation < command.Activation
	case h.Owner == command.Replace && h.OwnerView < command.View:
		return StatusOK, true
	default:
		return StatusOwned, false
	}
}

func (h *RoomHeader) checkRestore(command *Command) (status Status, hasEffect bool) {
	switch {
	case h.Epoch == command.NextEpoch && h.Owner == command.Owner:
		return StatusOK, false
	case h.Epoch == command.Epoch && h.Epoch < command.NextEpoch:
		return StatusOK, true
	default:
		return StatusFenced, false
	}
}

func (h *RoomHeader) checkPrune(command *Command) (status Status, hasEffect bool) {
	if _, err := h.Metadata.DecodeHostState(); err != nil || !h.Exists() || h.Epoch != command.Epoch || !h.IsIdle() {
		return StatusFenced, false
	}
	return StatusOK, true
}

func (h *RoomHeader) checkCommitSeq(command *Command) (status Status, hasEffect bool) {
	expectedSeq := h.CommitSeq
	if command.Operation == OpCommit {
		expectedSeq++
	}
	switch {
	case command.CommitSeq > expectedSeq:
		return StatusGap, false
	case command.CommitSeq == expectedSeq:
		return StatusOK, command.Operation != OpLoad
	case command.Operation == OpTransfer || command.Operation == OpRelease:
		// The owner has committed since, so it has abandoned this command.
		return StatusFenced, false
	default:
		return StatusOK, false
	}
}

// ApplyCommand changes h by a command for which [RoomHeader.CheckCommand] reported an effect.
func (h *RoomHeader) ApplyCommand(command *Command) {
	switch command.Operation {
	case OpCommit:
		h.ApplyBatch(&command.Batch)
	case OpAcquire, OpTransfer:
		h.Epoch = max(h.Epoch+1, command.NextEpoch)
		h.Owner, h.OwnerView, h.Activation = command.Owner, command.View, command.Activation
	case OpRestore:
		h.raiseEpoch(command.NextEpoch)
		h.Owner, h.OwnerView, h.Activation = command.Owner, restoreView, 0
		if command.Owner == FencedOwner {
			h.OwnerView = 0
		}
	case OpRelease:
		h.Owner = 0
		if h.OwnerView == restoreView {
			h.OwnerView = 0
		}
	case OpPrune:
		*h = RoomHeader{}
	case OpLoad, OpInspect, OpSweep, OpRaiseTombstone, OpExpireChanges:
	}
}
