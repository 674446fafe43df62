package message

import (
	"fmt"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// A provider can repeat the states of all clients of its document in one message.
const (
	maxAwarenessEntries = 1 << 15
	maxAwarenessSize    = 8 << 20
)

// ErrAwarenessTooLarge is returned before any entry is decoded.
var ErrAwarenessTooLarge = fmt.Errorf("yjs: an awareness message exceeds %d entries or %d bytes", maxAwarenessEntries, maxAwarenessSize)

// DepartedState is the AwarenessEntry.State of a client that has left.
const DepartedState = "null"

// AwarenessEntry is the ephemeral state of one client, such as its cursor.
type AwarenessEntry struct {
	Client, Clock uint64
	State         []byte // JSON
}

// DecodeAwareness parses and validates the payload of an Awareness message.
func DecodeAwareness(payload []byte) (entries []AwarenessEntry, err error) {
	header := lib0.Reader{Data: payload}
	if len(payload) > maxAwarenessSize || header.ReadUint() > maxAwarenessEntries {
		return nil, ErrAwarenessTooLarge
	}
	reader := lib0.Reader{Data: payload}
	for range reader.ReadElements {
		entries = append(entries, AwarenessEntry{reader.ReadUint(), reader.ReadUint(), reader.ReadJSON()})
	}
	return entries, reader.Finish()
}

// Encode returns the payload of an Awareness message with only e.
func (e AwarenessEntry) Encode() []byte {
	return lib0.AppendBytes(lib0.AppendUints(EncodeAwarenessStart(e.Client), e.Clock), e.State)
}

// EncodeAwareness returns an Awareness message with one entry.
func (p Prefix) EncodeAwareness(entry AwarenessEntry) []byte {
	return p.Encode(Awareness, entry.Encode())
}

// EncodeAwarenessStart returns the start of a payload whose only entry is that of client.
func EncodeAwarenessStart(client uint64) []byte { return lib0.AppendUints(nil, 1, client) }
