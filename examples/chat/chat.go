// Command chat is a chat room that stores its messages and shows each new socket
// the latest 50. Start it with "go run ./examples/chat dev".
package main

import (
	"fmt"
	"strconv"

	"github.com/mabrook-studio/roomd"
)

func main() { roomd.Main(chatType) }

var chatType = &roomd.Type{Name: "chat", New: newChat}

type chat struct {
	roomd.BaseHandler
	messageCount int
}

// newChat rebuilds the instance from storage, whenever the room wakes or moves.
func newChat(room roomd.Object) (roomd.Handler, error) {
	for last, err := range room.Storage().List(roomd.Range{Reverse: true, Limit: 1}) {
		if err != nil {
			return nil, err
		}
		messageCount, err := strconv.Atoi(last.Key)
		return &chat{messageCount: messageCount}, err
	}
	return &chat{}, nil
}

func (c *chat) OnOpen(room roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	for entry, err := range room.Storage().List(roomd.Range{Start: formatKey(max(1, c.messageCount-49))}) {
		if err != nil {
			return err
		}
		if err := socket.Send(roomd.Frame{Data: entry.Value}); err != nil {
			return err
		}
	}
	return nil
}

func (c *chat) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if frame.Binary {
		return socket.Close(roomd.ClosePolicyViolation, "messages must be text")
	}
	c.messageCount++
	if err := room.Storage().Put(formatKey(c.messageCount), frame.Data); err != nil {
		return err
	}
	return room.Broadcast(frame)
}

// formatKey pads messageNumber, so that keys sort in numeric order.
func formatKey(messageNumber int) string { return fmt.Sprintf("%012d", messageNumber) }
