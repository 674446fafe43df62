package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestEventKeepsItsNumberOnceAnyHostHasSeenIt(t *testing.T) {
	var queue eventQueue
	sender := new(socket)
	for number := range uint64(4) {
		queue.pushEvent(retainedEvent{socket: sender, frameNumber: number + 1}, 0)
	}
	queue.pushEvent(retainedEvent{Event: protocol.Event{Kind: protocol.EventClose}, socket: sender}, 0)
	size := queue.takeNextEvent().Size()
	queue.takeNextEvent()
	assert.Equal(t, 2*size, queue.restartSending())

	var removed []uint64
	queue.removeUnsentFrames(map[protocol.SocketID]bool{sender.id: true}, func(event *retainedEvent) { removed = append(removed, event.frameNumber) })
	assert.Equal(t, []uint64{3, 4}, removed)
	queue.takeNextEvent()
	assert.False(t, queue.hasEventInWindow(size))
	assert.Equal(t, size, queue.removeFirstEvents(2))
	assert.Equal(t, protocol.EventClose, queue.takeNextEvent().Kind)
}
