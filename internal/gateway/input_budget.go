package gateway

import (
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// inputBudget counts the memory of a stream's input, against the room's limits and those of the loop.
type inputBudget struct {
	events budget.Budget
	frames budget.Budget // the part of events that sockets have sent; its limit is this gateway's share
	// backlogBytes is the part of frames that is not yet events.
	backlogBytes int
	// requests is apart from events, so that neither HTTP clients nor sockets can use up the others' limit.
	requests budget.Budget
	// A partial message counts in reassembly, or if it is large, in largeMessages until it has committed.
	reassembly, largeMessages budget.Budget
}

// setLimits takes the budgets of the loop. b must not be copied afterwards.
func (b *inputBudget) setLimits(config *Config, input, reassembly, largeMessages *budget.Budget) {
	b.events = budget.Budget{Limit: config.RoomInputLimit, Parent: input}
	b.frames = budget.Budget{Limit: config.RoomInputLimit, Parent: &b.events}
	b.requests = budget.Budget{Limit: config.RoomInputLimit, Parent: input}
	b.reassembly = budget.Budget{Limit: config.RoomReassemblyLimit, Parent: reassembly}
	b.largeMessages = budget.Budget{Limit: config.RoomReassemblyLimit, Parent: largeMessages}
}

// setStreamCount divides the limit on frames among the room's gateways.
func (b *inputBudget) setStreamCount(streamCount int) {
	b.frames.Limit = max(1, b.events.Limit/max(1, streamCount))
}

// addEvent counts event, or with sign -1, stops counting it.
func (b *inputBudget) addEvent(event *protocol.Event, sign, maxFrameSize int) {
	switch event.Kind {
	case protocol.EventFrame:
		b.frames.AddBytes(sign * event.Size())
	case protocol.EventRequest:
		b.requests.AddBytes(sign * event.Size())
	default:
		b.events.AddBytes(sign * event.Size())
	}
	if payloadSize := event.GetPayloadSize(); payloadSize > maxFrameSize {
		b.largeMessages.AddBytes(sign * payloadSize)
	}
}

// getReadSize returns a socket's share of the room's input limit, within what is free.
func (b *inputBudget) getReadSize(maxSize, socketCount int) int {
	share := b.frames.Limit / max(1, socketCount)
	return max(minReadSize, min(maxSize, share, b.events.Parent.GetFreeBytes(), b.reassembly.GetFreeBytes()))
}

// getUnreservedBytes omits the last eighth of the room's limit, which is reserved for reads of minReadSize by sockets without a backlog.
// Backlogs of small frames take long to run. If they filled the limit, every other socket would wait for them.
func (b *inputBudget) getUnreservedBytes() int {
	return b.events.Limit - b.events.Limit/8 - b.events.Used
}

// hasBackpressure reports whether further input waits because of its own room: over
// half of the room's limit is in use, or its sockets contend while the loop has memory.
func (b *inputBudget) hasBackpressure(isContended bool) bool {
	return b.frames.Used > b.frames.Limit/2 || isContended && b.events.Parent.GetFreeBytes() > 0
}

func (b *inputBudget) hasBytesBeyondShare() bool {
	return b.frames.Limit < b.events.Limit && b.events.GetFreeBytes() > 0
}
