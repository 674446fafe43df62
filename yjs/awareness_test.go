package yjs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

func encodeAwarenessState(state string) []byte {
	return message.AwarenessEntry{Client: 7, Clock: 1, State: []byte(state)}.Encode()
}

func TestAwarenessBeyondLimitClosesItsSender(t *testing.T) {
	const entryCount = 1<<15 + 1
	for name, test := range map[string]struct {
		payload      []byte
		expectedCode int
		isRelayed    bool
	}{
		"entries":       {append(lib0.AppendUints(nil, entryCount), strings.Repeat("\x01\x01\x010", entryCount)...), yjs.CloseTooLarge, false},
		"size":          {encodeAwarenessState(strings.Repeat("1", 8<<20)), yjs.CloseTooLarge, false},
		"relayed depth": {encodeAwarenessState(strings.Repeat("[", 2000) + strings.Repeat("]", 2000)), yjs.CloseMalformed, true},
	} {
		t.Run(name, func(t *testing.T) {
			sender := syncProvider(t, roomtest.New(t, documentType).Connect(), yWebsocket)
			if test.isRelayed {
				sender.sendMessage(message.Awareness, encodeAwarenessState("{}"))
			}
			sender.sendMessage(message.Awareness, test.payload)
			require.False(t, sender.IsOpen())
			assert.Equal(t, test.expectedCode, sender.CloseStatus().Code)
		})
	}
}

func TestAwarenessCanPrecedeTheFirstSync(t *testing.T) {
	room := roomtest.New(t, projectType)
	for _, prefix := range []message.Prefix{yWebsocket, "\x01a"} {
		for stateSize := 1; stateSize < 200; stateSize++ { // One payload's size equals the byte "a".
			socket := room.ConnectWith(roomd.Request{Path: "a"})
			socket.Send(roomd.Binary(prefix.Encode(message.Awareness, encodeAwarenessState(strings.Repeat("1", stateSize)))))
			socket.Send(roomd.Binary(prefix.EncodeType(message.QueryAwareness)))
			require.Equal(t, len("Title"), syncProvider(t, socket, prefix).getClock(1), "prefix %q, stateSize %d", prefix, stateSize)
			socket.Close(roomd.CloseNormal, "")
		}
	}
}

func TestLateRepetitionDoesNotTakeTheClientIDOfAClosedSocket(t *testing.T) {
	roomtest.Run(t, documentType, checkLateRepetition)
}

func checkLateRepetition(t *testing.T, room *roomtest.Room) {
	publishState := func(state string) *provider {
		ada := connectProvider(t, room.ConnectWith(roomd.Request{Subject: "ada"}), yWebsocket)
		ada.sendMessage(message.Awareness, encodeAwarenessState(state))
		return ada
	}
	observer := syncProvider(t, room.ConnectWith(roomd.Request{Subject: "observer"}), yWebsocket)
	publishState("1").Close(roomd.CloseAbnormal, "")
	observer.sendMessage(message.Awareness, encodeAwarenessState("1"))
	publishState("2")
	expected := roomd.Binary(yWebsocket.Encode(message.Awareness, encodeAwarenessState("2")))
	assert.Equal(t, []roomd.Frame{expected}, syncProvider(t, room.Connect(), yWebsocket).ListPresence())
}

func TestClientIDOfAClosedSocketIsStoredOnlyWhileAnObserverCanRepeatIt(t *testing.T) {
	room := newWorkspace(t, yjs.Options{}, 0)
	connect := func(subject string) *provider {
		return syncProvider(t, room.ConnectWith(roomd.Request{Path: "test", Subject: subject}), yWebsocket)
	}
	countRecords := func() int {
		return len(slices.DeleteFunc(room.listEntries(), func(entry roomd.Entry) bool { return !strings.HasPrefix(entry.Key, "yjs:departed:") }))
	}
	publishAndClose := func() {
		ada := connect("ada")
		ada.sendMessage(message.Awareness, encodeAwarenessState("1"))
		ada.Close(roomd.CloseAbnormal, "")
	}
	publishAndClose()
	require.Zero(t, countRecords())
	observer := connect("observer")
	for range 2 {
		publishAndClose()
		require.Equal(t, 1, countRecords())
		room.AdvanceClock(time.Minute)
	}
	observer.Close(roomd.CloseNormal, "")
	require.Zero(t, countRecords())
}
