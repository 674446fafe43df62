package whiteboard_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/roomtest"
)

type message struct {
	Type, Object, Key, Socket, Message string
	ID, Version                        int
	More                               bool
	Entries                            map[string]any
}

func receiveOne(t *testing.T, client *roomtest.Client) (decoded message) {
	t.Helper()
	frames := client.Receive()
	require.Len(t, frames, 1)
	require.NoError(t, json.Unmarshal(frames[0].Data, &decoded))
	return decoded
}

func sendCommand(t *testing.T, client *roomtest.Client, format string, arguments ...any) message {
	t.Helper()
	client.SendText(fmt.Sprintf(format, arguments...))
	return receiveOne(t, client)
}

func joinBoard(t *testing.T, room *roomtest.Room) (*roomtest.Client, message) {
	t.Helper()
	client := room.Connect()
	return client, receiveOne(t, client)
}

func TestFramesMatchTheSpecification(t *testing.T) {
	room := roomtest.New(t, whiteboard.Type)
	sender, _ := joinBoard(t, room)
	peer, _ := joinBoard(t, room)
	for _, step := range []struct{ command, reply, update string }{
		{
			` { "op":"put", "id":1, "key":"a\"\n", "value": {"x": [1, null]} , "unknown":0}`,
			`{"type":"ack","id":1,"version":1,"epoch":2}`,
			`{"type":"update","op":"put","object":"","key":"a\"\n","value":{"x":[1,null]},"version":1,"epoch":2}`,
		},
		{
			`{"op":"append","id":-2,"object":"doc-7/comments","value":null}`,
			`{"type":"ack","id":-2,"key":"00000000000000000002","version":2,"epoch":3}`,
			`{"type":"update","op":"append","object":"doc-7/comments","key":"00000000000000000002","value":null,"version":2,"epoch":3}`,
		},
		{
			`{"op":"get","id":3,"object":"doc-7/comments"}`,
			`{"type":"snapshot","id":3,"object":"doc-7/comments","version":2,"epoch":4,"entries":{"00000000000000000002":null}}`, "",
		},
		{`{"op":"get","id":4}`, `{"type":"snapshot","id":4,"object":"","version":2,"epoch":5,"entries":{"a\"\n":{"x":[1,null]}}}`, ""},
		{`{"op":"get","id":5,"object":"absent"}`, `{"type":"snapshot","id":5,"object":"absent","version":2,"epoch":6,"entries":{}}`, ""},
		{
			`{"op":"delete","id":6,"object":"","key":"a\"\n"}`,
			`{"type":"ack","id":6,"version":3,"epoch":7}`,
			`{"type":"update","op":"delete","object":"","key":"a\"\n","version":3,"epoch":7}`,
		},
		{`{"op":"get","id":7}`, `{"type":"snapshot","id":7,"object":"","version":3,"epoch":8,"entries":{}}`, ""},
	} {
		room.Crash()
		sender.SendText(step.command)
		require.JSONEq(t, step.reply, strings.Join(sender.ReceiveText(), ""))
		require.JSONEq(t, "["+step.update+"]", "["+strings.Join(peer.ReceiveText(), ",")+"]")
	}
}

func TestInvalidFramesGetAnErrorAndChangeNothing(t *testing.T) {
	room := roomtest.New(t, whiteboard.Type)
	client, _ := joinBoard(t, room)
	for frame, expected := range map[string]string{
		``: "not JSON",
		`{"op":"put","id":5,"key":"k","value":01}`:                    "not JSON",
		`{"op":"put","id":5,"key":"k","value":1}}`:                    "not JSON",
		strings.Repeat("[", 1<<20):                                    "not JSON",
		`[]`:                                                          "not a JSON object",
		`{"id":5}`:                                                    "op must be",
		`{"op":"put","key":"k","value":1}`:                            "needs an id",
		`{"op":"put","id":1.5,"key":"k","value":1}`:                   "id must be an integer",
		`{"op":"put","id":5,"value":1}`:                               "needs a key",
		`{"op":"put","key":7,"id":5,"value":1}`:                       "key must be a string, not 7",
		`{"op":"append","id":5}`:                                      "needs a value",
		`{"op":"get","id":5,"limit":0}`:                               "limit must be",
		`{"op":"get","id":5,"object":"a//b"}`:                         "child name",
		`{"op":"get","id":5,"object":"1/2/3/4/5/6/7/8/9"}`:            "depth is 9",
		`{"op":"cursor","value":` + newString(5000) + `}`:             "presence size",
		`{"op":"append","id":5,"value":` + newString(3<<20) + `}`:     "value size",
		`{"op":"put","id":5,"value":1,"key":` + newString(1025) + `}`: "key size is 1025",
	} {
		reply := sendCommand(t, client, "%s", frame)
		require.Equal(t, "error", reply.Type)
		require.Contains(t, reply.Message, expected)
		require.Equal(t, strings.Contains(frame, `"id":5`) && json.Valid([]byte(frame)), reply.ID == 5, expected)
	}
	client.Send(roomd.Binary([]byte(`{"op":"get","id":1}`)))
	require.Equal(t, "error", receiveOne(t, client).Type)
	_, snapshot := joinBoard(t, room)
	require.Zero(t, snapshot.Version)
	require.Empty(t, snapshot.Entries)
}

func TestMergeChangesOnlyItsFieldsAndChecksItsPreconditions(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		client, _ := joinBoard(t, room)
		sendCommand(t, client, `{"op":"put","id":1,"key":"null","value":null}`)
		sendCommand(t, client, `{"op":"put","id":1,"key":"k","value": {"a":"\u003c","b":[1, 2],"c":12345678901234567890}}`)
		peer, _ := joinBoard(t, room)
		for fields, expected := range map[string]string{
			`"key":"absent","value":{}`:                      "entry does not exist",
			`"key":"null","value":{}`:                        "not a JSON object",
			`"key":"k","value":{},"object":"absent"`:         "object does not exist",
			`"key":"k","value":null`:                         "must be JSON objects",
			`"key":"k","value":{},"expected":[]`:             "must be JSON objects",
			`"key":"k","value":{"a":0},"expected":{"b":[1]}`: `field "b"`,
			`"key":"k","value":{"a":0},"expected":{"d":0}`:   `field "d"`,
		} {
			require.Contains(t, sendCommand(t, client, `{"op":"merge","id":2,%s}`, fields).Message, expected)
		}
		ack := sendCommand(t, client, `{"op":"merge","id":3,"key":"k","value":{"b":"<","d":null},"expected":{"a":"<","b":[1,2.0],"d":null}}`)
		require.Equal(t, message{Type: "ack", ID: 3, Version: 3}, ack)
		updates := peer.ReceiveText()
		require.Len(t, updates, 1)
		require.Contains(t, updates[0], `"op":"put"`)
		require.Contains(t, updates[0], `"value":{"a":"\u003c","b":"<","c":12345678901234567890,"d":null}}`)
	})
}

// newString returns the JSON text of a string with the given length.
func newString(length int) string { return `"` + strings.Repeat("x", length) + `"` }

func TestCursorAndLeaveNameTheSocketOfTheFirstSnapshot(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		sender, snapshot := joinBoard(t, room)
		peer, _ := joinBoard(t, room)
		sender.SendText(`{"op":"cursor","value":[1,2]}`)
		require.JSONEq(t, `{"type":"cursor","socket":"`+snapshot.Socket+`","value":[1,2]}`, string(peer.ListPresence()[0].Data))
		require.Empty(t, sender.Receive())
		sender.Close(roomd.CloseAbnormal, "")
		require.Equal(t, message{Type: "leave", Socket: snapshot.Socket}, receiveOne(t, peer))
	})
}

func TestLargeRoomAnnouncesOnlyTheLeavesOfSocketsWithACursor(t *testing.T) {
	for socketCount, isLarge := range map[int]bool{10_000: false, 10_200: true} {
		room := roomtest.New(t, whiteboard.Type)
		var clients []*roomtest.Client
		for range socketCount {
			client, _ := joinBoard(t, room)
			clients = append(clients, client)
		}
		observer, pointer := clients[0], clients[1]
		pointer.SendText(`{"op":"cursor","value":[1,2]}`)
		for _, client := range clients[2:302] {
			client.Close(roomd.CloseAbnormal, "")
		}
		if leaveCount := len(observer.Receive()); isLarge {
			require.Less(t, leaveCount, 100)
		} else {
			require.Equal(t, 300, leaveCount)
		}
		pointer.Close(roomd.CloseAbnormal, "")
		require.Equal(t, "leave", receiveOne(t, observer).Type)
	}
}

func TestAppendedKeySortsLast(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		client, _ := joinBoard(t, room)
		for index, key := range []string{"", "0", "99999999999999999999", "a", "zz", strings.Repeat("é", 512), "b"} {
			sendCommand(t, client, `{"op":"put","id":1,"key":%q,"value":"put"}`, key)
			for repetition := range 3 {
				value := fmt.Sprint(index, repetition)
				sendCommand(t, client, `{"op":"append","id":1,"value":%q}`, value)
				entries := sendCommand(t, client, `{"op":"get","id":1}`).Entries
				lastKey := slices.Max(slices.Collect(maps.Keys(entries)))
				require.Equal(t, value, entries[lastKey])
				require.LessOrEqual(t, len(lastKey), 1044)
				require.Len(t, entries, 4*index+repetition+2)
			}
		}
	})
}

func TestGetPagesInBothDirections(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		client, _ := joinBoard(t, room)
		for _, key := range "abcde" {
			sendCommand(t, client, `{"op":"put","id":1,"object":"chat","key":"%c","value":0}`, key)
		}
		for fields, expected := range map[string]string{
			`"limit":2`:                             "ab true",
			`"limit":3,"after":"b"`:                 "cde false",
			`"limit":2,"reverse":true`:              "de true",
			`"limit":2,"reverse":true,"before":"b"`: "a false",
			`"after":"e"`:                           " false",
		} {
			page := sendCommand(t, client, `{"op":"get","id":1,"object":"chat",%s}`, fields)
			require.Equal(t, expected, fmt.Sprint(strings.Join(slices.Sorted(maps.Keys(page.Entries)), ""), " ", page.More), fields)
		}
	})
}

func TestSegmentedSnapshotsMatchAModel(t *testing.T) {
	room, random, model := roomtest.New(t, whiteboard.Type), rand.New(rand.NewPCG(1, 2)), map[string]any{}
	client, _ := joinBoard(t, room)
	for round := range 150 {
		// Runs of consecutive keys empty and split whole segments, the first one included.
		firstKey, isDelete := random.IntN(60)-10, random.IntN(5) < 2
		for index := firstKey; index < firstKey+20; index++ {
			key := fmt.Sprintf("%02d", max(0, index))
			if isDelete {
				delete(model, key)
				sendCommand(t, client, `{"op":"delete","id":1,"key":%q}`, key)
			} else {
				model[key] = strings.Repeat(fmt.Sprint(round%10), random.IntN(16<<10))
				sendCommand(t, client, `{"op":"put","id":1,"key":%q,"value":"%s"}`, key, model[key])
			}
		}
		require.True(t, maps.Equal(model, sendCommand(t, client, `{"op":"get","id":1}`).Entries), "round %d", round)
	}
}

func TestFullBoardRefusesGrowthAndAcceptsDeletion(t *testing.T) {
	smallBoard := *whiteboard.Type
	smallBoard.MaxStorageSize = 1000
	roomtest.Run(t, &smallBoard, func(t *testing.T, room *roomtest.Room) {
		client, _ := joinBoard(t, room)
		const put = `{"op":"put","id":1,"key":%q,"value":%s}`
		require.Equal(t, 1, sendCommand(t, client, put, "a", newString(600)).Version)
		require.Contains(t, sendCommand(t, client, put, "b", newString(600)).Message, "room storage size")
		require.Equal(t, 2, sendCommand(t, client, `{"op":"delete","id":1,"key":"a"}`).Version)
		require.Equal(t, 3, sendCommand(t, client, put, "b", newString(600)).Version)
	})
}

func FuzzFrame(f *testing.F) {
	f.Add(`{"op":"put","id":1,"object":"a/b","key":"\ud83d\u0000<","value":[{"a":"\\\""},-1e5]}`)
	f.Add(`{"value" : true , "op":"append","id":0}`)
	f.Add(`{"op":"get","id":1,"limit":1,"after":"a","before":"b","reverse":true}`)
	f.Add(`{"op":"merge","id":1,"key":"k","value":{"a":1},"expected":{"a":null}}`)
	f.Fuzz(func(t *testing.T, frame string) {
		if !utf8.ValidString(frame) {
			t.Skip("a gateway refuses text that is not UTF-8")
		}
		room := roomtest.New(t, whiteboard.Type)
		sender, peer := room.Connect(), room.Connect()
		sender.SendText(frame)
		require.True(t, sender.IsOpen())
		replies := sender.ReceiveText()
		require.Equal(t, !json.Valid([]byte(frame)), slices.Contains(replies, `{"type":"error","message":"frame is not JSON text"}`))
		for _, text := range slices.Concat(replies, peer.ReceiveText(), room.Connect().ReceiveText()) {
			require.True(t, json.Valid([]byte(text)), text)
		}
	})
}
