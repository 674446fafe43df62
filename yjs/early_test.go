package yjs_test

import (
	"bytes"
	"fmt"
	"maps"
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

// waitEndings has the ways in which early updates stop waiting without a state vector.
var waitEndings = map[string]func(*roomtest.Room, *provider){
	"close":   func(_ *roomtest.Room, p *provider) { p.Close(roomd.CloseNormal, "") },
	"timeout": func(room *roomtest.Room, _ *provider) { room.AdvanceClock(12 * time.Second) },
	"size": func(_ *roomtest.Room, p *provider) {
		p.sendMessage(message.Update, encodeBinaryValue(9, roomd.MaxValueSize))
	},
}

func TestFailedEarlyUpdateChangesNothingAndClosesOnlyItsAuthor(t *testing.T) {
	endings := maps.Clone(waitEndings)
	endings["state vector"] = func(_ *roomtest.Room, p *provider) { p.sendMessage(message.SyncStep1, []byte{0}) }
	for expectedCode, fail := range map[int]func() error{
		yjs.CloseTooLarge:        func() error { return roomd.ErrLimitExceeded },
		4001:                     func() error { return roomd.Refuse(4001, "refused") },
		roomd.CloseHandlerFailed: func() error { panic("refused") },
	} {
		for name, endWait := range endings {
			t.Run(fmt.Sprint(name, expectedCode), func(t *testing.T) {
				failureCount := 0
				room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(_ roomd.Object, _ roomd.Socket, data []byte) error {
					if !bytes.Contains(data, []byte("refused")) {
						return nil
					}
					failureCount++
					return fail()
				}}))
				reader := syncProvider(t, room.Connect(), yWebsocket)
				author, other := connectSilently(t, room, yWebsocket), connectSilently(t, room, yWebsocket)
				author.sendUpdate(encodeInsertion(1, 0, "refused"))
				other.sendUpdate(encodeInsertion(2, 0, "valid"))
				endWait(room, author)
				room.AdvanceClock(1100 * time.Millisecond)
				assert.Equal(t, expectedCode, author.CloseStatus().Code)
				assert.Equal(t, 1, failureCount)
				assert.True(t, other.IsOpen())
				assert.Zero(t, reader.getClock(1))
				assert.Equal(t, encodeInsertion(2, 0, "valid"), fetchDocument(room))
			})
		}
	}
}

func TestOnUpdateGetsNoClosedAuthor(t *testing.T) {
	var authors []roomd.Socket
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(_ roomd.Object, author roomd.Socket, _ []byte) error {
		authors = append(authors, author)
		return nil
	}}))
	writer := connectSilently(t, room, yWebsocket)
	writer.sendUpdate(encodeInsertion(1, 0, "a"))
	writer.Close(roomd.CloseNormal, "")
	assert.True(t, len(authors) == 1 && authors[0] == roomd.Socket{})
}

func TestStaleEditWithoutStateVectorChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		edit       []byte
		isRestored bool
	}{
		"insertion in deleted text":  {edit: []byte("\x01\x01\x02\x00\x84\x01\x02\x01!\x00")},
		"later clock":                {edit: encodeMapEntry(1, 3, "value")},
		"deletion":                   {edit: encodeDeletion(1, 0, 3)},
		"deletion of restored text":  {edit: encodeDeletion(1, 0, 3), isRestored: true},
		"entry in restored document": {edit: encodeMapEntry(2, 0, "value"), isRestored: true},
	} {
		for ending, endWait := range waitEndings {
			t.Run(name+"/"+ending, func(t *testing.T) {
				roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
					room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(1, 0, "old")})
					backup := fetchCopy(room)
					room.SendRequest(roomd.Request{Method: http.MethodDelete})
					if test.isRestored {
						room.SendRequest(roomd.Request{Method: http.MethodPost, Body: backup})
					}
					expected := fetchCopy(room)
					stale := connectSilently(t, room, yWebsocket)
					stale.sendUpdate(test.edit)
					endWait(room, stale)
					assert.Equal(t, roomd.CloseTryAgainLater, stale.CloseStatus().Code)
					assert.True(t, bytes.Equal(expected, fetchCopy(room)))
					assert.Empty(t, room.TakeFailures())
				})
			})
		}
	}
}

// This edit depends on nothing, so it equals the first one of a client that only writes.
func TestIndependentStaleEditWithoutStateVectorChangesNothing(t *testing.T) {
	pageHeader := http.Header{"Origin": {"https://example.com"}, "User-Agent": {"Mozilla/5.0"}}
	for name, test := range map[string]struct {
		rootType *roomd.Type
		request  roomd.Request
		// lacksRecord omits the deletion. writer_test.go has the cases with a pruned room.
		lacksRecord bool
	}{
		"room":                   {rootType: documentType},
		"child":                  {rootType: projectType, request: roomd.Request{Path: "a"}},
		"page, without a record": {rootType: documentType, request: roomd.Request{Header: pageHeader}, lacksRecord: true},
	} {
		for ending, endWait := range waitEndings {
			t.Run(name+"/"+ending, func(t *testing.T) {
				room := roomtest.New(t, test.rootType)
				if !test.lacksRecord {
					syncProvider(t, room.ConnectWith(test.request), yWebsocket).sendUpdate(encodeInsertion(1, 0, "old"))
					room.SendRequest(roomd.Request{Method: http.MethodDelete, Path: test.request.Path})
				}
				stale := &provider{Client: room.ConnectWith(test.request), t: t}
				expected := room.SendRequest(roomd.Request{Path: test.request.Path}).Body
				stale.sendUpdate(encodeMapEntry(2, 0, "value"))
				room.Crash()
				endWait(room, stale)
				assert.Equal(t, roomd.CloseTryAgainLater, stale.CloseStatus().Code)
				content := room.SendRequest(roomd.Request{Path: test.request.Path}).Body
				assert.True(t, bytes.Equal(expected, content), "the stale edit was stored")

				writer := &provider{Client: room.ConnectWith(test.request), t: t}
				writer.sendUpdate(encodeMapEntry(3, 0, "value"))
				room.AdvanceClock(5 * time.Second)
				writer.sendMessage(message.SyncStep1, []byte{0})
				assert.Equal(t, 1, syncProvider(t, room.ConnectWith(test.request), yWebsocket).getClock(3))
			})
		}
	}
}

func TestJobWritesWithoutStateVectorBesideADeletedChild(t *testing.T) {
	room := roomtest.New(t, projectType)
	syncProvider(t, room.ConnectWith(roomd.Request{Path: "deleted"}), yWebsocket).sendUpdate(encodeInsertion(1, 0, "old"))
	room.SendRequest(roomd.Request{Method: http.MethodDelete, Path: "deleted"})
	// An Origin alone does not show a browser.
	writer := &provider{Client: room.ConnectWith(roomd.Request{Path: "new", Header: http.Header{"Origin": {"http://gateway"}}}), t: t}
	writer.sendUpdate(encodeMapEntry(2, 0, "value"))
	writer.Close(roomd.CloseNormal, "")
	assert.Equal(t, roomd.CloseNormal, writer.CloseStatus().Code)
	assert.Equal(t, 1, syncProvider(t, room.ConnectWith(roomd.Request{Path: "new"}), yWebsocket).getClock(2))
}

func TestEditAfterOfflineEditsWaitsForALateStateVector(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := connectSilently(t, room, yWebsocket)
		author.content = decodeUpdate(t, encodeInsertion(1, 0, "offline"))
		author.sendUpdate(encodeInsertion(1, 7, "!"))
		room.AdvanceClock(5 * time.Second)
		author.sendMessage(message.SyncStep1, author.content.ComputeStateVector().Encode())
		author.handleMessages()
		room.AdvanceClock(time.Minute)
		assert.True(t, author.IsOpen())
		assert.Equal(t, 8, syncProvider(t, room.Connect(), yWebsocket).getClock(1))
	})
}

func TestCloseDoesNotConfirmAnUpdateThatWasTooLargeToHold(t *testing.T) {
	for stepCount, expectedCode := range []int{roomd.CloseTryAgainLater, roomd.CloseTryAgainLater, roomd.CloseTryAgainLater, roomd.CloseNormal} {
		room := roomtest.New(t, documentType)
		author := connectSilently(t, room, hocuspocus)
		author.sendUpdate(encodeBinaryValue(1, roomd.MaxValueSize))
		for _, runStep := range []func(){
			func() { author.sendMessage(message.Token, nil) },
			func() { author.sendMessage(message.SyncStep1, []byte{0}) },
			func() { author.handleMessages() },
		}[:stepCount] {
			runStep()
		}
		author.Close(roomd.CloseNormal, "")
		assert.Equal(t, expectedCode, author.CloseStatus().Code, "after %d steps of the handshake", stepCount)
		assert.Equal(t, expectedCode == roomd.CloseNormal, len(fetchCopy(room)) > roomd.MaxValueSize)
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
		if prefix == hocuspocus {
			sender.sendMessage(message.Token, nil)
			sender.Receive()
		}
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
