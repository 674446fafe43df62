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

func TestClientIDOfAClosedSocketOfTheSameSubjectIsProvisional(t *testing.T) {
	const closedID, ownID = 7, 8
	encodeEntry := func(client, clock uint64, state string) []byte {
		return message.AwarenessEntry{Client: client, Clock: clock, State: []byte(state)}.Encode()
	}
	encodeFrames := func(entry []byte) []roomd.Frame {
		return []roomd.Frame{roomd.Binary(yWebsocket.Encode(message.Awareness, entry))}
	}
	// receiveStates returns the awareness messages that a new client gets from the room and from its gateway.
	receiveStates := func(t *testing.T, room *roomtest.Room) []roomd.Frame {
		joiner := connectProvider(t, room.Connect(), yWebsocket)
		defer joiner.Close(roomd.CloseNormal, "")
		return slices.DeleteFunc(append(joiner.Receive(), joiner.ListPresence()...), func(frame roomd.Frame) bool {
			messageType, _, _ := yWebsocket.Decode(frame.Data)
			return messageType != message.Awareness
		})
	}
	// In each case, sender has sent a state with closedID after that ID's socket closed.
	for name, check := range map[string]func(t *testing.T, room *roomtest.Room, sender *provider){
		"the sender's own ID replaces it": func(t *testing.T, room *roomtest.Room, sender *provider) {
			sender.sendMessage(message.Awareness, encodeEntry(ownID, 1, "2"))
			assert.Equal(t, encodeFrames(encodeEntry(ownID, 1, "2")), receiveStates(t, room))
		},
		"the repeated removal releases it": func(t *testing.T, room *roomtest.Room, sender *provider) {
			sender.sendMessage(message.Awareness, encodeEntry(closedID, 2, message.DepartedState))
			assert.Empty(t, receiveStates(t, room))
		},
		"its owner reconnects": func(t *testing.T, room *roomtest.Room, sender *provider) {
			connectProvider(t, room.Connect(), yWebsocket).sendMessage(message.Awareness, encodeEntry(closedID, 3, "2"))
			room.AdvanceClock(time.Minute)
			sender.sendMessage(message.Awareness, encodeEntry(closedID, 3, "2"))
			sender.sendMessage(message.Awareness, encodeEntry(ownID, 1, "3"))
			assert.ElementsMatch(t, append(encodeFrames(encodeEntry(closedID, 3, "2")), encodeFrames(encodeEntry(ownID, 1, "3"))...), receiveStates(t, room))
		},
		"the sender is its owner and closes": func(t *testing.T, room *roomtest.Room, sender *provider) {
			assert.Equal(t, encodeFrames(encodeEntry(closedID, 2, "1")), receiveStates(t, room))
			recipient := syncProvider(t, room.Connect(), yWebsocket)
			sender.Close(roomd.CloseAbnormal, "")
			assert.Equal(t, encodeFrames(encodeEntry(closedID, 2, message.DepartedState)), recipient.Receive())
		},
		"the sender is its owner and stays": func(t *testing.T, room *roomtest.Room, sender *provider) {
			room.AdvanceClock(time.Minute)
			other := connectProvider(t, room.ConnectWith(roomd.Request{Subject: "other"}), yWebsocket)
			other.sendMessage(message.Awareness, encodeEntry(closedID, 3, "0"))
			sender.sendMessage(message.Awareness, encodeEntry(closedID, 3, "2"))
			assert.Equal(t, encodeFrames(encodeEntry(closedID, 3, "2")), other.ListPresence())
			assert.Equal(t, encodeFrames(encodeEntry(closedID, 3, "2")), receiveStates(t, room))
		},
	} {
		t.Run(name, func(t *testing.T) {
			roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
				sender := syncProvider(t, room.Connect(), yWebsocket)
				closed := connectProvider(t, room.Connect(), yWebsocket)
				closed.sendMessage(message.Awareness, encodeEntry(closedID, 2, "1"))
				closed.Close(roomd.CloseAbnormal, "")
				sender.sendMessage(message.Awareness, encodeEntry(closedID, 2, "1"))
				check(t, room, sender)
			})
		})
	}
}

func encodeAwarenessFrame(prefix message.Prefix, client, clock uint64, state string) roomd.Frame {
	return roomd.Binary(prefix.EncodeAwareness(message.AwarenessEntry{Client: client, Clock: clock, State: []byte(state)}))
}

// Hocuspocus sends its queue at the first message from the server, which is after the states that it has sent on the open socket.
func TestQueuedAwarenessDoesNotReplaceANewerState(t *testing.T) {
	for name, state := range map[string]string{"relayed": `"new"`, "bridged": strings.Repeat("1", roomd.MaxPresenceSize)} {
		t.Run(name, func(t *testing.T) {
			roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
				recipient := syncProvider(t, room.Connect(), hocuspocus)
				ada := connectProvider(t, room.Connect(), hocuspocus)
				expected := encodeAwarenessFrame(hocuspocus, 7, 2, state)
				ada.Send(expected)
				ada.Send(encodeAwarenessFrame(hocuspocus, 7, 1, `"old"`))
				for range 2 { // The first pass precedes the end of the handshake.
					joiner := connectProvider(t, room.Connect(), hocuspocus)
					assert.Contains(t, append(joiner.Receive(), joiner.ListPresence()...), expected)
					ada.handleMessages()
				}
				recipient.Receive()
				ada.Close(roomd.CloseAbnormal, "")
				assert.Equal(t, []roomd.Frame{encodeAwarenessFrame(hocuspocus, 7, 2, message.DepartedState)}, recipient.Receive())
			})
		})
	}
}

// The gateway can have relayed a later state, which the room would lack for a client with another framing.
func TestClientIsAskedForItsStateWhenALargeOneEndsItsRelay(t *testing.T) {
	room := roomtest.New(t, documentType)
	ada := syncProvider(t, room.Connect(), hocuspocus)
	ada.Send(encodeAwarenessFrame(hocuspocus, 7, 1, `"small"`))
	for clock, expectedCount := range []int{1, 0} {
		ada.Send(encodeAwarenessFrame(hocuspocus, 7, uint64(2+clock), strings.Repeat("1", roomd.MaxPresenceSize)))
		queries := slices.DeleteFunc(ada.handleMessages(), func(other message.Type) bool { return other != message.QueryAwareness })
		assert.Len(t, queries, expectedCount)
	}
}

// countFrameTurns returns a type like documentType that increments turnCount for each frame that reaches a document.
func countFrameTurns(turnCount *int) *roomd.Type {
	countingType := *documentType
	countingType.New = func(object roomd.Object) (roomd.Handler, error) {
		handler, err := documentType.New(object)
		return frameCounter{handler, turnCount}, err
	}
	return &countingType
}

type frameCounter struct {
	roomd.Handler
	turnCount *int
}

func (c frameCounter) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	*c.turnCount++
	return c.Handler.OnFrame(object, socket, frame)
}

func TestAwarenessFromAHocuspocusHandshakeIsRelayedAfterIt(t *testing.T) {
	var turnCount int
	room := roomtest.New(t, countFrameTurns(&turnCount))
	ada := connectProvider(t, room.Connect(), hocuspocus)
	ada.Send(encodeAwarenessFrame(hocuspocus, 7, 1, "1"))
	ada.handleMessages()
	turnCount = 0
	ada.Send(encodeAwarenessFrame(hocuspocus, 7, 2, "2"))
	assert.Zero(t, turnCount)
	assert.Equal(t, []roomd.Frame{encodeAwarenessFrame(hocuspocus, 7, 2, "2")}, ada.ListPresence())
}

func TestRepetitionByAClientWithoutAStateTakesNoTurn(t *testing.T) {
	for _, prefix := range []message.Prefix{yWebsocket, hocuspocus} {
		var turnCount int
		room := roomtest.New(t, countFrameTurns(&turnCount))
		observer := syncProvider(t, room.Connect(), prefix)
		for _, client := range []uint64{7, 300} {
			syncProvider(t, room.Connect(), prefix).Send(encodeAwarenessFrame(prefix, client, 2, "2"))
		}
		turnCount = 0
		observer.Send(encodeAwarenessFrame(prefix, 7, 1, "1"))
		observer.Send(encodeAwarenessFrame(prefix, 300, 2, "2"))
		assert.Zero(t, turnCount)

		for clock := range uint64(2) {
			ownState := encodeAwarenessFrame(prefix, 8, clock, "3")
			observer.Send(ownState)
			assert.Contains(t, observer.ListPresence(), ownState)
		}
	}
}

func TestClientIDInAnotherDocumentOfTheRoomIsNoRepetition(t *testing.T) {
	room := roomtest.New(t, projectType)
	state := encodeAwarenessFrame(yWebsocket, 7, 1, "1")
	for _, path := range []string{"a", "b"} {
		author := syncProvider(t, room.ConnectWith(roomd.Request{Path: path}), yWebsocket)
		author.Send(state)
		assert.Equal(t, []roomd.Frame{state}, author.ListPresence())
	}
}
