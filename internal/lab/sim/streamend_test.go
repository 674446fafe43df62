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
)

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
	s.world.RunFor(time.Second)
}

func startSlowCloseScenario(t *testing.T, closeCost time.Duration) *burstScenario {
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 2, gatewayTimeout: 2 * time.Second, hasNoDiskFaults: true})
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
