package sim

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// burstRoom is a room whose frames are "NUMBER DURATION". A turn uses DURATION of CPU time and
// replies with the number of frames that the socket has stored, so a reply reveals a gap or a duplicate.
type burstRoom struct {
	roomd.BaseHandler
	process *simenv.Process
}

// useCPU also ends the batch, by the size of its writes. The simulator runs a batch in one step, so a host cannot interrupt it.
func (h *burstRoom) useCPU(room roomd.Object, cost string) error {
	duration, _ := time.ParseDuration(cost)
	if duration == 0 {
		return nil
	}
	h.process.UseCPU(duration)
	padding := make([]byte, 128<<10)
	return errors.Join(room.Storage().Put("first padding", padding), room.Storage().Put("second padding", padding))
}

func (h *burstRoom) OnOpen(room roomd.Object, _ roomd.Socket, request *roomd.Request) error {
	return h.useCPU(room, request.Query.Get("cost"))
}

func (h *burstRoom) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	number, cost, _ := strings.Cut(string(frame.Data), " ")
	stored, _ := room.Storage().Get(socket.ID())
	count, _ := strconv.Atoi(string(stored))
	if err := errors.Join(h.useCPU(room, cost), room.Storage().Put(socket.ID(), []byte(strconv.Itoa(count+1)))); err != nil {
		return err
	}
	return socket.Send(roomd.Frame{Data: fmt.Append(nil, number, " ", count)})
}

type burstScenario struct {
	countedRoom
	t     *testing.T
	owner *simenv.Process
}

type burstClient struct {
	*recordingClient
	sentCount int
}

func startBurstScenario(t *testing.T, gatewayCount int) *burstScenario {
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: gatewayCount, hasNoDiskFaults: true})
	s := &burstScenario{countedRoom: countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t: t}
	s.owner = s.addHost("custom")
	return s
}

func (s *burstScenario) addHost(name string) *simenv.Process {
	handler := new(burstRoom)
	handler.process = s.startCustomHost(s.t, name, &roomd.Type{Name: "burst", New: func(roomd.Object) (roomd.Handler, error) { return handler, nil }})
	s.world.RunFor(time.Second)
	return handler.process
}

func (s *burstScenario) resetHostLinks() {
	s.world.Network.ResetConnections(func(dialer, listener *simenv.Process) bool {
		return dialer.Machine() == "gateway-0" && listener.Machine() == "custom"
	})
}

func (s *burstScenario) joinRoom(gatewayIndex int) *burstClient {
	s.gatewayIndex = gatewayIndex
	defer s.world.RunFor(200 * time.Millisecond)
	return &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")}
}

func (c *burstClient) sendFrames(count int, cost time.Duration) {
	for range count {
		c.Send(fmt.Append(nil, c.sentCount, " ", cost), false)
		c.sentCount++
	}
}

func (c *burstClient) requireOrderedReplies(t *testing.T) {
	for index, message := range c.messages {
		require.Equal(t, fmt.Sprint(index, " ", index), message)
	}
}

// runEditors sends a cheap frame from each editor every 100 ms for 12 s, and requires each reply within maxWait.
func (s *burstScenario) runEditors(maxWait time.Duration, editors ...*burstClient) {
	const period = 100 * time.Millisecond
	for range 12 * time.Second / period {
		for index, editor := range editors {
			require.Zero(s.t, editor.closeCode, "the close code of editor %d", index)
			require.LessOrEqual(s.t, time.Duration(editor.sentCount-len(editor.messages))*period, maxWait, "the wait of editor %d", index)
			editor.sendFrames(1, 0)
		}
		s.world.RunFor(period)
	}
	for _, editor := range editors {
		editor.requireOrderedReplies(s.t)
	}
}

func TestBurstDoesNotStarveOtherEditors(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cheapCount    int
		cost, maxWait time.Duration
		disconnects   bool
	}{
		"after cheap frames":          {cheapCount: 300, cost: 45 * time.Millisecond, maxWait: 2 * time.Second},
		"of a disconnected sender":    {cost: 45 * time.Millisecond, maxWait: 2 * time.Second, disconnects: true},
		"of long turns":               {cost: 1500 * time.Millisecond, maxWait: 7 * time.Second},
		"of long turns after cheap":   {cheapCount: 300, cost: 1500 * time.Millisecond, maxWait: 7 * time.Second},
		"of turns near their timeout": {cost: 4 * time.Second, maxWait: 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startBurstScenario(t, 2)
			sender, neighbor, remote := s.joinRoom(0), s.joinRoom(0), s.joinRoom(1)
			sender.sendFrames(test.cheapCount, 0)
			sender.sendFrames(400, test.cost)
			s.world.RunFor(100 * time.Millisecond)
			if test.disconnects {
				sender.Conn().Close()
			}
			s.runEditors(test.maxWait, neighbor, remote)
			sender.requireOrderedReplies(t)
		})
	}
}

func TestRecalledFramesRunOnceAndInOrder(t *testing.T) {
	t.Parallel()
	s := startBurstScenario(t, 1)
	sender, neighbor := s.joinRoom(0), s.joinRoom(0)
	sender.sendFrames(300, 0)
	sender.sendFrames(200, 20*time.Millisecond)
	s.runEditors(2*time.Second, neighbor)
	sender.requireOrderedReplies(t)
	assert.Len(t, sender.messages, sender.sentCount)
}

func TestRecallsSurviveResetLinks(t *testing.T) {
	t.Parallel()
	for period := 230 * time.Millisecond; period < 600*time.Millisecond; period += 37 * time.Millisecond {
		s := startBurstScenario(t, 1)
		clients := []*burstClient{s.joinRoom(0), s.joinRoom(0)}
		for range 8 {
			clients[0].sendFrames(12, 40*time.Millisecond)
			s.world.RunFor(10 * time.Millisecond)
			clients[1].sendFrames(3, 0)
			s.world.RunFor(period)
			s.resetHostLinks()
			s.world.RunFor(time.Second)
		}
		for _, client := range clients {
			client.requireOrderedReplies(t)
			require.Len(t, client.messages, client.sentCount)
		}
	}
}

func TestRecallsSurviveTheCrashOfTheOwner(t *testing.T) {
	t.Parallel()
	for delay := 20 * time.Millisecond; delay < time.Second; delay += 61 * time.Millisecond {
		s := startBurstScenario(t, 1)
		sender, neighbor := s.joinRoom(0), s.joinRoom(0)
		s.addHost("successor")
		sender.sendFrames(300, 0)
		sender.sendFrames(100, 20*time.Millisecond)
		s.world.RunFor(10 * time.Millisecond)
		neighbor.sendFrames(3, 0)
		s.world.RunFor(delay)
		s.owner.Kill()
		s.runEditors(2*time.Second, neighbor)
		sender.requireOrderedReplies(t)
		require.Len(t, sender.messages, sender.sentCount)
	}
}

// The editors send more frames during one turn than their gateway may have in flight.
func TestLongTurnsDoNotStarveManyEditorsOfAnotherGateway(t *testing.T) {
	t.Parallel()
	s := startBurstScenario(t, 2)
	sender := s.joinRoom(0)
	var editors []*burstClient
	for range 40 {
		editors = append(editors, s.joinRoom(1))
	}
	sender.sendFrames(400, 1500*time.Millisecond)
	s.runEditors(4*time.Second, editors...)
}

func TestBurstThatWasSentTwiceDoesNotStarveAnotherEditor(t *testing.T) {
	t.Parallel()
	s := startBurstScenario(t, 1)
	sender, neighbor := s.joinRoom(0), s.joinRoom(0)
	sender.sendFrames(300, 0)
	sender.sendFrames(400, 45*time.Millisecond)
	s.world.RunFor(100 * time.Millisecond)
	s.resetHostLinks()
	s.world.RunFor(time.Second)
	s.runEditors(2*time.Second, neighbor)
	sender.requireOrderedReplies(t)
}

func TestSlowOpensThroughManyGatewaysCloseNoEditor(t *testing.T) {
	t.Parallel()
	const gatewayCount = 6
	s := startBurstScenario(t, gatewayCount)
	editor := s.joinRoom(0)
	for index := range 20 * gatewayCount {
		s.gatewayIndex = index % gatewayCount
		s.dialTarget("/rooms/burst/a?cost=300ms", "")
	}
	s.world.RunFor(500 * time.Millisecond)
	for range 3 {
		editor.sendFrames(1, 0)
		require.True(t, s.world.RunUntil(5*time.Second, func() bool { return len(editor.messages) == editor.sentCount }), "no reply")
	}
}

// runWithLongTurns keeps one frame of cost outstanding for each sender, for duration.
func (s *burstScenario) runWithLongTurns(duration, cost time.Duration, senders ...*burstClient) {
	const period = 10 * time.Millisecond
	for range duration / period {
		for _, sender := range senders {
			if len(sender.messages) == sender.sentCount {
				sender.sendFrames(1, cost)
			}
		}
		s.world.RunFor(period)
	}
}

func TestRecallsDoNotStarveTheirOwnGateway(t *testing.T) {
	t.Parallel()
	const cost = 2500 * time.Millisecond
	for name, test := range map[string]struct {
		burstCount int
		burstCost  time.Duration
	}{"cheap excess": {3, 0}, "costly excess": {100, 45 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startBurstScenario(t, 2)
			senders, burster := []*burstClient{s.joinRoom(1), s.joinRoom(1)}, s.joinRoom(0)
			editors := []*burstClient{s.joinRoom(0), s.joinRoom(0), s.joinRoom(0), s.joinRoom(0), s.joinRoom(0)}
			s.runWithLongTurns(time.Second, cost, senders...)
			burster.sendFrames(test.burstCount, test.burstCost)
			s.runWithLongTurns(500*time.Millisecond, cost, senders...)
			for index, editor := range editors {
				editor.sendFrames(1, 0)
				s.runWithLongTurns(cost, cost, senders...)
				if index >= 2 {
					require.Len(t, editors[index-2].messages, 1, "the replies to editor %d after three long turns", index-2)
				}
			}
			burster.requireOrderedReplies(t)
		})
	}
}

func TestReattachedGatewayGetsMoreThanOneEventPerLongTurn(t *testing.T) {
	t.Parallel()
	const cost = 330 * time.Millisecond
	s := startBurstScenario(t, 2)
	senders := []*burstClient{s.joinRoom(1), s.joinRoom(1), s.joinRoom(1)}
	var editors []*burstClient
	for range 8 {
		editors = append(editors, s.joinRoom(0))
	}
	for round := range 15 {
		for index, editor := range editors {
			require.Less(t, editor.sentCount-len(editor.messages), 5, "the unanswered frames of editor %d", index)
			editor.sendFrames(1, 0)
			s.runWithLongTurns(120*time.Millisecond, cost, senders...)
		}
		if round == 2 {
			s.resetHostLinks()
		}
	}
}

// A credit that all gateways shared would fall to about ten events per second.
func TestSlowTurnsDoNotLimitTheCreditOfAnotherGateway(t *testing.T) {
	t.Parallel()
	s := startBurstScenario(t, 2)
	sender := s.joinRoom(0)
	var editors []*burstClient
	for range 40 {
		editors = append(editors, s.joinRoom(1))
	}
	sender.sendFrames(400, 100*time.Millisecond)
	s.runEditors(500*time.Millisecond, editors...)
}

// As events, these frames would exceed the room's input limit.
func TestBacklogsOfDisconnectedSendersDoNotBlockAnEditor(t *testing.T) {
	t.Parallel()
	s := startBurstScenario(t, 1)
	editor, senders := s.joinRoom(0), []*burstClient{s.joinRoom(0), s.joinRoom(0), s.joinRoom(0)}
	for _, sender := range senders {
		sender.sendFrames(20_000, 20*time.Millisecond)
	}
	s.world.RunFor(500 * time.Millisecond)
	for _, sender := range senders {
		sender.Conn().Close()
	}
	s.runEditors(5*time.Second, editor)
}
