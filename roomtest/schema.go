package roomtest

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Revert undoes a [Room.Deploy] as the abort of a rollout does: it runs [roomd.Type.RevertStep] of the current
// type, and then deploys previous. If a step fails, the room keeps the current type: see [Room.TakeFailures].
// It fails the test if a rollout would refuse the current type for lack of a RevertStep.
func (r *Room) Revert(previous *roomd.Type) (isReverted bool) {
	r.t.Helper()
	current := r.host.Application.RoomTypes()[0]
	if current.Schema > previous.Schema && !current.Settings.Decode().CanRevert {
		r.t.Fatalf("roomtest: type %q cannot be reverted; give each of its types that has a migration a RevertStep", current.Name)
	}
	failureCount := len(r.failures)
	r.runEvent(app.Event{Kind: app.EventRevert, Schema: previous.Schema})
	if isReverted = len(r.failures) == failureCount; isReverted {
		r.schema = min(r.schema, previous.Schema)
		r.Deploy(previous)
	}
	return isReverted
}

// InterruptMigration sends request, and withdraws it once stepCount calls of [roomd.Type.MigrateStep] have committed.
// A following [Room.Revert] thus tests [roomd.Step.End]. It fails the test if request needs fewer steps.
func (r *Room) InterruptMigration(request roomd.Request, stepCount int) {
	r.t.Helper()
	input := newRequestEvent(protocol.EventRequest, r.gateway.allocateConnection().ID, request)
	event := app.Event{Gateway: r.gateway.incarnation, Stream: streamID, Seq: r.gateway.eventSeq + 1, Input: input}
	for committedCount := 0; committedCount < stepCount; {
		r.disturbRoom(&event)
		effects := r.runTurn(event)
		if effects.Migrations == nil {
			r.t.Fatalf("roomtest: the request needed %d steps of a migration; expected at least %d", committedCount, stepCount)
		}
		if effects.HasConversionStep {
			committedCount++
		}
		event.PrepareRepetition(effects)
	}
}
