package gateway

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// A transfer's attempt can fail at no cost until the room rebinds the socket. After that, a client that has given up
// on the attempt loses its socket. The invariant is that a gateway forwards an attempt only if its client can still complete it.
//
// Suppose that the route from a client to this gateway has a queue of 2.5 s. The request arrives within the client's
// subprotocol.TransferUpgradeTimeout, but the response would not. The gateway refuses, so the client stays, and tries another.

// maxTransferUpgradeTime leaves a third of the client's timeout for a queue that grows. It also
// limits the round trip to half of subprotocol.SwitchTimeout, by which the welcome may follow the old connection's end.
const maxTransferUpgradeTime = subprotocol.TransferUpgradeTimeout * 2 / 3

var refuseLateTransfer = closure{protocol.CloseTryAgainLater, "late_transfer", "transfer refused: the upgrade would take too long"}

// isTransferLate reports whether c is a transfer whose client would get the response too late, if it were written now.
// The client has waited for two round trips by then: that of TCP's handshake, which the kernel has measured, and that of the upgrade.
func (c *httpConn) isTransferLate() bool {
	if !c.forwarded.IsTransfer() {
		return false
	}
	upgradeTime := 2 * env.GetTCPStatus(c.conn).MinRoundTrip
	if c.queuedAt != 0 {
		upgradeTime += c.worker.loop.Now().Sub(c.queuedAt)
	}
	return upgradeTime > maxTransferUpgradeTime
}
