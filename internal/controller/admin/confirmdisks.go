package admin

import "github.com/mabrook-studio/roomd/internal/protocol"

// ConfirmDisks gives running stores an operator's word that none has started from an earlier copy of its disk.
var ConfirmDisks = Method[ConfirmDisksRequest, ConfirmDisksResult]{Name: "confirm-disks", AllowsStandby: true}

// ConfirmDisksRequest is the request of [ConfirmDisks].
type ConfirmDisksRequest struct {
	// Stores is empty for all running stores.
	Stores []protocol.NodeID `json:"stores,omitempty"`
	// IsRecoveryRuledOut is the operator's word that no absent store was the source of a forced recovery.
	IsRecoveryRuledOut bool `json:"no_forced_recovery,omitempty"`
}

// ConfirmDisksResult is the result of [ConfirmDisks].
type ConfirmDisksResult struct {
	// Stores are those of the request that had a waiting replica.
	Stores []protocol.NodeID `json:"stores"`
}
