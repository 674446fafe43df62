package outbox

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const gateway, otherGateway protocol.Incarnation = 1, 2

var segmentBytes = app.MeasureOutputs(newSend(1, gateway))

func newSend(seq uint64, receiver protocol.Incarnation) []protocol.Output {
	return []protocol.Output{{Seq: seq, Kind: protocol.OutputSend, Socket: protocol.SocketKey{Gateway: receiver, ID: 1}, Payload: []byte("payload")}}
}

// newOutbox has outputs 1 to 4 in a segment each. Output 3 is for otherGateway, and output 4 is uncommitted.
func newOutbox() *Outbox {
	box := new(Outbox)
	for index, receiver := range []protocol.Incarnation{gateway, gateway, otherGateway, gateway} {
		outputs := newSend(uint64(index+1), receiver)
		box.AppendOutputs(outputs, nil, new(Encoder), 0)
		if index < 3 {
			box.CommitOutputs(outputs)
		}
	}
	return box
}

func readSeqs(box *Outbox, cursor *Cursor, targetBytes int) (seqs []uint64) {
	for _, output := range box.ReadOutputs(nil, cursor, gateway, targetBytes) {
		seqs = append(seqs, output.Seq)
	}
	return seqs
}

func TestReadReturnsCommittedOutputsOfGateway(t *testing.T) {
	for name, test := range map[string]struct {
		outputAck    uint64
		targetBytes  int
		expectedSeqs []uint64
		expectedAge  time.Duration
	}{
		"all":                {0, math.MaxInt, []uint64{1, 2}, 0},
		"after the ack":      {1, math.MaxInt, []uint64{2}, 0},
		"up to targetBytes":  {0, segmentBytes, []uint64{1}, time.Second},
		"for other gateways": {2, math.MaxInt, nil, 0},
	} {
		box, cursor := newOutbox(), new(Cursor)
		box.RewindCursor(cursor, test.outputAck)
		require.Equal(t, test.expectedSeqs, readSeqs(box, cursor, test.targetBytes), name)
		require.Equal(t, test.expectedAge, box.GetUnreadAge(cursor, env.Instant(time.Second)), name)
	}
}

func TestRewindRepeatsOnlyUnacknowledgedOutputs(t *testing.T) {
	for name, test := range map[string]struct {
		outputAck, expectedSettledSeq, expectedUrgentSeq uint64
		expectedSeqs                                     []uint64
	}{
		"no ack":                           {0, 0, 2, []uint64{1, 2}},
		"partial ack":                      {1, 1, 2, []uint64{2}},
		"full ack covers the skipped tail": {2, 3, 0, nil},
	} {
		box, cursor := newOutbox(), new(Cursor)
		readSeqs(box, cursor, math.MaxInt)
		require.Equal(t, test.outputAck > 0, cursor.RecordAck(test.outputAck), name)
		box.RewindCursor(cursor, 0)
		require.Equal(t, test.expectedSettledSeq, cursor.GetSettledSeq(), name)
		require.Equal(t, test.expectedUrgentSeq, box.FindLastUrgentSeq(cursor, gateway), name)
		require.Equal(t, test.expectedSeqs, readSeqs(box, cursor, math.MaxInt), name)
	}
}

func TestTrimRemovesSettledAndExcessSegments(t *testing.T) {
	for name, test := range map[string]struct {
		settledSeq, expectedTrimSeq uint64
		maxBytes                    int
	}{
		"unsettled":                      {0, 0, 2 * segmentBytes},
		"settled":                        {2, 2, math.MaxInt},
		"uncommitted output stays":       {math.MaxUint64, 3, 0},
		"above maxBytes":                 {0, 1, segmentBytes},
		"newest committed segment stays": {0, 2, 0},
	} {
		box := newOutbox()
		for range 5 {
			box.TrimSegment(test.settledSeq, test.maxBytes)
		}
		require.Equal(t, int(4-test.expectedTrimSeq)*segmentBytes, box.GetSize(), name)
		require.Equal(t, test.expectedTrimSeq > 0, box.GetStaleBytes() > 0, name)
		require.Equal(t, test.expectedTrimSeq, box.TakeTrimSeq(), name)
		require.Zero(t, box.GetStaleBytes(), name)
	}
}

func TestOmittedReplyIsLostUnlessLaterCommitLogsIt(t *testing.T) {
	var box Outbox
	stream, reply := protocol.StreamID(5), newSend(1, gateway)
	reply[0].Stream, reply[0].EventSeq = stream, 7
	first, _ := box.AppendOutputs(reply, nil, new(Encoder), 0)
	box.RequireReplies(2)
	isAcknowledged := func(*protocol.Output) bool { return false }
	second, _ := box.AppendOutputs(newSend(2, gateway), box.TakeRequiredReplies(isAcknowledged), new(Encoder), 0)
	require.False(t, box.HasRequiredReplies(isAcknowledged))

	for name, test := range map[string]struct {
		segments          []protocol.OutboxSegment
		expectedLostCount int
	}{
		"crash after the query": {[]protocol.OutboxSegment{first}, 1},
		"crash after the edit":  {[]protocol.OutboxSegment{first, second}, 0},
		"move":                  {box.ExportSegments(new(Encoder)), 0},
	} {
		var restored Outbox
		require.NoError(t, restored.RestoreSegments(test.segments, uint64(len(test.segments)), 0), name)
		require.Len(t, restored.ListLostReplies(new(Cursor), gateway, stream), test.expectedLostCount, name)
	}
}

func TestRestoreRejectsUnknownFormat(t *testing.T) {
	segments := []protocol.OutboxSegment{{LastSeq: 9, Data: []byte{segmentFormat + 1, 0}}}
	require.ErrorContains(t, new(Outbox).RestoreSegments(segments, 9, 0), "outbox segment 9")
}
