package continuity

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// FillHeartbeat sets the lineage and the token of a heartbeat for receiver.
func (t *Tracker) FillHeartbeat(receiver protocol.NodeID, heartbeat *protocol.PeerHeartbeat) {
	heartbeat.Lineage = t.GetLineage()
	heartbeat.LineageToken = t.getPeer(receiver).issuedToken
}

// OnHeartbeat takes the token that sender has issued.
func (t *Tracker) OnHeartbeat(sender protocol.NodeID, heartbeat *protocol.PeerHeartbeat) {
	t.observeLineage(sender, heartbeat.Lineage).receivedToken = heldToken{sender, heartbeat.Session, heartbeat.LineageToken}
}

// FillReport adds this store's token to the answer for a query of receiver. It first
// invalidates the evidence of any other copy of the receiver's disk.
func (t *Tracker) FillReport(receiver protocol.NodeID, report *protocol.ReplicaReport) {
	report.Session = t.record.sessions[len(t.record.sessions)-1]
	report.LineageToken = t.observeLineage(receiver, report.Query.Lineage).issuedToken
}

// DiscardReplacedTokens discards the tokens from every process of issuer except the one with session.
// A process that has been replaced could otherwise confirm this disk, without knowing of its successor's acknowledgments.
func (t *Tracker) DiscardReplacedTokens(issuer protocol.NodeID, session uint64) {
	isReplaced := func(held heldToken) bool { return held.issuer == issuer && held.session != session }
	if p := t.getPeer(issuer); isReplaced(p.receivedToken) {
		p.receivedToken = heldToken{}
	}
	var hasChanged bool
	for _, evidence := range t.record.evidence {
		if index := slices.IndexFunc(evidence.tokens, isReplaced); index >= 0 {
			evidence.tokens[index], hasChanged = heldToken{}, true
		}
	}
	if hasChanged {
		t.record.saveToMemory()
	}
}

// observeLineage may be called with a delayed message of an earlier process. That only invalidates evidence.
func (t *Tracker) observeLineage(id protocol.NodeID, lineage uint64) *peer {
	p := t.getPeer(id)
	if p.issuedToken == 0 || lineage != p.lineage && !safeguard.IsRemoved(safeguard.LineageCheck) {
		p.lineage = lineage
		p.issuedToken = t.drawToken()
	}
	return p
}
