package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// unpacedLatency covers a commit and the hops to and from a host.
	unpacedLatency    = 4 * time.Millisecond
	largeRoomGateways = 180
	largeRoomRound    = largeRoomGateways * roundPerGateway
)

type largeRoom struct {
	*testCluster
	owner     *testHost
	sender    *testStream
	viewers   []*testStream
	editCount int
}

func startLargeRoom(t *testing.T) *largeRoom {
	r := &largeRoom{testCluster: newCluster(t)}
	r.owner = r.addHost(Config{})
	r.sender = r.addGateway().join(testRoom, r.owner)
	for range largeRoomGateways - 1 {
		r.viewers = append(r.viewers, r.addGateway().join(testRoom, r.owner))
	}
	r.RunFor(2 * maxRound)
	return r
}

func (r *largeRoom) sendEdits(count int) {
	for range count {
		r.editCount++
		r.sender.send("add")
		r.RunFor(unpacedLatency)
	}
}

func (r *largeRoom) countMissingEdits(s *testStream) int {
	return r.editCount - len(s.listOutputs(protocol.OutputBroadcast))
}

func (r *largeRoom) findLatestViewer() *testStream {
	return slices.MaxFunc(r.viewers, func(a, b *testStream) int { return r.countMissingEdits(a) - r.countMissingEdits(b) })
}

func TestRoundFollowsFanoutAndQueueDelay(t *testing.T) {
	for _, test := range []struct {
		gatewayCount, socketCount int
		queueDelay, expected      time.Duration
	}{
		{8, 2, time.Second, 0},
		{2, 2500, time.Millisecond, 0},
		{40, 8, 0, 16 * time.Millisecond},
		{180, 28, 0, 72 * time.Millisecond},
		{10, 500, 5 * time.Millisecond, 19 * time.Millisecond},
		{180, 28, time.Second, maxRound},
	} {
		require.Equal(t, test.expected, computeRound(test.gatewayCount, test.socketCount, test.queueDelay), "%+v", test)
	}
}

func TestBusyLargeRoomWritesToEachGatewayOncePerRound(t *testing.T) {
	const editCount = 90
	r := startLargeRoom(t)
	r.sendEdits(1)
	require.Zero(t, r.countMissingEdits(r.findLatestViewer()), "the first edit in a quiet room is not held")
	r.sendEdits(20)
	totalWrites := 0
	for range editCount {
		r.sendEdits(1)
		writeCount := 0
		for _, viewer := range r.viewers {
			writeCount += viewer.outputsMessageCount
			viewer.outputsMessageCount = 0
		}
		if r.editCount > 22 {
			totalWrites += writeCount
			require.Less(t, writeCount, largeRoomGateways/4, "the writes of a round are spread over it")
		}
		require.Zero(t, r.countMissingEdits(r.sender), "an acknowledgment is not held")
	}
	require.InEpsilon(t, len(r.viewers)*int(editCount*unpacedLatency/largeRoomRound), totalWrites, 0.1)
	r.RunFor(largeRoomRound)
	require.Zero(t, r.countMissingEdits(r.findLatestViewer()))
}

func TestSmallRoomNeitherWaitsForHeldOutputNorReleasesIt(t *testing.T) {
	r := startLargeRoom(t)
	r.sendEdits(20)
	before := slices.DeleteFunc(slices.Clone(r.viewers), func(s *testStream) bool { return r.countMissingEdits(s) > 1 })
	viewer := before[0] // its round has just begun
	small := viewer.gateway.join("counter/small", r.owner)
	r.sendEdits(1)
	require.Less(t, r.measureDuration(func() { small.commit("add") }), unpacedLatency)
	require.Positive(t, r.countMissingEdits(viewer))
}

func TestPacingDoesNotLengthenHandoff(t *testing.T) {
	r := startLargeRoom(t)
	target := r.addHost(Config{})
	r.sendEdits(20)
	require.Positive(t, r.countMissingEdits(r.findLatestViewer()))
	require.NoError(t, r.startMove(r.owner, target).wait())
	require.Zero(t, r.countMissingEdits(r.findLatestViewer()))
	r.RunFor(unpacedLatency)
	r.sendEdits(1)
	require.Zero(t, r.countMissingEdits(r.findLatestViewer()))
}

func TestHeldOutputIsSentBeforeFullOutboxIsTrimmed(t *testing.T) {
	r := startLargeRoom(t)
	r.owner.config.MaxOutboxBytes = 1 << 10
	r.sendEdits(40)
	for _, viewer := range r.viewers {
		require.Empty(t, viewer.detaches)
		viewer.requireCounts(r.editCount)
	}
}

// A gateway that is cut off fills the outbox. Writes to all the others at every edit would then saturate their machines.
func TestGatewayThatAcknowledgesNothingDoesNotEndPacing(t *testing.T) {
	t.Parallel()
	for _, maxOutboxBytes := range []int{1 << 20, 8 << 20} {
		const editCount = 90
		r := startLargeRoom(t)
		r.owner.config.MaxOutboxBytes = maxOutboxBytes
		r.viewers[0].withholdsAcks = true
		viewer := r.viewers[1]
		for r.owner.outboxBytes < 1<<20-4<<10 {
			r.sendEdits(1)
		}
		r.sendEdits(editCount)
		viewer.outputsMessageCount = 0
		r.sendEdits(editCount)
		require.LessOrEqual(t, viewer.outputsMessageCount, 2*int(editCount*unpacedLatency/largeRoomRound))
	}
}

func TestHeldPresenceConvergesAndOmitsClosedSockets(t *testing.T) {
	r := startLargeRoom(t)
	leaver, viewers := r.viewers[0], r.viewers[1:]
	for index := range 10 {
		r.sender.send(fmt.Sprint("cursor ", index))
		leaver.send("cursor leaving")
		r.RunFor(unpacedLatency)
	}
	require.True(t, slices.ContainsFunc(viewers, func(s *testStream) bool { return !slices.Contains(s.listCursors(), "9") }))
	leaver.send("close")
	r.RunFor(largeRoomRound + unpacedLatency)
	for _, viewer := range viewers {
		require.Equal(t, []string{"9"}, viewer.listCursors())
	}
}
