package yjs_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

func TestBothProtocolsShareOneDocument(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		silent := room.Connect()
		alice := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(1, 0, "offline")))
		bob := syncProvider(t, room.Connect(), hocuspocus)
		assert.Equal(t, 7, bob.getClock(1))

		bob.sendUpdate(encodeInsertion(2, 0, "hi"))
		assert.Equal(t, []message.Type{message.UpdateStored}, bob.handleMessages())
		assert.Equal(t, 2, alice.getClock(2))
		alice.sendUpdate(encodeInsertion(1, 7, "!"))
		assert.Equal(t, 8, bob.getClock(1))
		assert.Empty(t, alice.Receive())
		assert.Empty(t, silent.Receive())
	})
}

func TestChildrenAreSeparateDocuments(t *testing.T) {
	roomtest.Run(t, projectType, func(t *testing.T, room *roomtest.Room) {
		author := syncProvider(t, room.ConnectWith(roomd.Request{Path: "a"}), yWebsocket)
		reader := syncProvider(t, room.ConnectWith(roomd.Request{Path: "a"}), "\x01a")
		other := syncProvider(t, room.ConnectWith(roomd.Request{Path: "b"}), yWebsocket)
		author.sendUpdate(encodeInsertion(2, 0, "text"))
		assert.Equal(t, 4, reader.getClock(2))
		assert.Zero(t, other.getClock(2))

		room.SendRequest(roomd.Request{Method: http.MethodDelete, Path: "a"})
		stale := syncProvider(t, room.ConnectWith(roomd.Request{Path: "a"}), yWebsocket, author.content)
		assert.Equal(t, yjs.CloseStale, stale.CloseStatus().Code)
		assert.True(t, other.IsOpen())
	})
}

func TestReconnectionDoesNotRepeatDeletions(t *testing.T) {
	room := roomtest.New(t, documentType)
	alice := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(1, 0, "text")))
	alice.sendUpdate(encodeDeletion(1, 1, 2))
	syncProvider(t, room.Connect(), yWebsocket, alice.content)
	assert.Empty(t, alice.Receive())
}

func TestAwarenessIsRelayedUntilDeparture(t *testing.T) {
	for _, prefix := range []message.Prefix{yWebsocket, "\x01a"} { // both start with the byte of message.Awareness
		room := roomtest.New(t, projectType)
		connect := func() *provider { return syncProvider(t, room.ConnectWith(roomd.Request{Path: "a"}), prefix) }
		encodeState := func(clock uint64, state string) roomd.Frame {
			return roomd.Binary(prefix.EncodeAwareness(message.AwarenessEntry{Client: 300, Clock: clock, State: []byte(state)}))
		}
		alice, bob := connect(), connect()
		alice.Send(encodeState(1, "{}"))
		bob.Send(encodeState(1, "{}")) // a repetition, from a client without a state of its own
		alice.Send(encodeState(2, "[]"))
		assert.Equal(t, []roomd.Frame{encodeState(2, "[]")}, connect().ListPresence())

		large := encodeState(3, strings.Repeat("1", roomd.MaxPresenceSize))
		alice.Send(large)
		alice.Send(encodeState(4, "{}"))
		joiner := connectProvider(t, room.ConnectWith(roomd.Request{Path: "a"}), prefix)
		assert.Contains(t, joiner.Receive(), encodeState(4, "{}"))
		alice.Close(roomd.CloseAbnormal, "")
		outdatedDeparture := encodeState(2, message.DepartedState) // of the last relayed state; clients ignore its clock
		assert.Equal(t, []roomd.Frame{large, encodeState(4, "{}"), encodeState(4, message.DepartedState), outdatedDeparture}, bob.Receive())
	}
}

func TestMalformedAwarenessIsNotRelayed(t *testing.T) {
	valid := roomd.Binary([]byte("\x01\x06\x01\x07\x01\x02{}"))
	for name, frame := range map[string]roomd.Frame{
		"text":         roomd.Text(string(valid.Data)),
		"payload size": roomd.Binary([]byte("\x01\x05\x01\x07\x01\x02{}")),
		"state size":   roomd.Binary([]byte("\x01\x06\x01\x07\x01\x01{}")),
		"JSON":         roomd.Binary([]byte("\x01\x06\x01\x07\x01\x02{{")),
		"UTF-8":        roomd.Binary([]byte("\x01\x07\x01\x07\x01\x03\"\xff\"")),
		"clock":        roomd.Binary([]byte("\x01\x0e\x01\x07" + strings.Repeat("\xff", 8) + "\x01\x02{}")),
	} {
		room := roomtest.New(t, documentType)
		sender := syncProvider(t, room.Connect(), yWebsocket)
		sender.Send(valid)
		sender.Send(frame)
		assert.NotContains(t, syncProvider(t, room.Connect(), yWebsocket).ListPresence(), frame, name)
	}
}

func TestOnlyTheSameSubjectTakesOverAClientID(t *testing.T) {
	room := roomtest.New(t, documentType)
	publishState := func(subject, state string) roomd.Frame {
		frame := roomd.Binary(yWebsocket.EncodeAwareness(message.AwarenessEntry{Client: 7, State: []byte(state)}))
		connectProvider(t, room.ConnectWith(roomd.Request{Subject: subject}), yWebsocket).Send(frame)
		return frame
	}
	expected := []roomd.Frame{publishState("alice", "1"), publishState("alice", "2")}
	publishState("bob", "3")
	assert.ElementsMatch(t, expected, syncProvider(t, room.Connect(), yWebsocket).ListPresence())
}

func TestViewerCannotWrite(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		request := roomd.Request{Claims: []byte(`{"role":"viewer"}`), Body: encodeInsertion(1, 0, "a")}
		viewer := connectProvider(t, room.ConnectWith(request), hocuspocus)
		viewer.sendMessage(message.Token, nil)
		assert.Equal(t, []message.Type{message.Authenticated + "\x08readonly", message.UpdateStored}, viewer.handleMessages())
		viewer.sendUpdate(request.Body)
		assert.Equal(t, []message.Type{message.UpdateRejected}, viewer.handleMessages())
		for _, request.Method = range []string{http.MethodPost, http.MethodDelete} {
			assert.Equal(t, http.StatusForbidden, room.SendRequest(request).Status)
		}
		assert.Equal(t, emptyUpdate, string(fetchDocument(room)))
	})
}

func TestAuthorizeRefusesClients(t *testing.T) {
	room := roomtest.New(t, yjs.NewType(yjs.Options{Authorize: func(roomd.Object, *roomd.Request) yjs.Access { return yjs.NoAccess }}))
	assert.Equal(t, yjs.CloseForbidden, room.Connect().CloseStatus().Code)
	assert.Equal(t, http.StatusForbidden, room.SendRequest(roomd.Request{}).Status)
}

func TestInvalidMessageClosesItsSenderAndStoresNothing(t *testing.T) {
	room := roomtest.New(t, documentType)
	observer := syncProvider(t, room.Connect(), yWebsocket)
	valid := encodeInsertion(1, 0, "text")
	for _, data := range [][]byte{
		{},
		{0, 3},
		yWebsocket.Encode(message.Update, valid[:len(valid)-1]),
		yWebsocket.Encode(message.SyncStep1, []byte{9}),
		yWebsocket.EncodeAwareness(message.AwarenessEntry{State: []byte("{")}),
	} {
		sender := syncProvider(t, room.Connect(), yWebsocket)
		sender.Send(roomd.Binary(data))
		assert.Equal(t, yjs.CloseMalformed, sender.CloseStatus().Code, "%q", data)
	}
	assert.Contains(t, connectProvider(t, room.Connect(), "\x05other").CloseStatus().Reason, `must have the name "test"`)
	assert.Equal(t, http.StatusBadRequest, room.SendRequest(roomd.Request{Method: http.MethodPost, Body: valid[1:]}).Status)
	assert.Empty(t, observer.Receive())
	assert.Equal(t, emptyUpdate, string(fetchDocument(room)))
	assert.Empty(t, room.TakeFailures())
}

func TestStaleClientCannotReviveDeletedDocument(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		stale := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(1, 0, "old"))).content
		room.SendRequest(roomd.Request{Method: http.MethodDelete})
		assert.Equal(t, yjs.CloseStale, syncProvider(t, room.Connect(), yWebsocket, stale).CloseStatus().Code)

		current := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(2, 0, "new")))
		refused := connectProvider(t, room.Connect(), hocuspocus, stale)
		assert.Contains(t, refused.handleMessages()[0], "deleted or restored")
		assert.Equal(t, yjs.CloseStale, refused.CloseStatus().Code)
		current.sendUpdate(stale.Encode()) // as if IndexedDB loaded after the handshake
		assert.Equal(t, yjs.CloseStale, current.CloseStatus().Code)
		assert.Equal(t, encodeInsertion(2, 0, "new"), fetchDocument(room))

		room.SendRequest(roomd.Request{Method: http.MethodPost, Body: stale.Encode()})
		importer := syncProvider(t, room.Connect(), yWebsocket)
		assert.Equal(t, 3, importer.getClock(1))
		assert.True(t, importer.IsOpen())
	})
}

func TestCompactionJoinsKeystrokes(t *testing.T) {
	const keystrokeCount = 300
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := syncProvider(t, room.Connect(), yWebsocket)
		for clock := range uint64(keystrokeCount) {
			author.sendMessage(message.Update, encodeInsertion(1, clock*7%keystrokeCount, "a"))
		}
		author.sendUpdate(encodeBinaryValue(2, 64<<10)) // makes compaction due
		room.AdvanceClock(time.Second)
		assert.True(t, bytes.Contains(fetchDocument(room), bytes.Repeat([]byte("a"), keystrokeCount)))
	})
}

func TestCompactionDiscardsDeletedTextOfManyBlocks(t *testing.T) {
	const word, wordCount = "deleted ", 100_000
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := syncProvider(t, room.Connect(), yWebsocket)
		for _, client := range []uint64{2, 3, 1} {
			author.sendUpdate(encodeInsertion(client, 0, "retained"+strings.Repeat(word, wordCount)+"retained"))
			room.AdvanceClock(time.Second)
		}
		require.Equal(t, 3*wordCount, bytes.Count(fetchDocument(room), []byte(word)))
		author.sendUpdate(encodeDeletion(2, 8, uint64(len(word)*wordCount)))
		room.AdvanceClock(time.Second)
		content := fetchDocument(room)
		assert.Equal(t, 2*wordCount, bytes.Count(content, []byte(word)))
		assert.Equal(t, 6, bytes.Count(content, []byte("retained")))
		assert.Equal(t, 16+len(word)*wordCount, syncProvider(t, room.Connect(), yWebsocket).getClock(2))
	})
}

func TestValueLimit(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), yWebsocket)
	for _, client := range []uint64{2, 1, 3} {
		author.sendUpdate(encodeBinaryValue(client, yjs.MaxValueSize-16))
	}
	room.AdvanceClock(time.Second)
	author.sendUpdate(encodeBinaryValue(4, yjs.MaxValueSize+1))
	assert.Equal(t, yjs.CloseTooLarge, author.CloseStatus().Code)
	assert.Len(t, syncProvider(t, room.Connect(), yWebsocket).content.Runs, 8, "three values, the marker and the four ranges of its position")
	assert.Empty(t, room.TakeFailures())
}

// FuzzFrame checks that no frame fails a turn or makes the document unreadable.
func FuzzFrame(f *testing.F) {
	f.Add(yWebsocket.Encode(message.Update, encodeInsertion(1, 0, "text")))
	f.Add(yWebsocket.Encode(message.SyncStep1, []byte{1, 1, 2}))
	f.Add(yWebsocket.EncodeAwareness(message.AwarenessEntry{Client: 1, State: []byte("{}")}))
	f.Add(hocuspocus.Encode(message.Token, []byte("token")))
	f.Fuzz(func(t *testing.T, data []byte) {
		room := roomtest.New(t, documentType)
		room.Connect().Send(roomd.Binary(data))
		sender := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(1, 0, "a😀b")))
		sender.Send(roomd.Binary(data))
		sender.Close(roomd.CloseNormal, "")
		require.GreaterOrEqual(t, syncProvider(t, room.Connect(), hocuspocus).getClock(1), 4)
		require.Empty(t, room.TakeFailures())
	})
}
