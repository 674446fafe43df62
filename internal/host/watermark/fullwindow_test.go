package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestEventThatFillsTheGatewaysWindowCommitsAtOnce(t *testing.T) {
	progress := NewProgress(protocol.StreamState{})
	for index, fillsWindow := range []bool{false, true, false} {
		event := &app.Event{Kind: app.EventInput, Seq: uint64(index + 1), Input: protocol.Event{Kind: protocol.EventFrame}}
		progress.RecordReceipt(event.Seq)
		if fillsWindow {
			progress.RecordFullWindow()
		}
		progress.RecordTurn(event)
		assert.Equal(t, !fillsWindow, progress.CanPostponeCommit(event), "event %d", event.Seq)
	}
}
