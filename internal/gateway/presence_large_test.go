//go:build !race

package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The race detector would make this single-threaded simulation take minutes.
func TestMoveWithPresenceAboveTheLinkMessageLimitClosesNoSocket(t *testing.T) {
	const socketCount, batchSize = 17_000, 500
	// The wrapper omits the automatic leak check, which after a failure would encode the attach hundreds of times.
	c := startCluster(struct{ testing.TB }{t}, Config{})
	// No socket is in the relay's scope, so the values cause no fan-out.
	relay := wire.Append(nil, &protocol.Relay{Match: []string{"cursor"}, Scope: "viewers"})
	cursor := "cursor" + strings.Repeat("x", 4000)
	var clients []*client
	for len(clients) < socketCount {
		batch := c.openSockets(testRoom, batchSize)
		a := c.host.getLastAttachment()
		for index := range batch {
			a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(len(clients) + index), Payload: relay})
		}
		c.RunFor(settleTime)
		for _, sender := range batch {
			sender.sendText(cursor)
		}
		clients = append(clients, batch...)
	}
	c.RunFor(time.Second)
	require.False(t, slices.ContainsFunc(clients, (*client).isClosed), "a socket closed before the move")

	nextHost := c.addHost()
	c.host.getLastAttachment().sendRedirect(nextHost)
	c.RunFor(settleTime)
	require.NotZero(t, len(nextHost.attachments), "attaches that reached the new host")
	c.RunFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(clients, (*client).isClosed), "the move closed a socket")
	require.Len(t, nextHost.getLastAttachment().collectPresenceSources(), socketCount)
	c.checkNothingLeaks()
}

func TestMoveOffersThePresenceOfHandlersThatExceedsAnAttach(t *testing.T) {
	const socketCount = 200
	c := startCluster(t, Config{})
	c.openSockets(testRoom, socketCount)
	a := c.host.getLastAttachment()
	for index := range socketCount {
		value := protocol.PresenceValue{Source: a.getSocket(index), Version: 1, Scope: "viewers", Payload: make([]byte, 4000)}
		a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: []protocol.PresenceValue{value}})
	}
	nextHost := c.addHost()
	a.sendRedirect(nextHost)
	c.RunFor(time.Second)
	require.Less(t, len(nextHost.getLastAttachment().Presence), socketCount)
	require.Len(t, nextHost.getLastAttachment().collectPresenceSources(), socketCount)
}

func (a *attachment) collectPresenceSources() map[protocol.SocketKey]bool {
	values := slices.Clone(a.Presence)
	for _, message := range a.messages {
		values = append(values, message.Presence...)
	}
	sources := map[protocol.SocketKey]bool{}
	for _, value := range values {
		sources[value.Source] = true
	}
	return sources
}
