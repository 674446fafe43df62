package whiteboard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newFilledHost returns a whiteboard with socket 1 open and entryCount entries in the given object.
func newFilledHost(t testing.TB, object string, entryCount, valueSize int) *apptest.Host {
	application, err := roomd.NewApplication(whiteboard.Type)
	require.NoError(t, err)
	host := apptest.NewHost(application, "whiteboard/test", nil)
	host.RunTurn(newSocketEvent(protocol.EventOpen, 1))
	for index := range entryCount {
		host.RunTurn(newPutEvent(object, index, valueSize))
	}
	return host
}

func newSocketEvent(kind protocol.EventKind, socket protocol.SocketID) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: kind, Socket: socket, Request: &protocol.Request{}}}
}

func newFrameEvent(format string, arguments ...any) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Socket: 1, Payload: fmt.Appendf(nil, format, arguments...)}}
}

func newPutEvent(object string, index, valueSize int) app.Event {
	return newFrameEvent(`{"op":"put","id":%d,"object":%q,"key":"shape-%07d","value":%s}`, index, object, index, newString(valueSize))
}

func TestEditWritesItsEntryAndTheVersionAndACursorWritesNothing(t *testing.T) {
	host := newFilledHost(t, "", 1, 128)
	require.Len(t, host.RunTurn(newPutEvent("", 1, 128)).Writes, 2)
	cursor := host.RunTurn(newFrameEvent(`{"op":"cursor","value":1}`))
	require.Equal(t, &app.Effects{Presence: cursor.Presence[:1]}, cursor)
}

func TestJoinsShareTheSegmentsThatWereNotEdited(t *testing.T) {
	const entryCount, valueSize, joinCount = 4096, 1024, 20
	host := newFilledHost(t, "", entryCount, valueSize)
	distinctParts, distinctSize := map[*byte]bool{}, 0
	for join := range joinCount {
		host.RunTurn(newPutEvent("", join*199, valueSize))
		for _, part := range host.RunTurn(newSocketEvent(protocol.EventOpen, protocol.SocketID(2+join))).Outputs[2].Blob.Parts {
			if !distinctParts[&part[0]] {
				distinctParts[&part[0]] = true
				distinctSize += len(part)
			}
		}
	}
	require.Greater(t, distinctSize, entryCount*valueSize)
	require.Less(t, distinctSize, entryCount*valueSize*3/2)
}

func TestLatestPageAndAppendLoadLittleOfALongLog(t *testing.T) {
	host := newFilledHost(t, "chat", 20_000, 100)
	host.CrashRoom()
	host.RunTurn(newFrameEvent(`{"op":"append","id":1,"object":"chat","value":"latest"}`))
	page := host.RunTurn(newFrameEvent(`{"op":"get","id":1,"object":"chat","reverse":true,"limit":50}`))
	require.Contains(t, string(page.Outputs[0].Payload), "latest")
	require.LessOrEqual(t, host.Store.LoadCount, 2)
	require.Less(t, host.Store.LoadedBytes, 200<<10)
}

// benchmarkTurns reports the cost of turnsPerOperation events, taken from events cyclically.
// The turns do not commit, so the events must have the same result in any repetition.
func benchmarkTurns(b *testing.B, host *apptest.Host, turnsPerOperation int, events ...app.Event) {
	var effects app.Effects
	b.ReportAllocs()
	for index := 0; b.Loop(); {
		for range turnsPerOperation {
			effects = app.Effects{Writes: effects.Writes[:0], Outputs: effects.Outputs[:0], Presence: effects.Presence[:0]}
			if err := host.Room.RunTurn(&events[index%len(events)], &effects); err != nil {
				b.Fatal(err)
			}
			index++
		}
	}
}

func BenchmarkPut(b *testing.B) {
	for _, input := range []struct {
		object                string
		entryCount, valueSize int
	}{{"", 100, 128}, {"", 100_000, 128}, {"chat", 100, 128}, {"1/2/3/4/5/6/7/8", 100, 128}, {"", 100, 100 << 10}, {"", 10, 1 << 20}} {
		b.Run(fmt.Sprintf("object=%q,entries=%d,value=%d", input.object, input.entryCount, input.valueSize), func(b *testing.B) {
			events := make([]app.Event, input.entryCount)
			for index := range events {
				events[index] = newPutEvent(input.object, index*7919%input.entryCount, input.valueSize)
			}
			benchmarkTurns(b, newFilledHost(b, input.object, input.entryCount, input.valueSize), 1, events...)
		})
	}
}

func BenchmarkCursor(b *testing.B) {
	benchmarkTurns(b, newFilledHost(b, "", 0, 0), 1, newFrameEvent(`{"op":"cursor","value":{"x":120,"y":340}}`))
}

func BenchmarkEditJoinAndLeave(b *testing.B) {
	for _, input := range []struct{ stateKiB, socketCount int }{{1, 5}, {1, 5000}, {10, 5}, {1 << 10, 5}, {64 << 10, 5}} {
		b.Run(fmt.Sprintf("KiB=%d,sockets=%d", input.stateKiB, input.socketCount), func(b *testing.B) {
			host := newFilledHost(b, "", 4*input.stateKiB, 240)
			for socket := range protocol.SocketID(input.socketCount) {
				host.RunTurn(newSocketEvent(protocol.EventOpen, 3+socket))
			}
			benchmarkTurns(b, host, 3, newPutEvent("", 0, 240), newSocketEvent(protocol.EventOpen, 2), newSocketEvent(protocol.EventClose, 2))
		})
	}
}

func BenchmarkWake(b *testing.B) {
	for _, input := range []struct {
		name, object          string
		entryCount, valueSize int
		event                 app.Event
	}{
		{"put,KiB=10", "", 40, 240, newPutEvent("", 0, 240)},
		{"put,KiB=65536", "", 256 << 10, 240, newPutEvent("", 0, 240)},
		{"join,KiB=65536", "", 256 << 10, 240, newSocketEvent(protocol.EventOpen, 2)},
		{"page,entries=1000000", "chat", 1_000_000, 50, newFrameEvent(`{"op":"get","id":1,"object":"chat","reverse":true,"limit":50}`)},
	} {
		b.Run(input.name, func(b *testing.B) {
			host := newFilledHost(b, input.object, input.entryCount, input.valueSize)
			host.Store.LoadCount = 0
			for b.Loop() {
				host.ReloadRoom()
				host.RunTurn(input.event)
			}
			b.ReportMetric(float64(host.Store.LoadCount)/float64(b.N), "loads/op")
		})
	}
}
