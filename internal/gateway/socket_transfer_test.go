package gateway

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	transferableQuery = "?roomd_attempt=1&roomd_features=transfer"
	transferQuery     = "?roomd_attempt=2&roomd_features=transfer&roomd_session=" + testSessionID + "&roomd_transfer="
)

var otherGatewaySocket = protocol.SocketKey{Gateway: 0x99, ID: 1}

// startTransferCluster has a second gateway in its view.
func startTransferCluster(t *testing.T, format protocol.Format) *cluster {
	c := startCluster(t, Config{})
	c.controller.AddMember(protocol.Member{ID: "other", Role: protocol.RoleGateway, Incarnation: otherGatewaySocket.Gateway})
	view := *c.controller.View().View
	view.Version++
	view.Format = format
	c.controller.SetView(&view)
	c.RunFor(settleTime)
	return c
}

// openArrival returns a client whose socket the room has rebound from otherGatewaySocket.
func (c *cluster) openArrival() (*client, *attachment) {
	c.host.isHolding = true
	arrived := c.openSession(transferQuery + "99-1")
	a := c.host.getLastAttachment()
	open := a.events[len(a.events)-1]
	require.Equal(c.t, otherGatewaySocket, open.Request.Replaces)
	a.committedCount++
	payload := wire.Append(nil, &protocol.Rebind{Origin: otherGatewaySocket, OriginStream: 1, Count: 1, Epoch: a.host.epoch})
	a.sendOutputs(protocol.Output{Kind: protocol.OutputRebind, Socket: a.getSocket(len(a.events) - 1), Payload: payload})
	c.host.isHolding = false
	c.RunFor(settleTime)
	require.True(c.t, decodeWelcome(c.t.(*testing.T), arrived).Transferred)
	return arrived, a
}

func TestOnlyCapableSocketsAreAskedAndOneThatStaysIsNotClosed(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	capable, earlier, plain := c.openSession(transferableQuery+"&color=red"), c.openSession(""), c.openSocket(testRoom)
	assert.Equal(t, "color=red", c.host.getLastAttachment().events[0].Request.Query)
	assert.Equal(t, 1, c.getStream(testRoom).requestTransfers(10))
	assert.Zero(t, c.getStream(testRoom).requestTransfers(10))
	c.RunFor(transferTimeout + settleTime)

	assert.Regexp(t, `^t\{"ticket":"[0-9a-f-]+","timeout_ms":10000\}$`, capable.messages[1])
	assert.Equal(t, []int{2, 1, 0}, []int{len(capable.messages), len(earlier.messages), len(plain.messages)})
	assert.Equal(t, 1, c.getStream(testRoom).requestTransfers(10))
	c.controller.SetMemberState("other", protocol.MemberDraining)
	c.RunFor(transferTimeout + settleTime)
	assert.Zero(t, c.getStream(testRoom).requestTransfers(10), "no gateway takes sockets")
}

// A host of release 0.5.0 can own any room then.
func TestNothingOfTransfersReachesAHostBelowFormat6(t *testing.T) {
	c := startTransferCluster(t, protocol.FormatEpochPrefixes)
	c.openSession(transferableQuery)
	refused := c.openSession(transferQuery + "99-1")
	events := c.host.getLastAttachment().events
	require.Len(t, events, 1)
	assert.Zero(t, events[0].Request.Attempt)
	assert.ErrorContains(t, refused.err, "503")
	assert.Zero(t, c.getStream(testRoom).requestTransfers(10))
}

func TestInvalidTransferParametersAreRefusedPermanently(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	for query, reason := range map[string]string{
		transferQuery + "ticket": "roomd_transfer", transferQuery + "99-0": "roomd_transfer", "?roomd_attempt=x": "roomd_attempt",
	} {
		c.expectClose(c.openSession(query), protocol.ClosePolicyViolation, reason)
	}
}

func TestSwitchIsAProtocolErrorOnAnyOtherConnection(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	alice := c.openSession(transferableQuery)
	alice.sendText("s")
	c.expectClose(alice, protocol.CloseProtocolError, "unexpected message")
}

func TestArrivalWithAnInvalidStateGetsAllPresenceButItsOwn(t *testing.T) {
	for _, message := range []string{"s", "s!", "s____", "s" + strings.Repeat("A", 1<<20), "p"} {
		c := startTransferCluster(t, protocol.Format6)
		arrived, a := c.openArrival()
		a.sendPresence(otherGatewaySocket, 1, "own")
		a.sendPresence(protocol.SocketKey{Gateway: 0x99, ID: 2}, 1, "peer")
		c.RunFor(settleTime)
		assert.Len(t, arrived.messages, 1, "presence waits for the switch")
		arrived.sendText(message)
		c.waitUntil(func() bool { return arrived.messages[len(arrived.messages)-1] == "mpeer" })
		assert.NotContains(t, arrived.messages, "mown")
	}
}

func TestArrivalSkipsValuesUpToThoseOfItsPreviousGateway(t *testing.T) {
	source := protocol.SocketKey{Gateway: 0x99, ID: 2}
	newValue := func(rebindCount uint16, version uint64, payload string) protocol.PresenceValue {
		return protocol.PresenceValue{Source: source, Origin: source, RebindCount: rebindCount, Version: version, Payload: []byte(payload)}
	}
	// The previous gateway has delivered "off" as version 5.
	for name, test := range map[string]struct {
		values   []protocol.PresenceValue
		expected []string
	}{
		"catching up":                    {[]protocol.PresenceValue{newValue(0, 3, "on"), newValue(0, 5, "off"), newValue(0, 6, "on")}, []string{"mon"}},
		"resent after the source moved":  {[]protocol.PresenceValue{newValue(0, 3, "on"), newValue(1, 1, "off"), newValue(1, 2, "off")}, []string{"moff"}},
		"equal to a value that it skips": {[]protocol.PresenceValue{newValue(0, 3, "on"), newValue(1, 1, "on")}, []string{"mon"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTransferCluster(t, protocol.Format6)
			arrived, a := c.openArrival()
			arrived.sendText("s" + encodeDeliveredValues(newValue(0, 5, "off")))
			for _, value := range test.values {
				c.RunFor(settleTime)
				a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: []protocol.PresenceValue{value}})
			}
			c.RunFor(settleTime)
			assert.Equal(t, test.expected, arrived.messages[1:])
		})
	}
}

func TestTransferThatTheRoomRefusesIsNotCountedAsACloseByTheRoom(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	c.host.isHolding = true
	refused := c.openSession(transferQuery + "99-1")
	a := c.host.getLastAttachment()
	a.committedCount++
	a.sendOutputs(protocol.Output{
		Kind: protocol.OutputClose, Socket: a.getSocket(0),
		Code: protocol.CloseTryAgainLater, Payload: []byte(protocol.CloseReasonTransferRefused),
	})
	c.host.isHolding = false
	c.expectClose(refused, protocol.CloseTryAgainLater, "transfer refused")
	assert.Equal(t, map[string]int{"transfer_refused": 1}, countByLabel[string](t, c.gateway.metrics.closes))
}

// The source's gateway and the room's host were cut off together, so the new owner has no value of the source until that resumes.
func TestArrivalSkipsAValueThatItsGatewayGetsLongAfterTheSwitch(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	arrived, a := c.openArrival()
	source := protocol.SocketKey{Gateway: 0x99, ID: 2}
	arrived.sendText("s" + encodeDeliveredValues(protocol.PresenceValue{Source: source, Version: 5, Payload: []byte("old")}))
	c.RunFor(4 * protocol.StallTimeout)
	for index, payload := range []string{"old", "new"} {
		value := protocol.PresenceValue{Source: source, Origin: source, RebindCount: 1, Version: uint64(index + 1), Payload: []byte(payload)}
		a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: []protocol.PresenceValue{value}})
		c.RunFor(settleTime)
	}
	assert.Equal(t, []string{"mnew"}, arrived.messages[1:])
	c.RunFor(protocol.StallTimeout)
	assert.Empty(t, c.getStream(testRoom).presence.arrivals.Items, "the table has caught up with the list")
}

func TestListOfDeliveredValuesIsReleased(t *testing.T) {
	source := protocol.SocketKey{Gateway: 0x99, ID: 2}
	for name, endList := range map[string]func(*cluster, *client, *attachment){
		"if its source closes": func(_ *cluster, _ *client, a *attachment) {
			a.sendOutputs(protocol.Output{Kind: protocol.OutputClearPresence, Socket: source})
		},
		"if its socket closes": func(_ *cluster, arrived *client, _ *attachment) { arrived.sendText("s") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTransferCluster(t, protocol.Format6)
			arrived, a := c.openArrival()
			arrived.sendText("s" + encodeDeliveredValues(protocol.PresenceValue{Source: source, Version: 5}))
			a.sendPresence(source, 3, "older")
			c.RunFor(protocol.StallTimeout + settleTime)
			table, w := c.getStream(testRoom).presence, c.getStream(testRoom).worker
			require.Len(t, table.arrivals.Items, 1)
			endList(c, arrived, a)
			c.RunFor(protocol.StallTimeout)
			assert.Empty(t, table.arrivals.Items)
			assert.Zero(t, w.deliveredPresence.Used)
		})
	}
}

func TestListOfDeliveredValuesIsReleasedIfItsSourceClosesBeforeAnyValueArrives(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	arrived, a := c.openArrival()
	source := protocol.SocketKey{Gateway: 0x99, ID: 2}
	arrived.sendText("s" + encodeDeliveredValues(protocol.PresenceValue{Source: source, Version: 5}))
	c.RunFor(settleTime)
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClearPresence, Socket: source})
	c.RunFor(protocol.StallTimeout)
	assert.Zero(t, len(c.getStream(testRoom).presence.arrivals.Items))
}

// encodeDeliveredValues returns the last message of a gateway of release 0.6.0 that has delivered value.
func encodeDeliveredValues(value protocol.PresenceValue) string {
	return base64.RawURLEncoding.EncodeToString(wire.Append([]byte{1}, &listedValue{value.GetSocket(), describeValue(&value)}))
}

// runConversion reports a step of a migration every second, for duration.
func (c *cluster) runConversion(duration time.Duration) {
	a := c.host.getLastAttachment()
	for range duration / time.Second {
		a.link.Send(&protocol.ConversionProgress{StreamHeader: a.getHeader()})
		c.RunFor(time.Second)
	}
}

func countTransferRequests(session *client) (count int) {
	for _, message := range session.messages {
		if strings.HasPrefix(message, "t{") {
			count++
		}
	}
	return count
}

// The room rebinds a socket only after the last step, and a client abandons an attempt that waits for 25 s.
func TestDrainRequestsATransferAfterTheRoomsConversion(t *testing.T) {
	for name, stepsBeforeDrain := range map[string]time.Duration{"conversion first": time.Second, "drain first": 0} {
		t.Run(name, func(t *testing.T) {
			c := startTransferCluster(t, protocol.Format6)
			session, hasExited := c.openSession(transferableQuery), false
			c.runConversion(stepsBeforeDrain)
			c.gateway.Shutdown(func(error) { hasExited = true })
			c.RunFor(500 * time.Millisecond)
			earlyRequestCount := countTransferRequests(session)
			require.Equal(t, stepsBeforeDrain == 0, earlyRequestCount == 1)

			c.runConversion(time.Minute)
			require.Zero(t, session.code)
			require.Equal(t, earlyRequestCount, countTransferRequests(session))
			c.RunFor(transferTimeout / 2)
			require.Greater(t, countTransferRequests(session), earlyRequestCount)

			c.RunFor(2 * transferTimeout)
			assert.Equal(t, protocol.CloseGatewayDraining, session.code, "the client has not moved")
			assert.True(t, hasExited)
		})
	}
}

func TestDrainEndsDespiteAnEndlessConversion(t *testing.T) {
	c := startTransferCluster(t, protocol.Format6)
	session, hasExited := c.openSession(transferableQuery), false
	c.gateway.Shutdown(func(error) { hasExited = true })
	c.runConversion(defaultMaxDrainDuration + protocol.MaxShutdownTransferTime + protocol.StallTimeout)
	assert.NotZero(t, session.code)
	assert.True(t, hasExited)
}
