package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTransferRepeatsNoVolatileMessageThatTheRoomHasHandled(t *testing.T) {
	for name, test := range map[string]struct {
		isUnanswered   bool
		sent, expected []string
	}{
		"handled":                  {false, []string{"vtyping", "vtyping"}, []string{"typing"}},
		"unanswered":               {true, []string{"vtyping"}, []string{"typing"}},
		"replaced in transit":      {false, []string{"vidle", "vtyping"}, []string{"idle", "typing"}},
		"after a numbered message": {false, []string{"medit", "vtyping"}, []string{"edit", "typing"}},
	} {
		t.Run(name, func(t *testing.T) {
			switchMessage, _ := leaveGateway(t, func(c *cluster, leaving *client, _ *attachment) {
				c.host.isHolding = test.isUnanswered
				leaving.sendText("vtyping")
				c.RunFor(settleTime)
			})
			c := startTransferCluster(t, protocol.LatestFormat)
			arrived, a := c.openArrival()
			for _, message := range append([]string{switchMessage}, test.sent...) {
				arrived.sendText(message)
			}
			c.RunFor(settleTime)
			var payloads []string
			for _, event := range a.events[1:] {
				payloads = append(payloads, string(event.Payload))
			}
			assert.Equal(t, test.expected, payloads)
		})
	}
}
