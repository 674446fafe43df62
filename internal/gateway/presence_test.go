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

func TestPresenceIsWrittenAtAboutThirtyHertzAndAtOnceAfterAPause(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	for version := range uint64(240) {
		a.sendPresence(remoteSocket, version+1, fmt.Sprint(version+1))
		c.RunFor(time.Second / 120)
	}
	c.RunFor(time.Second)
	assert.InDelta(t, 60, len(viewer.messages), 10)
	assert.Equal(t, "240", viewer.messages[len(viewer.messages)-1])

	a.sendOutputs(newBroadcast("edit"))
	c.RunFor(5 * time.Millisecond)
	a.sendPresence(remoteSocket, 241, "first")
	c.RunFor(5 * time.Millisecond)
	assert.Equal(t, []string{"edit", "first"}, viewer.messages[len(viewer.messages)-2:])
}

func TestCrowdsPresenceKeepsToTheBudgetAndStarvesNoSender(t *testing.T) {
	const senderCount, valueSize, versionCount = 200, 100, 300
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	for version := range uint64(versionCount) {
		for index := range senderCount {
			source := protocol.SocketKey{Gateway: remoteSocket.Gateway, ID: protocol.SocketID(index + 1)}
			a.sendPresence(source, version+1, fmt.Sprintf("%d %*d", index, valueSize-4, version+1))
		}
		a.sendOutputs(newBroadcast("edit"))
		c.RunFor(10 * time.Second / versionCount)
		require.Contains(t, viewer.messages[max(len(viewer.messages)-senderCount-1, 0):], "edit")
	}
	c.RunFor(time.Second)

	versions := map[string][]string{}
	for _, message := range viewer.messages {
		fields := strings.Fields(message)
		versions[fields[0]] = append(versions[fields[0]], fields[len(fields)-1])
	}
	assert.Len(t, versions["edit"], versionCount)
	for index := range senderCount {
		received := versions[fmt.Sprint(index)]
		require.InDelta(t, 10*(64<<10)/(senderCount*valueSize), len(received), 6, "sender %d", index)
		require.Equal(t, fmt.Sprint(versionCount), received[len(received)-1])
	}
}

func TestCloseEventSaysThatASocketHadNoPresenceOnlyIfThatIsCertain(t *testing.T) {
	for name, test := range map[string]struct {
		format                protocol.Format
		prepare               func(*attachment, *client)
		expectedHasNoPresence bool
	}{
		"viewer":            {protocol.Format6, func(*attachment, *client) {}, true},
		"older format":      {protocol.Format6 - 1, func(*attachment, *client) {}, false},
		"value":             {protocol.Format6, func(a *attachment, _ *client) { a.sendPresence(a.getSocket(0), 1, "cursor") }, false},
		"uncommitted frame": {protocol.Format6, func(_ *attachment, c *client) { c.sendText("cursor") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTransferCluster(t, test.format)
			client := c.openSocket(testRoom)
			c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			c.host.isHolding = true
			test.prepare(a, client)
			c.RunFor(settleTime)
			client.Abort()
			c.RunFor(time.Second)
			event := a.events[len(a.events)-1]
			require.Equal(t, protocol.EventClose, event.Kind)
			assert.Equal(t, protocol.CloseAbnormal, event.Code)
			assert.Equal(t, test.expectedHasNoPresence, event.HasNoPresence)
			c.host.isHolding = false
			a.commitEvents()
		})
	}
}
