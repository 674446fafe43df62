package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const crowdSize = 2000

func getPeerKey(index int) protocol.SocketKey {
	return protocol.SocketKey{Gateway: 0x77, ID: protocol.SocketID(index + 1)}
}

func (a *attachment) sendCrowd(firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		a.sendPresence(getPeerKey(index), 1, fmt.Sprint("resting ", index))
	}
}

func newNoticeOutput(source protocol.SocketKey, notice protocol.DepartureNotice) protocol.Output {
	return protocol.Output{Kind: protocol.OutputClearPresence, Socket: source, Payload: notice.EncodePayload()}
}

// leaveGateway returns the switch message of a client that a gateway has rebound after prepare, and its messages.
func leaveGateway(t *testing.T, prepare func(*cluster, *client, *attachment)) (switchMessage string, messages []string) {
	c := startTransferCluster(t, protocol.LatestFormat)
	leaving := c.openSession(transferableQuery)
	a := c.host.getLastAttachment()
	prepare(c, leaving, a)
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: protocol.CloseRebound})
	c.expectClose(leaving, protocol.CloseTryAgainLater, "session transferred")
	lastIndex := len(leaving.messages) - 1
	payload, isLastMessage := strings.CutPrefix(leaving.messages[lastIndex], "x")
	require.True(t, isLastMessage)
	return "s" + payload, leaving.messages[1:lastIndex]
}

func leaveRestingCrowd(t *testing.T, moveCursors func(*cluster, *attachment)) (switchMessage string) {
	switchMessage, _ = leaveGateway(t, func(c *cluster, leaving *client, a *attachment) {
		a.sendCrowd(0, crowdSize)
		c.RunFor(10 * time.Second)
		require.Len(t, leaving.messages, 1+crowdSize)
		moveCursors(c, a)
		table, fullListCount := c.getStream(testRoom).presence, 0
		for table.admitFullList(maxListedValues, c.getStream(testRoom).worker.loop.Now()) { // as for the sockets that have left before
			fullListCount++
		}
		require.Equal(t, int(fullListBurst/fullListInterval/crowdSize), fullListCount)
	})
	return switchMessage
}

func TestArrivalInACrowdGetsOnlyWhatHasChanged(t *testing.T) {
	switchMessage := leaveRestingCrowd(t, func(c *cluster, a *attachment) {
		a.sendPresence(getPeerKey(1), 3, "ahead on the old gateway")
		a.sendPresence(getPeerKey(2), 2, "on both gateways")
		c.RunFor(settleTime)
	})
	assert.Less(t, len(switchMessage), 100)

	c := startTransferCluster(t, protocol.LatestFormat)
	arrived, a := c.openArrival()
	a.sendCrowd(0, crowdSize)
	c.RunFor(settleTime)
	a.sendPresence(getPeerKey(1), 2, "outdated")
	a.sendPresence(getPeerKey(3), 2, "replaced")
	a.sendPresence(getPeerKey(2), 2, "on both gateways")
	a.sendPresence(getPeerKey(3), 3, "ahead on the new gateway")
	a.sendPresence(getPeerKey(4), 2, "closed")
	a.sendPresence(getPeerKey(crowdSize), 1, "first")
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClearPresence, Socket: getPeerKey(4)}, protocol.Output{Kind: protocol.OutputClearPresence, Socket: getPeerKey(5)})
	c.RunFor(settleTime)
	arrived.sendText(switchMessage)
	c.RunFor(time.Second)
	assert.Equal(t, listedValueOverhead, c.getStream(testRoom).worker.deliveredPresence.Used)
	a.sendPresence(getPeerKey(1), 3, "ahead on the old gateway")
	c.RunFor(2 * proofTimeout)
	assert.Equal(t, []string{"mahead on the new gateway", "mfirst"}, arrived.messages[1:])
	assert.Zero(t, c.getStream(testRoom).worker.deliveredPresence.Used)
}

func TestArrivalWaitsForTheValuesOfItsDigest(t *testing.T) {
	switchMessage := leaveRestingCrowd(t, func(*cluster, *attachment) {})
	for endIndex, expectedCount := range map[int]int{crowdSize: 0, crowdSize - 1: crowdSize - 1} {
		c := startTransferCluster(t, protocol.LatestFormat)
		arrived, a := c.openArrival()
		a.sendCrowd(0, crowdSize/2)
		arrived.sendText(switchMessage)
		c.RunFor(proofTimeout / 2)
		a.sendCrowd(crowdSize/2, endIndex)
		c.RunFor(10 * time.Second)
		assert.Len(t, arrived.messages[1:], expectedCount, "without a proof, the client gets the current values")
	}
}

func TestArrivalGetsTheValuesThatItsPresenceBudgetHasDelayed(t *testing.T) {
	switchMessage, messages := leaveGateway(t, func(c *cluster, _ *client, a *attachment) {
		for index := range 30 {
			a.sendPresence(getPeerKey(index), 1, strings.Repeat("x", protocol.MaxPresenceSize))
		}
		c.RunFor(settleTime)
		a.sendPresence(getPeerKey(0), 2, "delayed")
	})
	require.NotContains(t, messages, "mdelayed")

	c := startTransferCluster(t, protocol.LatestFormat)
	arrived, a := c.openArrival()
	a.sendPresence(getPeerKey(0), 2, "delayed")
	c.RunFor(settleTime)
	arrived.sendText(switchMessage)
	c.RunFor(2 * proofTimeout)
	assert.Equal(t, []string{"mdelayed"}, arrived.messages[1:])
}

func TestArrivalGetsOneDepartureOrANewSocket(t *testing.T) {
	source := getPeerKey(0)
	due := newNoticeOutput(source, protocol.DepartureNotice{Stage: protocol.DepartureDue, Version: 1, Epoch: 1})
	newDeparture := func(isRequested bool) []protocol.Output {
		notice := protocol.DepartureNotice{Stage: protocol.DepartureDone, Version: 1, HasFrame: true, IsRequested: isRequested}
		return []protocol.Output{newNoticeOutput(source, notice), newBroadcast("left 1")}
	}
	replacement := newNoticeOutput(source, protocol.DepartureNotice{
		Stage: protocol.DepartureDone, Version: 2, IsRequested: true, Replacement: new(newBroadcast("left 2")),
	})
	for name, test := range map[string]struct {
		beforeRebind, afterRebind []protocol.Output
		expected                  []string // or nil for a close
	}{
		"requested by the old gateway":   {[]protocol.Output{due}, newDeparture(true), []string{"mleft 1"}},
		"discarded by the old gateway":   {append([]protocol.Output{due}, newDeparture(false)...), []protocol.Output{replacement}, []string{"mleft 2"}},
		"replaced for another gateway":   {nil, append(append([]protocol.Output{due}, newDeparture(false)...), replacement), []string{"mleft 1"}},
		"lost with the old gateway":      {[]protocol.Output{due}, nil, nil},
		"of a value that no gateway has": {nil, []protocol.Output{due}, nil},
	} {
		for _, isSwitchLate := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isSwitchLate=", isSwitchLate), func(t *testing.T) {
				switchMessage, messages := leaveGateway(t, func(c *cluster, _ *client, a *attachment) {
					a.sendPresence(source, 2, "cursor")
					c.RunFor(settleTime)
					a.sendOutputs(test.beforeRebind...)
				})
				require.Equal(t, []string{"mcursor"}, messages)

				c := startTransferCluster(t, protocol.LatestFormat)
				arrived, a := c.openArrival()
				if !isSwitchLate {
					arrived.sendText(switchMessage)
					c.RunFor(settleTime)
				}
				a.sendOutputs(test.afterRebind...)
				if c.RunFor(settleTime); isSwitchLate {
					arrived.sendText(switchMessage)
				}
				c.RunFor(protocol.StallTimeout + time.Second)
				if test.expected == nil {
					c.expectClose(arrived, protocol.CloseTryAgainLater, "lost output")
				} else {
					assert.Equal(t, test.expected, arrived.messages[1:])
					assert.Zero(t, arrived.code)
				}
			})
		}
	}
}

func TestReplacementOmitsASocketThatArrivedAfterTheFirstDeparture(t *testing.T) {
	c, source := startTransferCluster(t, protocol.LatestFormat), getPeerKey(0)
	earlier := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	a.sendPresence(source, 2, "cursor")
	c.RunFor(settleTime)
	a.sendOutputs(
		newNoticeOutput(source, protocol.DepartureNotice{Stage: protocol.DepartureDue, Version: 1, Epoch: 1}),
		newNoticeOutput(source, protocol.DepartureNotice{Stage: protocol.DepartureDone, Version: 1, HasFrame: true}), newBroadcast("left 1"),
	)
	arrived, _ := c.openArrival()
	arrived.sendText("s")
	a.sendOutputs(newNoticeOutput(source, protocol.DepartureNotice{
		Stage: protocol.DepartureDone, Version: 2, IsRequested: true, Replacement: new(newBroadcast("left 2")),
	}))
	c.RunFor(settleTime)
	assert.Equal(t, []string{"cursor", "left 2"}, earlier.messages)
	assert.Empty(t, arrived.messages[1:])
}

func TestArrivalGetsANewSocketIfItsOwnValueIsLost(t *testing.T) {
	switchMessage := "s" + string((&presenceSummary{hasOwnValue: true}).encodeSummary())
	for _, isLost := range []bool{false, true} {
		c := startTransferCluster(t, protocol.LatestFormat)
		arrived, a := c.openArrival()
		arrived.sendText(switchMessage)
		if c.RunFor(protocol.HandoffDeadline); !isLost {
			a.sendPresence(otherGatewaySocket, 1, "own")
		}
		c.RunFor(ownValueTimeout)
		assert.Equal(t, isLost, arrived.code == protocol.CloseTryAgainLater)
	}
}

func TestArrivalGetsAValueAgainWhenItRegainsItsTag(t *testing.T) {
	value := protocol.PresenceValue{Source: getPeerKey(0), Version: 1, Scope: "editors", Payload: []byte("cursor")}
	for _, isSwitchLate := range []bool{false, true} {
		c := startTransferCluster(t, protocol.LatestFormat)
		arrived, a := c.openArrival()
		setTags := func(tags ...string) {
			a.sendOutputs(protocol.Output{Kind: protocol.OutputSetTags, Socket: a.getSocket(0), Tags: tags})
			c.RunFor(settleTime)
		}
		a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: []protocol.PresenceValue{value}})
		if setTags(value.Scope); !isSwitchLate {
			arrived.sendText("s" + encodeDeliveredValues(value))
			c.RunFor(settleTime)
		}
		require.Empty(t, arrived.messages[1:])
		setTags()
		if setTags(value.Scope); isSwitchLate {
			arrived.sendText("s" + encodeDeliveredValues(value))
			c.RunFor(settleTime)
		}
		assert.Equal(t, []string{"mcursor"}, arrived.messages[1:])
	}
}

func TestForgedSummariesTakeNoMemoryFromOutput(t *testing.T) {
	summary := new(presenceSummary)
	for index := range maxListedValues {
		summary.values = append(summary.values, listedValue{source: getPeerKey(index)})
	}
	c := startTransferCluster(t, protocol.LatestFormat)
	first, _ := c.openArrival()
	second, _ := c.openArrival()
	w := c.getStream(testRoom).worker
	w.deliveredPresence.Limit = maxListedValues * listedValueOverhead
	for _, arrived := range []*client{first, second} {
		arrived.sendText("s" + string(summary.encodeSummary()))
		c.RunFor(time.Second)
	}
	assert.Equal(t, []protocol.CloseCode{0, protocol.CloseTryAgainLater}, []protocol.CloseCode{first.code, second.code})
	assert.Equal(t, []int{0, w.deliveredPresence.Limit}, []int{w.output.Used, w.deliveredPresence.Used})
}

func TestValueOfALostConnectionReachesItsOwnGateway(t *testing.T) {
	c := startCluster(t, Config{})
	alice, bob := c.openSocket(testRoom), c.openSocket(testRoom)
	alice.Abort()
	c.RunFor(settleTime)
	a := c.host.getLastAttachment()
	a.sendPresence(a.getSocket(0), 3, "last")
	c.RunFor(settleTime)
	assert.Equal(t, []string{"last"}, bob.messages)
}
