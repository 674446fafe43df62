package gateway

import (
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// maxEarlyPrefixSize is how much of a compressed message is searched for an ID or a token.
	maxEarlyPrefixSize = 2 * httpwire.MaxHeadSize
	// earlyPayloadCost is the cost of a compressed byte, relative to an inflated one.
	earlyPayloadCost = 32
)

// earlyDecoder decodes the input of a socket that has not been admitted. Anyone can send that, so it inflates only the
// start of a compressed message, and its total cost is bounded by maxEarlyInputSize. The socket's own decoder validates the whole.
type earlyDecoder struct {
	frames        websocket.Decoder
	inflatedSize  int // of all prefixes
	inflationCost int
}

func newEarlyDecoder(window deflate.Window) *earlyDecoder {
	d := &earlyDecoder{frames: websocket.NewServerDecoder(maxEarlyInputSize)}
	if window != deflate.NoWindow {
		d.frames.AllowCompression()
	}
	return d
}

// Decode is like [websocket.Decoder.Decode], but returns no compressed message.
func (d *earlyDecoder) Decode(data []byte) (message websocket.Message, rest []byte, err *websocket.Error) {
	message, rest, err = d.frames.Decode(data)
	if !message.IsCompressed {
		return message, rest, err
	}
	if d.inflationCost > maxEarlyInputSize {
		return websocket.Message{}, nil, &websocket.Error{Code: protocol.CloseTryAgainLater, Reason: refuseEarlyInput.reason}
	}
	message.Payload, message.Tail = message.Payload[:min(len(message.Payload), maxEarlyPrefixSize)], nil
	// An error is expected where the prefix ends.
	prefix, size, _ := message.Inflate(websocket.InflateLimits{MaxSize: maxEarlyPrefixSize, MaxRetainedSize: maxEarlyPrefixSize})
	d.inflationCost += earlyPayloadCost*len(message.Payload) + size
	d.inflatedSize += len(prefix.Payload)
	return prefix, rest, nil
}
