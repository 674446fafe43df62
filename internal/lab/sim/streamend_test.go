package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Each batch takes 2 ms to reach a worker and return, as on a saturated machine.
func TestClosesOfAnIsolatedGatewayBarelyDelayARoom(t *testing.T) {
	t.Parallel()
	const socketCount = 1600
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 2, computeLatency: simenv.Latency{Min: 2 * time.Millisecond}})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	editor := r.dialClient("")
	r.gatewayIndex = 1
	for range socketCount {
		r.dialClient("")
	}
	c.world.RunFor(5 * time.Second)
	heal := c.blockRoutes(func(from, to *machine) bool { return from.name == "gateway-1" || to.name == "gateway-1" })
	c.world.RunFor(2 * protocol.HandoffDeadline)
	heal()

	countMessages := func(kind string) int {
		return slicesx.Count(editor.messages, func(message string) bool { return strings.HasPrefix(message, `{"type":"`+kind) })
	}
	for index := range 20 {
		editor.Send([]byte(`{"op":"put","id":1,"key":"k","value":1}`), false)
		c.world.RunFor(250 * time.Millisecond)
		require.Equal(t, index+1, countMessages("ack"), "after %d leaves", countMessages("leave"))
	}
	require.Equal(t, socketCount, countMessages("leave"))
}

// slowCloseRoom is a burstRoom whose close handlers take closeCost. It stores its opens and closes, and answers the frame "log" with them.
type slowCloseRoom struct {
	burstRoom
	closeCost time.Duration
}

func (h *slowCloseRoom) appendLog(room roomd.Object, entry string) error {
	log, _ := room.Storage().Get("log")
	return room.Storage().Put("log", append(slices.Clone(log), entry+" "...))
}

func (h *slowCloseRoom) OnOpen(room roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return h.appendLog(room, "open:"+socket.ID())
}

func (h *slowCloseRoom) OnClose(room roomd.Object, socket roomd.Socket, _ roomd.CloseStatus) error {
	if err := h.useCPU(room, h.closeCost.String()); err != nil {
		return err
	}
	return h.appendLog(room, "close:"+socket.ID())
}

func (h *slowCloseRoom) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if string(frame.Data) != "log" {
		return h.burstRoom.OnFrame(room, socket, frame)
	}
	log, _ := room.Storage().Get("log")
	return socket.Send(roomd.Frame{Data: slices.Clone(log)})
}

func (s *burstScenario) addSlowCloseHost(name string, closeCost time.Duration) {
	handler := &slowCloseRoom{closeCost: closeCost}
	handler.process = s.startCustomHost(s.t, name, &roomd.Type{Name: "burst", New: func(roomd.Object) (roomd.Handler, error) { return handler, nil }})
	s.owner = handler.process
	s.world.RunFor(time.Second)
}

func startSlowCloseScenario(t *testing.T, closeCost time.Duration) *burstScenario {
	return startSlowCloseCluster(t, 2, closeCost)
}

func startSlowCloseCluster(t *testing.T, gatewayCount int, closeCost time.Duration) *burstScenario {
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: gatewayCount, gatewayTimeout: 2 * time.Second, hasNoDiskFaults: true})
	s := &burstScenario{countedRoom: countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t: t}
	s.addSlowCloseHost("custom", closeCost)
	return s
}

func (s *burstScenario) readLog(client *burstClient) []string {
	client.messages = nil
	client.Send([]byte("log"), false)
	require.True(s.t, s.world.RunUntil(time.Second, func() bool { return len(client.messages) > 0 }), "no reply")
	return strings.Fields(client.messages[0])
}

func TestClosesOfACrashedGatewayShareTimeWithOtherGateways(t *testing.T) {
	t.Parallel()
	const viewerCount = 150
	const closeCost = 100 * time.Millisecond
	s := startSlowCloseScenario(t, closeCost)
	s.gatewayIndex = 1
	for range viewerCount - 1 {
		s.dialTarget("/rooms/burst/a", "")
	}
	s.world.RunFor(2 * time.Second)
	lastViewer := s.dialTarget("/rooms/burst/a", "roomd.v1")
	s.world.RunFor(time.Second)
	editors := []*burstClient{s.joinRoom(0), s.joinRoom(0), s.joinRoom(0)}
	observer := s.joinRoom(0)
	s.addSlowCloseHost("successor", closeCost)
	opens := s.readLog(observer)

	s.cluster.findMachine("gateway-1").killProcess()
	s.runEditors(time.Second, editors...)

	// The session resumes, and the room moves, before the closes have reached the session's socket.
	lastClose := strings.Replace(opens[viewerCount-1], "open", "close", 1)
	log := s.readLog(observer)
	require.Greater(t, len(log), len(opens)+viewerCount/3, "the entries after 12 s")
	require.NotContains(t, log, lastClose)
	s.dialTarget("/rooms/burst/a?roomd_session="+decodeFirstWelcome(t, lastViewer.messages).Session, "roomd.v1")
	s.world.RunFor(time.Second)
	moveError := errors.New("the move has not finished")
	admin.Start(s.cluster.operator, admin.Move, admin.MoveRequest{Room: "burst/a", Target: "successor"}, 2*time.Second, func(_ admin.MoveResult, err error) { moveError = err })
	s.runEditors(time.Second, s.joinRoom(0))
	require.NoError(t, moveError)

	log = s.readLog(observer)[len(opens):]
	resumeIndex := slices.IndexFunc(log, func(entry string) bool { return strings.HasPrefix(entry, "open") })
	require.Equal(t, lastClose, log[resumeIndex-1])
	var expectedCloses []string
	for _, open := range opens[:viewerCount] {
		expectedCloses = append(expectedCloses, strings.Replace(open, "open", "close", 1))
	}
	require.ElementsMatch(t, expectedCloses, slices.DeleteFunc(log, func(entry string) bool { return strings.HasPrefix(entry, "open") }))
}

func TestClosesOfLeavingViewersShareTimeWithTheEditorsOfTheirGateway(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*burstClient){
		"by disconnecting":   func(viewer *burstClient) { viewer.Conn().Abort() },
		"after a last frame": func(viewer *burstClient) { viewer.sendFrames(1, 0); viewer.Conn().Close() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const viewerCount = 300
			s := startSlowCloseScenario(t, 30*time.Millisecond)
			var viewers []*burstClient
			for range viewerCount {
				viewers = append(viewers, &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")})
			}
			s.world.RunFor(3 * time.Second)
			editors := []*burstClient{s.joinRoom(0), s.joinRoom(0)}
			for _, viewer := range viewers {
				leave(viewer)
			}
			s.runEditors(4*time.Second, editors...)
			s.world.RunFor(10 * time.Second)
			require.Len(t, s.readLog(editors[0]), 2*viewerCount+len(editors), "the opens and closes")
		})
	}
}

func TestClosesOfLeavingViewersShareTimeWithManyEditors(t *testing.T) {
	t.Parallel()
	const viewerCount, editorCount = 150, 60
	s := startSlowCloseScenario(t, 100*time.Millisecond)
	var clients []*burstClient
	for range viewerCount + editorCount {
		clients = append(clients, &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")})
	}
	s.world.RunFor(3 * time.Second)
	for _, viewer := range clients[:viewerCount] {
		viewer.Conn().Abort()
	}
	for range 20 {
		for _, editor := range clients[viewerCount:] {
			require.Zero(t, editor.closeCode)
			editor.sendFrames(1, 0)
		}
		s.world.RunFor(time.Second)
	}
	s.world.RunFor(15 * time.Second)
	require.Len(t, s.readLog(clients[viewerCount]), 2*viewerCount+editorCount, "the opens and closes")
}

// endStreamOfViewers pauses the host until gateway 1 has closed its viewers. It returns editors that have then joined through gateway 0.
func (s *burstScenario) endStreamOfViewers(viewerCount, editorCount int) (editors []*burstClient) {
	s.gatewayIndex = 1
	var viewer *recordingClient
	for range viewerCount {
		viewer = s.dialTarget("/rooms/burst/a", "")
	}
	s.world.RunFor(3 * time.Second)
	s.owner.Pause()
	s.world.RunFor(3 * time.Second)
	s.owner.Resume()
	require.NotZero(s.t, viewer.closeCode)
	s.gatewayIndex = 0
	for range editorCount {
		editors = append(editors, &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")})
	}
	s.world.RunFor(500 * time.Millisecond)
	return editors
}

func TestJoinBehindAStreamEndSucceedsInABusyRoom(t *testing.T) {
	t.Parallel()
	s := startSlowCloseScenario(t, 25*time.Millisecond)
	editors := s.endStreamOfViewers(200, 8)
	joiner := s.joinRoom(1)
	for range 100 {
		for _, editor := range editors {
			if len(editor.messages) == editor.sentCount {
				editor.sendFrames(1, 10*time.Millisecond)
			}
		}
		s.world.RunFor(125 * time.Millisecond)
	}
	require.Zero(t, joiner.closeCode)
	require.NotEmpty(t, s.readLog(joiner))
}

func TestJoinsBehindALongStreamEndCloseNoEditorOfAnotherGateway(t *testing.T) {
	t.Parallel()
	s := startSlowCloseScenario(t, 50*time.Millisecond)
	editors := s.endStreamOfViewers(500, 6)
	s.gatewayIndex = 1
	const period = 125 * time.Millisecond
	var maxWait time.Duration
	for index := range 240 {
		if index%8 == 0 {
			s.dialTarget("/rooms/burst/a", "")
		}
		for _, editor := range editors {
			require.Zero(t, editor.closeCode)
			maxWait = max(maxWait, time.Duration(editor.sentCount-len(editor.messages))*period)
			editor.sendFrames(1, 10*time.Millisecond)
		}
		s.world.RunFor(period)
	}
	require.Less(t, maxWait, 5*time.Second)
}

func TestLongClosesOfAStreamEndDoNotThrottleOtherGateways(t *testing.T) {
	t.Parallel()
	const period = 250 * time.Millisecond
	s := startSlowCloseScenario(t, 150*time.Millisecond)
	editors := s.endStreamOfViewers(170, 100)
	s.world.RunFor(3 * time.Second)
	for range 80 {
		for _, editor := range editors {
			require.Zero(t, editor.closeCode)
			require.LessOrEqual(t, time.Duration(editor.sentCount-len(editor.messages))*period, 2*time.Second)
			editor.sendFrames(1, 0)
		}
		s.world.RunFor(period)
	}
}
