package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// departureApplication adds departures to the counter. Each is a broadcast of "left" and the socket's last value.
type departureApplication struct{ *testApplication }

func (a departureApplication) NewRoom(config app.RoomConfig) app.Room {
	return departureRoom{a.testApplication.NewRoom(config)}
}

type departureRoom struct{ app.Room }

func (r departureRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	if event.Kind == app.EventDeparture {
		effects.Outputs = append(effects.Outputs, protocol.Output{Kind: protocol.OutputBroadcast, Payload: fmt.Appendf(nil, "left %s", event.Presence.Payload)})
		return nil
	}
	err := r.Room.RunTurn(event, effects)
	for index := range effects.Outputs {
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

func (s *testStream) listBroadcastPayloads() (payloads []string) {
	for _, output := range s.listOutputs(protocol.OutputBroadcast) {
		payloads = append(payloads, string(output.Payload))
	}
	return payloads
}

func TestDepartureSurvivesAChangeOfOwnerAfterItsClose(t *testing.T) {
	for _, change := range []string{"none", "crash", "move"} {
		t.Run(change, func(t *testing.T) {
			if change != "none" && knownissue.ExpectFailure(t, `does not contain "left 1"`) {
				return
			}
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
			require.Contains(t, viewer.listBroadcastPayloads(), "left 1")
		})
	}
}

func TestValueThatIsRelayedDuringItsSocketsCloseGetsADeparture(t *testing.T) {
	for _, isBeforeClose := range []bool{true, false} {
		t.Run(fmt.Sprint("isBeforeClose=", isBeforeClose), func(t *testing.T) {
			if !isBeforeClose && knownissue.ExpectFailure(t, `does not contain "left 1"`) {
				return
			}
			c := newCluster(t)
			owner, g := c.addDepartureHost(), c.addGateway()
			s := g.join(testRoom, owner)
			s.openSocket(2)
			s.waitForCommit()
			// The gateway has already delivered such a value to socket 2.
			relayValue := func() {
				value := protocol.PresenceValue{Source: protocol.SocketKey{Gateway: g.incarnation, ID: 1}, Version: protocol.MinRelayedVersion, Payload: []byte("1")}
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
