package yjs_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

const authenticated = message.Authenticated + "\x0aread-write"

// connectSilently returns a client that has sent no message.
func connectSilently(t *testing.T, room *roomtest.Room, prefix message.Prefix) *provider {
	return &provider{Client: room.Connect(), t: t, prefix: prefix}
}

func TestUpdatesBeforeTheStateVectorAreStored(t *testing.T) {
	for name, endWait := range map[string]func(*roomtest.Room, *provider){
		"state vector": func(_ *roomtest.Room, p *provider) { p.sendMessage(message.SyncStep1, []byte{0}) },
		"close":        func(_ *roomtest.Room, p *provider) { p.Close(roomd.CloseNormal, "") },
		"timeout":      func(room *roomtest.Room, _ *provider) { room.AdvanceClock(2 * time.Second) },
		"size": func(_ *roomtest.Room, p *provider) {
			p.sendMessage(message.Update, encodeBinaryValue(2, roomd.MaxValueSize))
		},
	} {
		t.Run(name, func(t *testing.T) {
			roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
				reader := syncProvider(t, room.Connect(), yWebsocket)
				for index, prefix := range []message.Prefix{yWebsocket, hocuspocus} {
					writer, client := connectSilently(t, room, prefix), uint64(10+index)
					writer.sendMessage(message.Update, encodeInsertion(client, 0, "a"))
					if prefix == hocuspocus {
						writer.sendMessage(message.Token, nil)
					}
					writer.sendMessage(message.SyncStep2, encodeInsertion(client, 1, "b"))
					endWait(room, writer)
					assert.Equal(t, 2, reader.getClock(client), "prefix %q", prefix)
				}
				assert.Empty(t, room.TakeFailures())
			})
		})
	}
}

func TestClientWithoutStateVectorGetsAcknowledgmentsAndUpdates(t *testing.T) {
	room := roomtest.New(t, documentType)
	writer := connectSilently(t, room, hocuspocus)
	writer.sendMessage(message.Token, nil)
	writer.sendUpdate(encodeInsertion(1, 0, "a"))
	writer.sendUpdate(encodeInsertion(1, 1, "b"))
	assert.Equal(t, []message.Type{authenticated}, writer.handleMessages())
	room.AdvanceClock(2 * time.Second)
	writer.sendUpdate(encodeInsertion(1, 2, "c"))
	assert.Equal(t, []message.Type{message.UpdateStored, message.UpdateStored, message.UpdateStored}, writer.handleMessages())
	syncProvider(t, room.Connect(), yWebsocket).sendUpdate(encodeInsertion(2, 0, "d"))
	assert.Equal(t, 1, writer.getClock(2))
}

func TestEarlyUpdateOfStaleClientChangesNothing(t *testing.T) {
	for _, prefix := range []message.Prefix{yWebsocket, hocuspocus} {
		w := newWorkspace(t, yjs.Options{}, 0)
		w.postUpdate(encodeInsertion(1, 0, "old"))
		staleVector := decodeUpdate(t, fetchCopy(w.Room)).ComputeStateVector().Encode()
		w.SendRequest(roomd.Request{Method: http.MethodDelete})

		stale := &provider{Client: w.ConnectWith(roomd.Request{Path: "test"}), t: t, prefix: prefix}
		stale.sendUpdate(encodeInsertion(2, 0, "early"))
		if prefix == hocuspocus {
			stale.sendUpdate(encodeInsertion(2, 5, strings.Repeat("x", roomd.MaxValueSize)))
			w.AdvanceClock(time.Minute)
			stale.sendMessage(message.Token, nil)
		}
		stale.sendMessage(message.SyncStep1, staleVector)
		assert.Equal(t, yjs.CloseStale, stale.CloseStatus().Code)
		assert.Empty(t, w.readStorage())
	}
}

func TestAwarenessBeforeTheStateVectorIsPublished(t *testing.T) {
	for _, prefix := range []message.Prefix{yWebsocket, hocuspocus} {
		room := roomtest.New(t, documentType)
		observer := syncProvider(t, room.Connect(), prefix)
		frame := roomd.Binary(prefix.Encode(message.Awareness, encodeAwarenessState("{}")))
		room.Connect().Send(frame)
		assert.Equal(t, []roomd.Frame{frame}, observer.ListPresence())
	}
}

func TestUnknownMessagesAreIgnored(t *testing.T) {
	for prefix, messages := range map[message.Prefix][]string{
		yWebsocket: {"\x02\x00\x00", "\x04", "\x05\x01a", "\x07", "\x64\x05hello", "\xe8\x07", "hello"},
		hocuspocus: {"\x09", "\x0a", "\x04test\x02\x02\x00", "\x04test\x08\x01", "\x04test\x64payload"},
	} {
		room := roomtest.New(t, documentType)
		sender := connectSilently(t, room, prefix)
		for clock := range uint64(2) { // before and after the handshake
			for _, data := range messages {
				sender.Send(roomd.Binary([]byte(data)))
			}
			assert.Empty(t, sender.Receive())
			sender.sendMessage(message.SyncStep1, []byte{0})
			sender.sendUpdate(encodeInsertion(1, clock, "a"))
			sender.handleMessages()
		}
		assert.Equal(t, encodeInsertion(1, 0, "aa"), decodeUpdate(t, fetchDocument(room)).Compact(true).Encode())
	}
}

func TestSyncReplyOfHocuspocusIsASyncMessage(t *testing.T) {
	room := roomtest.New(t, documentType)
	sender := connectSilently(t, room, hocuspocus)
	sender.sendMessage("\x04\x00", []byte{0})
	sender.sendMessage("\x04\x02", encodeInsertion(1, 0, "a"))
	assert.Equal(t, encodeInsertion(1, 0, "a"), fetchDocument(room))
}
