package apitest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// All disks have returned to a copy from before message 9, and the receiver was then imported from a backup that has its receipt.
func TestImportedReceiptFromALaterHistorySkipsNoMessage(t *testing.T) {
	if knownissue.ExpectFailure(t, "the new message did not run") {
		return
	}
	h := newMessageHost(t)
	h.requireOutcome(newDelivery(9, 0, "echo"), protocol.MessageHandled, true)
	h.Now = h.Now.Add(time.Hour)
	h.Epoch = protocol.NewClockEpoch(h.Now)
	h.History = &protocol.RoomHistory{RestoreEpoch: h.Epoch}
	h.CrashRoom()

	delivery := newDelivery(1, 0, "echo")
	delivery.Message.SendTime = h.Now.Add(time.Second).UnixMilli()
	effects := h.RunTurn(app.Event{Kind: app.EventMessage, Message: &app.MessageEvent{Delivery: delivery, IsVerified: true}})
	require.NotEmpty(t, effects.Messages.Sent, "the new message did not run")
}
