package proberoom

import (
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
)

const presenceGracePeriod = 4 * time.Second

// PresenceTypes has each documented way to remove the cursor of a closed socket, with and without a grace period.
var PresenceTypes = []*roomd.Type{
	newPresenceType(probe.DeparturesType, 0, true),
	newPresenceType(probe.ReplayedDeparturesType, presenceGracePeriod, true),
	newPresenceType(probe.ReplayedLeavesType, presenceGracePeriod, false),
}

func newPresenceType(name string, gracePeriod time.Duration, hasDeparture bool) *roomd.Type {
	roomType := &roomd.Type{
		Name: name, ResumeGracePeriod: gracePeriod, OpenSendsSnapshot: true,
		New: func(roomd.Object) (roomd.Handler, error) { return presenceHandler{hasDeparture: hasDeparture}, nil },
	}
	if hasDeparture {
		roomType.Departure = func(last roomd.Frame) (roomd.Frame, error) {
			return joinWords(probe.PresenceLeave, strings.Fields(string(last.Data))[1]), nil
		}
	}
	return roomType
}

func joinWords(words ...string) roomd.Frame { return roomd.Text(strings.Join(words, " ")) }

type presenceHandler struct {
	roomd.BaseHandler
	hasDeparture bool
}

func (presenceHandler) OnOpen(_ roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	relay := roomd.PresenceRelay{Match: roomd.FramePattern{probe.PresenceCursor}}
	if request.Query.Has(probe.PresenceInitialQuery) {
		relay.Initial = joinWords(probe.PresenceCursor, socket.ID(), "1")
	}
	if err := socket.RelayPresence(relay); err != nil {
		return err
	}
	return socket.Send(joinWords(probe.PresenceWelcome, socket.ID()))
}

func (presenceHandler) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	switch kind, argument, _ := strings.Cut(string(frame.Data), " "); kind {
	case probe.PresenceSet:
		return socket.SetPresence(joinWords(probe.PresenceCursor, socket.ID(), argument))
	case probe.PresenceClose:
		return socket.Close(4000, "")
	case probe.PresenceCursor: // It has arrived before the relay.
		return socket.SetPresence(frame)
	default:
		return object.Broadcast(frame)
	}
}

func (h presenceHandler) OnClose(object roomd.Object, socket roomd.Socket, _ roomd.CloseStatus) error {
	if h.hasDeparture || !socket.MayHavePresence() {
		return nil
	}
	return object.Broadcast(joinWords(probe.PresenceLeave, socket.ID()))
}
