package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
)

// fastSenderRoom has the frames and replies of a burstRoom, but its costly turns write no padding, so they share batches.
type fastSenderRoom struct {
	burstRoom
}

func (h *fastSenderRoom) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	number, cost, _ := strings.Cut(string(frame.Data), " ")
	duration, _ := time.ParseDuration(cost)
	h.process.UseCPU(duration)
	return h.burstRoom.OnFrame(room, socket, roomd.Frame{Data: []byte(number)})
}

// runEditorsWithFastSenders sends a cheap frame from each of 150 editors every 200 ms. On another gateway,
// each of senderCount sockets keeps 100 frames in flight, whose turns take 3 ms. No editor may close.
func runEditorsWithFastSenders(t *testing.T, senderCount int) {
	const (
		editorCount, inFlightCount = 150, 100
		period, editInterval       = 20 * time.Millisecond, 200 * time.Millisecond
		periodsPerEdit             = int(editInterval / period)
	)
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 2, hasNoDiskFaults: true})
	s := &burstScenario{countedRoom: countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t: t}
	handler := new(fastSenderRoom)
	handler.process = s.startCustomHost(t, "custom", &roomd.Type{Name: "burst", New: func(roomd.Object) (roomd.Handler, error) { return handler, nil }})
	s.world.RunFor(time.Second)
	var senders, editors []*burstClient
	for range senderCount {
		senders = append(senders, s.joinRoom(0))
	}
	s.gatewayIndex = 1
	for range editorCount {
		editors = append(editors, &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")})
	}
	s.world.RunFor(time.Second)
	for periodIndex := range int(25 * time.Second / period) {
		for _, sender := range senders {
			sender.sendFrames(inFlightCount-sender.sentCount+len(sender.messages), 3*time.Millisecond)
		}
		for index, editor := range editors {
			if editor.closeCode != 0 {
				t.Fatalf("editor %d closed with %d after %v", index, editor.closeCode, time.Duration(periodIndex)*period)
			}
			if index%periodsPerEdit == periodIndex%periodsPerEdit {
				editor.sendFrames(1, 0)
			}
		}
		s.world.RunFor(period)
	}
	for _, editor := range editors {
		editor.requireOrderedReplies(t)
		require.LessOrEqual(t, editor.sentCount-len(editor.messages), int(7*time.Second/editInterval), "the unanswered frames")
	}
}

// A credit that both gateways shared would fall below the editors' 750 events per second.
func TestFastSendersCloseNoEditorOfAnotherGateway(t *testing.T) {
	t.Parallel()
	runEditorsWithFastSenders(t, 5)
}

func TestManyEditorsStayOpenWithoutFastSenders(t *testing.T) {
	t.Parallel()
	runEditorsWithFastSenders(t, 0)
}
