package roomtest

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/copysource"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// copyPartSize is that of the parts in which a store exports a room.
const copyPartSize = 256 << 10

// receiveCopy gives r the parts of the source of delivery, and returns the outcome of the last turn.
// A source that is not among the rooms of [Room.AddRoom] does not exist.
func (r *Room) receiveCopy(delivery *protocol.MessageDelivery) (outcome protocol.MessageOutcome) {
	request := delivery.Message.Copy
	selector := copysource.NewSelector(request.SourcePath)
	var parts []*app.CopyPart
	keys := protocol.KeyRange{End: []byte{0xff}, MaxBytes: copyPartSize}
	for len(parts) == 0 || !parts[len(parts)-1].IsLast {
		var exported protocol.RoomPart
		if source := r.group.findRoom(request.Source); source != nil {
			exported = protocol.RoomPart{Schema: source.schema, Page: source.host.Store.ReadPage(keys)}
		}
		if part := selector.SelectPart(&exported); part != nil {
			parts = append(parts, part)
		}
		if entries := exported.Page.Entries; len(entries) > 0 {
			keys.Start = []byte(max(string(entries[len(entries)-1].Key)+"\x00", string(selector.GetMinKey())))
		}
	}
	for _, part := range parts {
		if outcome = r.runMessageEvent(app.MessageEvent{Delivery: delivery, Part: part}); outcome.Status != protocol.MessageCopying {
			break
		}
	}
	if outcome.Status == protocol.MessageSourceStale {
		return r.migrateCopySource(delivery)
	}
	return outcome
}

// migrateCopySource returns the outcome of the attempt at delivery that has found its source stale.
func (r *Room) migrateCopySource(delivery *protocol.MessageDelivery) protocol.MessageOutcome {
	request := delivery.Message.Copy
	outcome := r.group.findRoom(request.Source).runMessageEvent(app.MessageEvent{Delivery: &protocol.MessageDelivery{
		Message: protocol.RoomMessage{ReceiverPath: request.SourcePath}, SourceSchema: r.host.Application.RoomTypes()[0].Schema,
	}})
	if outcome.Status == protocol.MessageRejected {
		return r.runMessageEvent(app.MessageEvent{Delivery: delivery, Part: &app.CopyPart{SourceFailure: outcome.Reason, IsLast: true}})
	}
	return protocol.MessageOutcome{Status: protocol.MessageRetry, Delay: outcome.Delay}
}
