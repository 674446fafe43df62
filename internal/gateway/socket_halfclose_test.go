package gateway

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestHalfClosedClientGetsTheEchoAfterItsMessagesCommit(t *testing.T) {
	for _, frameCount := range []int{0, 1, 1000} {
		t.Run(strconv.Itoa(frameCount), func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			c.host.isHolding = true
			alice.Conn().Write(encodeFrames(20, frameCount))
			alice.Close(protocol.CloseNormal, "done")
			alice.Conn().(interface{ CloseWrite() }).CloseWrite()
			c.RunFor(settleTime)
			require.Equal(t, frameCount == 0, alice.isClosed())

			c.host.isHolding = false
			a.commitEvents()
			c.expectClose(alice, protocol.CloseNormal, "done")
		})
	}
}
