package sandbox_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
)

// newLargePayload has a period that divides no power of two.
func newLargePayload() []byte { return bytes.Repeat([]byte("0123456"), 8<<20) }

func sendLargePayload(socket roomd.Socket) error {
	return socket.SendParts(roomd.BinaryPart([]byte("start")), roomd.BinaryPart(newLargePayload()), snapshot, roomd.BinaryPart([]byte("end")))
}

func TestCopyOfALargeSendIsNotChargedToItsTurn(t *testing.T) {
	room := newFixture(t, 1, "test/isolated").openRoom("test/isolated")
	sampler, results := room.Room.(app.CPUSampler), make(chan *app.Effects, 1)
	go func() { results <- room.sendFrame("large-send") }()
	isUncharged := false
	for ; len(results) == 0; runtime.Gosched() {
		// The turn clock charges nothing for a process that is runnable and has used no CPU time.
		isUncharged = isUncharged || sampler.SampleCPU() == app.CPUSample{RunnableCount: 1}
	}
	require.True(t, isUncharged)
	expected := slices.Concat([]byte("start"), newLargePayload(), make([]byte, 1<<20), []byte("end"))
	require.True(t, bytes.Equal(expected, slices.Concat((<-results).Outputs[0].Blob.Parts...)))
}
