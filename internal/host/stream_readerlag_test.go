package host

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const senderHash, firstReaderHash, secondReaderHash = 0xfffffff1, 0xf0000001, 0xf0000003

// lagScenario is a room with a sender that keeps up, and two further gateways for readers.
type lagScenario struct {
	*testCluster
	host                  *testHost
	sender, first, second *testStream
}

func startLagScenario(t *testing.T) lagScenario {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := lagScenario{c, h, c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)}
	c.RunFor(time.Second)
	return s
}

func (s lagScenario) reportSockets(stream *testStream, clientHash uint32, socketCount, laggingCount int) {
	stream.attach.End = true // This stops its automatic acknowledgments, which report no sockets.
	report := &protocol.Events{Stream: stream.attach.Stream, SocketCount: uint32(socketCount), LaggingSocketCount: uint32(laggingCount)}
	report.OutputAck = stream.attach.OutputAck
	report.Clients.AddSockets(clientHash, socketCount)
	report.Clients.AddLaggingSockets(clientHash, laggingCount)
	stream.link.Send(report)
	s.RunFor(10 * time.Millisecond)
}

// measureInterval returns the sender's largest event interval during editCount broadcasts of editSize bytes, one every 2 ms.
func (s lagScenario) measureInterval(editCount, editSize int) (interval uint32) {
	for range editCount {
		s.sender.send(fmt.Sprint("add ", editSize))
		s.RunFor(2 * time.Millisecond)
		interval = max(interval, s.sender.eventIntervalMilliseconds)
	}
	s.sender.waitForCommit()
	return max(interval, s.sender.eventIntervalMilliseconds)
}

// isFloodThrottled reports whether the sender is throttled after a burst of large broadcasts.
func (s lagScenario) isFloodThrottled() bool {
	s.measureInterval(10, 100_000)
	s.sender.commit("add")
	return s.sender.eventIntervalMilliseconds != 0
}

func (s lagScenario) sendSurvey(stream *testStream, readingCount uint32, currentClients ...uint32) {
	survey := &protocol.ReaderSurvey{Stream: stream.attach.Stream, ReadingCount: readingCount}
	copy(survey.CurrentClients[:], currentClients)
	stream.link.Send(survey)
	s.RunFor(10 * time.Millisecond)
}

func TestFloodIsThrottledWhileMostSocketsLag(t *testing.T) {
	s := startLagScenario(t)
	for _, step := range []struct {
		socketCount, firstLaggingCount, secondLaggingCount int
		isThrottled                                        bool
	}{{1, 1, 0, false}, {50, 25, 25, false}, {50, 26, 25, true}, {50, 2, 1, false}, {1, 1, 1, true}} {
		s.reportSockets(s.first, firstReaderHash, step.socketCount, step.firstLaggingCount)
		s.reportSockets(s.second, secondReaderHash, step.socketCount, step.secondLaggingCount)
		require.Equal(t, step.isThrottled, s.isFloodThrottled(), "%+v", step)
	}
}

func TestLaggingSocketsOfOneClientThrottleNoOtherClient(t *testing.T) {
	s := startLagScenario(t)
	idle := s.addGateway().join(testRoom, s.host)
	s.RunFor(time.Second)
	s.reportSockets(idle, senderHash, 1, 0)
	for _, step := range []struct {
		firstHash, secondHash uint32
		isThrottled           bool
	}{
		{firstReaderHash, firstReaderHash, false},
		{firstReaderHash, secondReaderHash, true},
		{secondReaderHash, secondReaderHash, false},
		{senderHash, senderHash, true},
	} {
		s.reportSockets(s.first, step.firstHash, 50, 50)
		s.reportSockets(s.second, step.secondHash, 50, 50)
		require.Equal(t, step.isThrottled, s.isFloodThrottled(), "%+v", step)
	}
}

func TestFewSlowReadersThrottleNoSender(t *testing.T) {
	for name, secondHash := range map[string]uint32{"one identity": firstReaderHash, "two identities": secondReaderHash} {
		t.Run(name, func(t *testing.T) {
			s := startLagScenario(t)
			s.reportSockets(s.first, firstReaderHash, 2, 2)
			s.reportSockets(s.second, secondHash, 2, 2)
			require.Zero(t, s.measureInterval(1000, 200))
		})
	}
}

func TestSlowReadersThrottleNoSenderThatAddsNothingToTheirOutput(t *testing.T) {
	s := startLagScenario(t)
	s.reportSockets(s.first, firstReaderHash, 50, 50)
	s.reportSockets(s.second, secondReaderHash, 50, 50)
	require.True(t, s.isFloodThrottled())
	s.RunFor(maxFloodInterval)
	for range 20 {
		s.sender.commit("get " + strings.Repeat("x", 100_000))
		require.Zero(t, s.sender.eventIntervalMilliseconds)
	}
}

func TestFramesForSingleSocketsCountAsAFlood(t *testing.T) {
	streams := streamSet{newStream(nil, protocol.StreamState{Gateway: 1}), newStream(nil, protocol.StreamState{Gateway: 2})}
	outputs := []protocol.Output{
		{Kind: protocol.OutputSend, Socket: protocol.SocketKey{Gateway: 1}, Payload: make([]byte, 1000)},
		{Kind: protocol.OutputSend, Socket: protocol.SocketKey{Gateway: 2}, Payload: make([]byte, 3000)},
		{Kind: protocol.OutputResponse, Socket: protocol.SocketKey{Gateway: 1}, Payload: make([]byte, 5000)},
	}
	require.Zero(t, streams.estimateLaggingBytes(outputs))
	streams[0].laggingCount = 2
	require.Equal(t, (1000+frameOverheadBytes)/2, streams.estimateLaggingBytes(outputs))
}

func TestRoomWaitsForItsReadersOnlyWhileTheyReadAndNoOtherClientKeepsUp(t *testing.T) {
	const viewerHash = 5
	for name, test := range map[string]struct {
		readingCount     uint32
		currentClients   []uint32
		expectedInterval uint32
	}{
		"nobody keeps up":           {readingCount: 50, expectedInterval: 11},
		"only the sender keeps up":  {readingCount: 50, currentClients: []uint32{senderHash}, expectedInterval: 11},
		"a viewer keeps up":         {readingCount: 50, currentClients: []uint32{viewerHash}},
		"most have stopped reading": {readingCount: 25},
	} {
		t.Run(name, func(t *testing.T) {
			s := startLagScenario(t)
			s.reportSockets(s.first, firstReaderHash, 50, 50)
			s.reportSockets(s.second, secondReaderHash, 50, 50)
			s.sendSurvey(s.sender, 0, senderHash)
			s.sendSurvey(s.first, test.readingCount)
			s.sendSurvey(s.second, test.readingCount, test.currentClients...)
			require.Equal(t, test.expectedInterval, s.measureInterval(1000, 200))
		})
	}
}

func TestFloodThrottlesOnlyItsOwnGateway(t *testing.T) {
	s := startLagScenario(t)
	editor := s.addGateway().join(testRoom, s.host)
	s.reportSockets(s.first, firstReaderHash, 50, 50)
	s.reportSockets(s.second, secondReaderHash, 50, 50)
	for range 10 {
		require.Positive(t, s.measureInterval(5, 100_000))
		editor.commit("add")
		require.Zero(t, editor.eventIntervalMilliseconds)
	}
}

// See journal/bugs/one-slow-client-throttles-its-room.md.
func TestManySlowSocketsWithTwoIdentitiesThrottleNoSender(t *testing.T) {
	s := startLagScenario(t)
	s.reportSockets(s.first, firstReaderHash, 50, 50)
	s.reportSockets(s.second, secondReaderHash, 50, 50)
	require.Zero(t, s.measureInterval(1000, 200))
}
