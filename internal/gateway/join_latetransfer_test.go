package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTransferThatWaitedTooLongForItsTurnNeverReachesTheRoom(t *testing.T) {
	for wait, isForwarded := range map[time.Duration]bool{time.Second: true, maxTransferUpgradeTime: false} {
		c := startTransferCluster(t, protocol.Format6)
		c.host.isHolding = true
		c.openSockets(testRoom, maxPendingOpens)
		attempt := c.openSession(transferQuery + "99-1")
		c.RunFor(wait)
		assert.False(t, attempt.isOpen)

		a := c.host.getLastAttachment()
		for range maxPendingOpens {
			var accepts []protocol.Output
			for index := a.committedCount; index < len(a.events); index++ {
				if !a.events[index].Request.IsTransfer() {
					accepts = append(accepts, protocol.Output{Kind: protocol.OutputAccept, Socket: a.getSocket(index)})
				}
			}
			if len(accepts) > 0 {
				a.commitEvents(accepts...)
				c.RunFor(settleTime)
			}
		}
		assert.Equal(t, isForwarded, a.events[len(a.events)-1].Request.IsTransfer(), wait)
		assert.Equal(t, isForwarded, attempt.err == nil, wait)
	}
}
