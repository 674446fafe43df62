package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestInputBudgetIsSharedAmongGatewaysAndSockets(t *testing.T) {
	const limit, socketCount = 64 * minReadSize, 4
	for name, test := range map[string]struct {
		kind                                        protocol.EventKind
		payloadBytes, streamCount, expectedReadSize int
		isContended, hasBackpressure                bool
	}{
		"one gateway":            {protocol.EventFrame, limit / 3, 1, limit / 4, false, false},
		"two gateways":           {protocol.EventFrame, limit / 3, 2, limit / 8, false, true},
		"opens have no share":    {protocol.EventOpen, limit / 3, 2, limit / 8, false, false},
		"contention in the room": {protocol.EventOpen, limit, 1, limit / 4, true, true},
		"the loop has no memory": {protocol.EventOpen, 2 * limit, 1, minReadSize, true, false},
	} {
		var input inputBudget
		input.setLimits(&Config{RoomInputLimit: limit, RoomReassemblyLimit: limit}, &budget.Budget{Limit: 2 * limit}, nil, nil)
		input.setStreamCount(test.streamCount)
		event := &protocol.Event{Kind: test.kind, Payload: make([]byte, test.payloadBytes)}
		input.addEvent(event, +1, limit)
		assert.Equal(t, test.expectedReadSize, input.getReadSize(limit, socketCount), name)
		assert.Equal(t, test.hasBackpressure, input.hasBackpressure(test.isContended), name)
		input.addEvent(event, -1, limit)
		assert.Zero(t, input.events.Parent.Used, name)
		assert.Zero(t, input.largeMessages.Used, name)
	}
}
