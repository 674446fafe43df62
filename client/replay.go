package client

import (
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// readReplay follows a welcome with Replayed. If it fails, the socket's cursor still names the previous connection.
func (c *connection) readReplay() ([]subprotocol.ReplayedFrame, error) {
	for {
		message, _, err := c.readMessage(new(livenessMonitor))
		if err != nil {
			return nil, err
		}
		if message.Kind != subprotocol.KindData {
			continue
		}
		frames, err := subprotocol.DecodeReplay(message.Payload)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errProtocol, err)
		}
		return frames, nil
	}
}

// handleReplay is the counterpart of handleWelcome for a socket that continues. As on one connection,
// the application gets the replies to a message before that message's acknowledgment.
func (c *connection) handleReplay() error {
	s := c.socket
	err := s.updateBuffer(func() error {
		s.transport = c.transport // A callback may call Close.
		return nil
	})
	if err != nil {
		return err
	}
	s.epoch.Store(c.welcome.Epoch)
	if s.options.OnReplay != nil {
		s.options.OnReplay(s)
	}
	for _, frame := range c.replayedFrames {
		s.deliverMessage(Message{Data: frame.Payload, Binary: frame.IsBinary})
	}
	c.replayedFrames = nil
	return s.updateBuffer(c.takeOverBuffer)
}
