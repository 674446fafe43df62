package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestFrameWithTheAuthorOfAPresenceValueIsDiscarded(t *testing.T) {
	c := startCluster(t, Config{})
	presenter, observer := c.openSocket(testRoom), c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	for index, relay := range []protocol.Relay{{Match: []string{"cursor"}}, {Repetition: []string{"cursor", ""}}} {
		a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(index), Payload: wire.Append(nil, &relay)})
	}
	c.RunFor(settleTime)
	observer.sendText("cursorA without presence")
	c.RunFor(settleTime)
	presenter.sendText("cursorA new")
	c.RunFor(settleTime)
	observer.sendText("cursorA old")
	observer.sendText("cursorB own")
	observer.sendText("edit")
	c.RunFor(settleTime)
	require.Equal(t, []string{"open", "open", "cursorA without presence", "cursorB own", "edit"}, a.describeEvents())
}

// The room answers an observer's first state with presence, which can precede the socket's new relay.
func TestFrameWithTheAuthorOfItsOwnSocketsValueIsNoRepetition(t *testing.T) {
	c := startCluster(t, Config{})
	author := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	for index, relay := range []protocol.Relay{{Match: []string{"cursor"}}, {Repetition: []string{"cursor", ""}}} {
		a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(0), Payload: wire.Append(nil, &relay)})
		c.RunFor(settleTime)
		author.sendText(fmt.Sprint("cursorA ", index))
		c.RunFor(settleTime)
	}
	require.Equal(t, []string{"open", "cursorA 1"}, a.describeEvents())
}
