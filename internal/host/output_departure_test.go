package host

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// departureApplication adds departures to the counter. Each is a broadcast of "left", or "replaced", and the socket's last value.
type departureApplication struct{ *testApplication }

func (a departureApplication) NewRoom(config app.RoomConfig) app.Room {
	return departureRoom{a.testApplication.NewRoom(config)}
}

type departureRoom struct{ app.Room }

func (r departureRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	if event.Kind == app.EventDeparture {
		notice := protocol.DepartureNotice{Stage: protocol.DepartureDone, Version: event.Presence.Version, HasFrame: true}
		verb := "left"
		if event.IsReplacement {
			verb = "replaced"
		}
		effects.Outputs = append(effects.Outputs,
			protocol.Output{Kind: protocol.OutputClearPresence, Socket: event.Presence.Source, Payload: notice.EncodePayload()},
			protocol.Output{Kind: protocol.OutputBroadcast, Payload: fmt.Appendf(nil, "%s %s", verb, event.Presence.Payload)})
		return nil
	}
	firstIndex := len(effects.Outputs)
	err := r.Room.RunTurn(event, effects)
	for index := firstIndex; index < len(effects.Outputs); index++ {
		if output := &effects.Outputs[index]; output.Kind == protocol.OutputClearPresence {
			output.Payload = []byte("root") // This names the object that has a departure.
		}
	}
	return err
}

func (c *testCluster) addDepartureHost() *testHost {
	h := c.addHost(Config{})
	h.config.Application = departureApplication{h.application}
	return h
}

// applyDepartureNotice is the gateway's part of [protocol.DepartureNotice], except that it discards no broadcast.
func (s *testStream) applyDepartureNotice(output *protocol.Output) {
	value, hasValue := s.presence[output.Socket]
	switch notice := output.DecodeDepartureNotice(); {
	case notice.Stage == protocol.DepartureDue && hasValue:
		request := protocol.DepartureRequest{Object: notice.Object, Value: value}
		s.departures = append(s.departures, request)
		if notice.Epoch != s.attach.Epoch || notice.Version < value.Version {
			s.requestDepartures(request)
		}
	case notice.Stage == protocol.DepartureDone:
		s.departures = slices.DeleteFunc(s.departures, func(request protocol.DepartureRequest) bool {
			return request.Value.Source == output.Socket && request.Value.Version <= notice.Version
		})
	}
}

func (s *testStream) requestDepartures(requests ...protocol.DepartureRequest) {
	if len(requests) > 0 {
		s.link.Send(&protocol.Events{Stream: s.attach.Stream, FirstSeq: s.sentSeq + 1, OutputAck: s.attach.OutputAck, Departures: requests})
	}
}

func (s *testStream) listBroadcastPayloads() (payloads []string) {
	for _, output := range s.listOutputs(protocol.OutputBroadcast) {
		payloads = append(payloads, string(output.Payload))
	}
	return payloads
}

func TestDepartureSurvivesAChangeOfOwnerAfterItsClose(t *testing.T) {
	for _, change := range []string{"none", "crash", "move"} {
		t.Run(change, func(t *testing.T) {
			c := newCluster(t)
			owner, nextOwner := c.addDepartureHost(), c.addDepartureHost()
			sender, viewer := c.addGateway().join(testRoom, owner), c.addGateway().join(testRoom, owner)
			sender.commit("cursor 1")
			// The departure is queued behind the viewer's frames.
			sender.send("compute 20", "close")
			c.RunFor(5 * time.Millisecond)
			viewer.send(slices.Repeat([]string{"compute 20"}, 50)...)
			sender.waitForCommit()
			switch change {
			case "crash":
				c.killHost(owner)
			case "move":
				require.NoError(t, c.startMove(owner, nextOwner).wait())
			}
			viewer.commit("add")
			c.RunFor(5 * time.Second)
			departures := slices.DeleteFunc(viewer.listBroadcastPayloads(), func(payload string) bool { return payload != "left 1" })
			require.Len(t, departures, 1)
		})
	}
}

func TestValueThatIsRelayedDuringItsSocketsCloseGetsADeparture(t *testing.T) {
	for _, isBeforeClose := range []bool{true, false} {
		t.Run(fmt.Sprint("isBeforeClose=", isBeforeClose), func(t *testing.T) {
			c := newCluster(t)
			owner, g := c.addDepartureHost(), c.addGateway()
			s := g.join(testRoom, owner)
			s.openSocket(2)
			s.waitForCommit()
			// The gateway has already delivered such a value to socket 2.
			relayValue := func() {
				value := protocol.PresenceValue{Source: protocol.SocketKey{Gateway: g.incarnation, ID: 1}, Version: protocol.MinRelayedVersion, Payload: []byte("1")}
				s.presence[value.Source] = value
				s.link.Send(&protocol.Events{Stream: s.attach.Stream, FirstSeq: s.sentSeq + 1, OutputAck: s.attach.OutputAck, Presence: []protocol.PresenceValue{value}})
			}
			if isBeforeClose {
				relayValue()
			}
			c.store.Latency = 50 * time.Millisecond
			s.send("close")
			c.RunFor(c.store.Latency / 2)
			if !isBeforeClose {
				relayValue()
			}
			c.RunFor(5 * time.Second)
			require.Contains(t, s.listBroadcastPayloads(), "left 1")
		})
	}
}

func TestOnlyTheFirstDepartureOfASocketIsNoReplacement(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addDepartureHost())
	newRequest := func(socketID protocol.SocketID, version uint64) protocol.DepartureRequest {
		value := protocol.PresenceValue{Source: protocol.SocketKey{ID: socketID}, Version: version, Payload: fmt.Append(nil, version)}
		return protocol.DepartureRequest{Object: "root", Value: value}
	}
	afterDiscard := newRequest(8, 3)
	afterDiscard.IsReplacement = true
	s.requestDepartures(newRequest(7, 1))
	s.requestDepartures(newRequest(7, 2), afterDiscard)
	c.RunFor(time.Second)
	require.Equal(t, []string{"left 1", "replaced 2", "replaced 3"}, s.listBroadcastPayloads())
}

// tagRemovalApplication removes the scope "editor" from sockets 1 to socketCount at the frame "demote", after it has set valueCount values in that scope.
type tagRemovalApplication struct {
	*testApplication
	socketCount, valueCount int
	// recordDepartures gets the event of each turn for a tag removal.
	recordDepartures func(*app.Event)
}

func (a tagRemovalApplication) NewRoom(config app.RoomConfig) app.Room {
	return tagRemovalRoom{a.testApplication.NewRoom(config), a}
}

type tagRemovalRoom struct {
	app.Room
	application tagRemovalApplication
}

func (r tagRemovalRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	getSocket := func(index int) protocol.SocketKey {
		return protocol.SocketKey{Gateway: event.Gateway, ID: protocol.SocketID(1 + index)}
	}
	switch {
	case event.Kind == app.EventDeparture:
		r.application.recordDepartures(event)
	case string(event.Input.Payload) == "demote":
		for index := range r.application.valueCount {
			effects.Presence = append(effects.Presence, protocol.PresenceValue{Source: getSocket(index), Version: event.Seq, Scope: "editor", Payload: []byte("1")})
		}
		for index := range r.application.socketCount {
			removal := app.TagRemoval{Origin: getSocket(index), Scopes: []app.RemovedScope{{Scope: "editor"}}}
			effects.Outputs = append(effects.Outputs, protocol.Output{Kind: protocol.OutputSetTags, Socket: removal.Origin, Payload: wire.Append(nil, &removal)})
		}
	default:
		return r.Room.RunTurn(event, effects)
	}
	return nil
}

func TestTagRemovalBoundsTheQueueAndDeliversAllDepartures(t *testing.T) {
	const socketCount, valueCount = 400, 3200
	c := newCluster(t)
	owner := c.addHost(Config{})
	departureCounts, maxQueueLength := map[protocol.SocketID]int{}, 0
	owner.config.Application = tagRemovalApplication{owner.application, socketCount, valueCount, func(event *app.Event) {
		var values app.DepartedValues
		_ = wire.Decode(event.Input.Payload, &values)
		departureCounts[event.Input.Socket] += len(values)
		maxQueueLength = max(maxQueueLength, owner.roomsByID[testRoom].activity.queue.Len())
	}}
	c.addGateway().join(testRoom, owner).commit("demote")
	c.RunFor(time.Second)
	require.LessOrEqual(t, maxQueueLength, tagDepartureQueueLimit+socketCount)
	require.Equal(t, slices.Repeat([]int{valueCount}, socketCount), slices.Collect(maps.Values(departureCounts)))
}
