package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

var own, other = protocol.SocketKey{Gateway: 7, ID: 1}, protocol.SocketKey{Gateway: 7, ID: 2}

// buildHistory commits each output alone, at the time of its Seq.
func buildHistory(outputs ...protocol.Output) History {
	h := History{Tail: new(Tail), Epoch: 5}
	var box outbox.Outbox
	for _, output := range outputs {
		h.SubmittedSeq++
		output.Seq = h.SubmittedSeq
		commit := []protocol.Output{output}
		stored, _ := box.AppendOutputs(commit, nil, new(outbox.Encoder), 0)
		h.Tail.AppendSegment(commit, stored.Data, h.Unicasts, env.Instant(output.Seq))
		h.Unicasts = ExtendUnicasts(h.Unicasts, commit)
	}
	return h
}

func newSend(socket protocol.SocketKey, text string) protocol.Output {
	return protocol.Output{Socket: socket, Payload: []byte(text)}
}

func newBroadcast(excluded protocol.SocketKey, text string, tags ...string) protocol.Output {
	return protocol.Output{Kind: protocol.OutputBroadcast, Socket: excluded, Payload: []byte(text), Tags: tags}
}

func newCursor(seq, frameCount uint64) *protocol.ReplayCursor {
	return &protocol.ReplayCursor{Connection: own, Epoch: 5, Seq: seq, FrameCount: frameCount}
}

func TestFramesAreThoseThatTheGatewayWouldDeliver(t *testing.T) {
	h := buildHistory(
		newSend(own, "a"), newBroadcast(other, "b"), newSend(other, "-"), newBroadcast(own, "-"),
		newBroadcast(other, "-", "blue"), newBroadcast(other, "c", "blue", "red"),
	)
	h.Unsubmitted[1] = []protocol.Output{newSend(own, "d")}
	for cursor, expected := range map[*protocol.ReplayCursor]string{
		newCursor(0, 0): "abcd", newCursor(1, 0): "bcd", newCursor(1, 2): "d", newCursor(6, 1): "",
	} {
		encoded, outcome := h.EncodeFrames(cursor, []string{"red"})
		require.Equal(t, Replayed, outcome)
		frames, err := subprotocol.DecodeReplay(encoded)
		require.NoError(t, err)
		text := ""
		for _, frame := range frames {
			text += string(frame.Payload)
		}
		require.Equal(t, expected, text)
	}
}

func TestCursorOfLostHistoryIsRefused(t *testing.T) {
	h := buildHistory(newSend(own, "a"), newSend(own, "b"))
	require.Equal(t, InvalidCursor, h.CheckCursor(newCursor(3, 0)))
	require.Equal(t, InvalidCursor, h.CheckCursor(newCursor(1, 2)))
	for epoch, expected := range map[protocol.Epoch]Outcome{
		4: InvalidCursor, 6: Replayed, 5 + protocol.RestoreEpochGap: InvalidCursor, protocol.NewEpoch(1, 5): InvalidCursor, protocol.MinClockEpoch: InvalidCursor,
	} {
		h.Epoch = epoch
		require.Equal(t, expected, h.CheckCursor(newCursor(1, 0)), epoch)
	}
}

func TestTrimmedOutputMattersOnlyIfItCanBeForTheSocket(t *testing.T) {
	h := buildHistory(newBroadcast(other, "a"), newSend(other, "-"), newSend(other, "-"), newBroadcast(other, "b"), newSend(own, "c"))
	h.Tail.TrimBefore(4, 5)
	require.Equal(t, Trimmed, h.CheckCursor(newCursor(0, 0)))
	require.Equal(t, Replayed, h.CheckCursor(newCursor(1, 0)))
	h.Tail.TrimBefore(9, 4)
	require.Equal(t, Replayed, h.CheckCursor(newCursor(4, 0)))
	h.Tail.TrimToSize(0)
	require.Zero(t, h.Tail.GetSize())
	require.Equal(t, Trimmed, h.CheckCursor(newCursor(4, 0)))
	require.Equal(t, Replayed, h.CheckCursor(newCursor(5, 0)))
}

func TestOutputWithoutAKnownFrameIsRefused(t *testing.T) {
	departure := &protocol.DepartureNotice{Stage: protocol.DepartureDue}
	for expected, output := range map[Outcome]protocol.Output{
		Unlogged:      {Socket: own, Blob: &protocol.Blob{Size: 1}},
		Ambiguous:     {Kind: protocol.OutputClearPresence, Socket: other, Payload: departure.EncodePayload()},
		InvalidCursor: {Kind: protocol.OutputAccept, Socket: own},
		TooLarge:      {Kind: protocol.OutputBroadcast, Payload: make([]byte, MaxBytes)},
	} {
		require.Equal(t, expected, buildHistory(output).CheckCursor(newCursor(0, 0)))
	}
}
