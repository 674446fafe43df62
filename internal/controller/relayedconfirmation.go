package controller

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxRelayedRoomDigests bounds the moved rooms in one acknowledgment. Each takes up to 3 bytes.
const maxRelayedRoomDigests = 8 * protocol.MaxMovedRooms

// listRelayedConfirmations returns the recent claims of those hosts that the view lists. That view was the newest viewAge before now.
func (c *clusterState) listRelayedConfirmations(hosts []protocol.Incarnation, viewAge time.Duration, now env.Instant) (confirmations []protocol.RelayedConfirmation) {
	digestCount := 0
	for _, host := range hosts {
		p := c.peers.byIncarnation[host]
		if p == nil || p.listing == nil || p.heartbeat.Ownership == nil {
			continue
		}
		claim := p.heartbeat.Ownership
		age := max(viewAge, now.Sub(env.Instant(claim.Time)))
		if age >= protocol.MaxRelayedConfirmationAge || digestCount+len(claim.MovedRooms) > maxRelayedRoomDigests {
			continue
		}
		digestCount += len(claim.MovedRooms)
		confirmations = append(confirmations, protocol.RelayedConfirmation{
			Host: host, AgeMilliseconds: uint32(age.Milliseconds()) + 1, MovedRooms: claim.MovedRooms,
		})
	}
	return confirmations
}
