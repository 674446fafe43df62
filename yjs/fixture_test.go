package yjs_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	yWebsocket message.Prefix = ""
	hocuspocus message.Prefix = "\x04test"

	emptyUpdate = "\x00\x00"
)

var documentType = yjs.NewType(yjs.Options{})

// encodeInsertion returns the update with which a client appends to its text.
func encodeInsertion(client, clock uint64, text string) []byte {
	data := lib0.AppendUints(nil, 1, 1, client, clock)
	if clock == 0 {
		data = append(data, "\x04\x01\x01t"...)
	} else {
		data = lib0.AppendUints(append(data, 0x84), client, clock-1)
	}
	return append(lib0.AppendBytes(data, text), 0)
}

func encodeBinaryValue(client uint64, size int) []byte {
	data := append(lib0.AppendUints(nil, 1, 1, client, 0), "\x03\x01\x01a"...)
	return append(lib0.AppendBytes(data, make([]byte, size)), 0)
}

func encodeDeletion(client, clock, length uint64) []byte {
	return lib0.AppendUints(nil, 0, 1, client, 1, clock, length)
}

func decodeUpdate(t testing.TB, data []byte) update.Update {
	u, err := update.Decode(data)
	require.NoError(t, err)
	return u
}

func fetchCopy(room *roomtest.Room) []byte { return room.SendRequest(roomd.Request{}).Body }

// fetchDocument is like fetchCopy, without the random marker.
func fetchDocument(room *roomtest.Room) []byte { return removeMarkers(fetchCopy(room)) }

func removeMarkers(data []byte) []byte {
	u, err := update.Decode(data)
	if err != nil {
		panic(err)
	}
	isMarker := func(operations update.Range) bool { return operations.End() >= 1<<30-1 }
	u.Runs = slices.DeleteFunc(u.Runs, func(run update.Run) bool { return isMarker(run.Range) })
	u.Deletions = slices.DeleteFunc(u.Deletions, isMarker)
	return u.Encode()
}

// provider follows the sync protocol as the JavaScript providers do.
type provider struct {
	*roomtest.Client
	t       testing.TB
	prefix  message.Prefix
	content update.Update
}

func connectProvider(t testing.TB, socket *roomtest.Client, prefix message.Prefix, content ...update.Update) *provider {
	p := &provider{socket, t, prefix, update.Merge(content...)}
	if prefix != yWebsocket {
		if p.sendMessage(message.Token, nil); !p.IsOpen() {
			return p
		}
		p.Receive()
	}
	p.sendMessage(message.SyncStep1, p.content.ComputeStateVector().Encode())
	return p
}

// syncProvider also completes the handshake.
func syncProvider(t testing.TB, socket *roomtest.Client, prefix message.Prefix, content ...update.Update) *provider {
	p := connectProvider(t, socket, prefix, content...)
	p.handleMessages()
	return p
}

func (p *provider) sendMessage(messageType message.Type, payload []byte) {
	p.Send(roomd.Binary(p.prefix.Encode(messageType, payload)))
}

func (p *provider) sendUpdate(data []byte) {
	p.content = update.Merge(p.content, decodeUpdate(p.t, data))
	p.sendMessage(message.Update, data)
}

// handleMessages handles the sync messages that have arrived, and returns the others.
func (p *provider) handleMessages() (others []message.Type) {
	for frames := p.Receive(); len(frames) > 0; frames = append(frames[1:], p.Receive()...) {
		switch messageType, payload, _ := p.prefix.Decode(frames[0].Data); messageType {
		case message.SyncStep1:
			vector, err := update.DecodeStateVector(payload)
			require.NoError(p.t, err)
			p.sendMessage(message.SyncStep2, p.content.Diff(vector).Encode())
		case message.SyncStep2, message.Update:
			p.content = update.Merge(p.content, decodeUpdate(p.t, payload))
		default:
			others = append(others, message.Type(frames[0].Data[len(p.prefix):]))
		}
	}
	return others
}

func (p *provider) getClock(client uint64) int {
	p.handleMessages()
	return int(p.content.ComputeStateVector()[client])
}
