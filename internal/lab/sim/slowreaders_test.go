package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// floodRoom broadcasts each frame to the other sockets, and acknowledges it.
type floodRoom struct {
	roomd.BaseHandler
}

func (floodRoom) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if err := room.BroadcastExcept(socket, frame); err != nil {
		return err
	}
	return socket.Send(roomd.Frame{Data: []byte("ack")})
}

// floodScenario is a room with one sender. Each client has a machine, and so an identity, of its own.
type floodScenario struct {
	countedRoom
	sender       *recordingClient
	machineCount int
}

func startFloodScenario(t *testing.T) *floodScenario {
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 2, hasNoDiskFaults: true})
	s := &floodScenario{countedRoom: countedRoom{countedCluster: c}}
	s.startCustomHost(t, "custom", &roomd.Type{Name: "flood", New: func(roomd.Object) (roomd.Handler, error) { return floodRoom{}, nil }})
	s.world.RunFor(time.Second)
	s.sender = s.addClient(1, 0)[0]
	return s
}

// addClient opens socketCount sockets, which together read bytesPerSecond. Zero is no limit.
func (s *floodScenario) addClient(socketCount, bytesPerSecond int) (sockets []*recordingClient) {
	machine := fmt.Sprint("client-", s.machineCount)
	s.clientProcess, s.gatewayIndex = s.world.NewProcess(machine), s.machineCount%2
	s.machineCount++
	s.world.Network.RemoteAddresses[machine] = netip.MustParseAddrPort(fmt.Sprintf("192.0.2.%d:1024", s.machineCount))
	for range socketCount {
		sockets = append(sockets, s.dialTarget("/rooms/flood/a", ""))
	}
	s.world.RunFor(time.Second)
	if bytesPerSecond > 0 {
		s.world.Network.SetRouteBandwidth(fmt.Sprint("gateway-", s.gatewayIndex), machine, simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
	}
	return sockets
}

// sendFrames offers 100 frames of frameSize per second, of which at most 20 are unanswered. It returns the number of all answers so far.
func (s *floodScenario) sendFrames(frameSize int, duration time.Duration) int {
	const period = 10 * time.Millisecond
	sentCount := len(s.sender.messages)
	for range duration / period {
		if sentCount-len(s.sender.messages) < 20 {
			s.sender.Send(make([]byte, frameSize), true)
			sentCount++
		}
		s.world.RunFor(period)
	}
	return len(s.sender.messages)
}

// Without a throttle, each reader would be 8 MiB behind after 27 s.
func TestFloodBelowOneMebibytePerSecondClosesNoReader(t *testing.T) {
	t.Parallel()
	s := startFloodScenario(t)
	readers := append(s.addClient(1, 100<<10), s.addClient(1, 100<<10)...)
	frameCount := s.sendFrames(4<<10, 40*time.Second)
	s.world.RunFor(30 * time.Second)
	require.Greater(t, frameCount, 40*20, "the sender must get about the readers' rate")
	for _, reader := range append(readers, s.sender) {
		require.Zero(t, reader.closeCode, reader.closeReason)
	}
	for _, reader := range readers {
		require.Len(t, reader.messages, len(s.sender.messages))
	}
}

func TestSlowSocketsOfTwoClientsThrottleNoRoomWhoseViewerKeepsUp(t *testing.T) {
	t.Parallel()
	s := startFloodScenario(t)
	s.addClient(5, 5*100<<10)
	s.addClient(5, 5*100<<10)
	viewer := s.addClient(1, 0)[0]
	require.InDelta(t, 1500, s.sendFrames(4<<10, 15*time.Second), 5)
	require.InDelta(t, 1500, len(viewer.messages), 5)
}

// The sockets lag after 3 s, and count as reading for another 4 s.
func TestStalledSocketsOfTwoClientsDoNotKeepASenderThrottled(t *testing.T) {
	t.Parallel()
	s := startFloodScenario(t)
	for _, socket := range append(s.addClient(5, 0), s.addClient(5, 0)...) {
		socket.Conn().SetReadPaused(true)
	}
	earlierCount := s.sendFrames(4<<10, 9*time.Second)
	require.InDelta(t, 600, s.sendFrames(4<<10, 6*time.Second)-earlierCount, 5)
}
