package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// listEvents returns the events of all sockets of the document with name.
func (c documentCluster) listEvents(name string) (events []string) {
	for _, a := range c.documentHost.attachments {
		if a.Room.Name() == name {
			events = append(events, a.describeEvents()...)
		}
	}
	return events
}

func listHandshakeEvents(name string) []string {
	return []string{"open", encodeProviderMessage(name, hocuspocus.TypeToken, ""), encodeProviderMessage(name, syncStep1, "")}
}

func TestOnlyStatelessMessagesFromBeforeAHandshakeReachItsDocument(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(1, false)
	client.sendProviderMessage("1", syncStep1, "the token function has failed")
	client.sendProviderMessage("1", syncUpdate, "uncounted")
	client.sendProviderMessage("1", stateless, "held")
	client.sendProviderMessage("1", hocuspocus.TypeToken, "queued and expired")
	client.sendProviderMessage("1", syncUpdate, "uncounted")
	c.RunFor(2 * time.Second)
	require.Empty(t, c.listEvents("1"))
	client.sendHandshake("1", signClaims(t, nil))
	c.RunFor(time.Minute)
	assert.Equal(t, slices.Insert(listHandshakeEvents("1"), 2, encodeProviderMessage("1", stateless, "held")), c.listEvents("1"))
	assert.Empty(t, client.messages)

	client.sendProviderMessage("1", syncStep2, "repeats the updates")
	client.Close(protocol.CloseNormal, "done")
	c.expectClose(client, protocol.CloseNormal, "done")
}

func TestTokenAloneDoesNotReopenADocument(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(2, false)
	c.findAttachment(1).closeFirstSocket(4403)
	c.RunFor(time.Second)
	client.sendProviderMessage("1", hocuspocus.TypeToken, "")
	client.sendProviderMessage("1", syncUpdate, "edit")
	c.RunFor(time.Minute)
	assert.Equal(t, listHandshakeEvents("1"), c.listEvents("1"))
	assert.False(t, client.isClosed())
}

func TestEachClosedDocumentHasItsOwnTimeForAHandshake(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(3, false)
	for index, name := range []string{"0", "1"} {
		c.findAttachment(index).closeFirstSocket(protocol.CloseTryAgainLater)
		c.RunFor(2 * time.Second)
		client.sendHandshake(name, "")
	}
	c.RunFor(time.Minute)
	assert.False(t, client.isClosed())
}

// A connection sends the Close message that it has queued for a destroyed provider after the handshake of that one's successor.
func TestCloseMessageWithinAHandshakeIsProbed(t *testing.T) {
	for _, hasSuccessor := range []bool{false, true} {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(3, false)
		client.sendProviderMessage("1", closeNotice)
		client.sendProviderMessage("2", syncStep2, "")
		client.sendProviderMessage("2", closeNotice)
		c.RunFor(time.Second)
		require.Equal(t, []string{encodeProviderMessage("1", hocuspocus.TypeToken)}, client.messages)
		if hasSuccessor {
			client.sendProviderMessage("1", hocuspocus.TypeToken, "")
		}
		c.RunFor(4 * time.Second)
		assert.Equal(t, hasSuccessor, client.isClosed())
	}
}

// Version 2 ignores the probe. It omits its token from a further handshake, because it considers itself authenticated.
func TestSyncStep2AfterAProbeMakesTheConnectionReconnect(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(2, false)
	client.sendProviderMessage("1", closeNotice)
	client.sendProviderMessage("1", syncStep2, "")
	client.sendProviderMessage("1", syncStep1, "")
	c.RunFor(4 * time.Second)
	require.True(t, client.isClosed())
	c.expectClose(client, protocol.CloseTryAgainLater, "needs a new handshake")
}

func TestProviderThatNeverBeginsAHandshakeMakesTheConnectionReconnect(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(1, false)
	client.sendProviderMessage("1", syncUpdate, "edit")
	c.RunFor(29 * time.Second)
	require.False(t, client.isClosed())
	c.expectClose(client, protocol.CloseTryAgainLater, "needs a new handshake")
}

// The queued handshake of a destroyed provider has opened the document, so its successor has missed the room's state vector.
func TestRepeatedHandshakeWithoutAnAnswerMakesTheConnectionReconnect(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(2, false)
		c.RunFor(time.Minute)
		for range 2 {
			client.sendHandshake("1", "")
			c.RunFor(14 * time.Second)
		}
		require.False(t, client.isClosed())
		if isAnswered {
			client.sendProviderMessage("1", syncStep2, "")
			client.sendProviderMessage("1", syncStep1, "")
			c.RunFor(time.Minute)
			assert.False(t, client.isClosed())
		} else {
			c.expectClose(client, protocol.CloseTryAgainLater, "needs a new handshake")
		}
	}
}

func TestFailingTokenFunctionLeavesTheOtherDocumentsConnected(t *testing.T) {
	for earlierCount := range 2 {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(earlierCount, false)
		client.sendProviderMessage("failing", syncStep1, "")
		client.sendHandshake("other", "")
		c.RunFor(5 * time.Minute)
		require.False(t, client.isClosed())
		require.Equal(t, []string{encodeProviderMessage("failing", hocuspocus.TypeToken)}, slices.Compact(client.messages))

		client.sendProviderMessage("failing", hocuspocus.TypeToken, "") // Only a new connection makes it repeat its state vector.
		c.expectClose(client, protocol.CloseTryAgainLater, "needs a new handshake")
	}
}

// Version 2 throws an exception on a close notice, unless a denial has detached it.
func TestProviderWithoutAVersionGetsNoCloseNoticeWithoutADenial(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(0, false)
	for _, name := range []string{"0", "1"} {
		client.sendProviderMessage(name, hocuspocus.TypeToken, "")
		client.sendProviderMessage(name, syncStep1, "")
	}
	c.RunFor(time.Second)
	c.findAttachment(0).closeFirstSocket(4410)
	c.RunFor(time.Second)
	require.False(t, client.isClosed())
	c.findAttachment(1).closeFirstSocket(protocol.CloseTryAgainLater)
	c.expectClose(client, protocol.CloseTryAgainLater, "reason")
	expected := []string{encodeProviderMessage("0", hocuspocus.TypeDenial, "4410: reason"), encodeProviderMessage("0", closeNotice, "4410: reason")}
	assert.Equal(t, expected, client.messages)
}

func TestEchoDoesNotConfirmWhatTheOnlyDocumentHasDiscarded(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(0, false)
	client.sendHandshake("0", "invalid")
	client.sendProviderMessage("0", syncUpdate, "discarded")
	c.RunFor(500 * time.Millisecond)
	client.sendHandshake("0", "")
	c.RunFor(time.Second)
	client.Close(protocol.CloseNormal, "")
	c.expectClose(client, protocol.CloseTryAgainLater, "may not have committed")
}

func TestMessageReachesItsDocumentWhereverItIsFragmented(t *testing.T) {
	for _, size := range []int{10, 5000} {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(2, false)
		message := encodeProviderMessage("1", syncUpdate, strings.Repeat("x", size))
		var expected []string
		for _, first := range []int{0, 1, 2, 3, 4, 8} {
			for _, second := range []int{first, first + 1, len(message) - 1, len(message)} {
				client.sendProviderMessage("0", stateless, "")
				client.sendRawFrame(websocket.OpBinary, false, message[:first])
				client.sendRawFrame(websocket.OpPing, true, "")
				client.sendRawFrame(websocket.OpContinuation, false, message[first:second])
				c.RunFor(time.Millisecond)
				client.sendRawFrame(websocket.OpContinuation, true, message[second:])
				expected = append(expected, message)
			}
		}
		c.RunFor(time.Second)
		assert.True(t, slices.Equal(expected, c.listEvents("1")[handshakeEventCount:]), "size %d", size)
		assert.Len(t, c.listEvents("0"), handshakeEventCount+len(expected))
	}
}

func TestMessagesThatWaitForAHandshakeAreBounded(t *testing.T) {
	c := startDocumentCluster(t, Config{ReassemblyLimit: earlyInputDivisor << 20})
	client := c.openDocuments(1, false)
	client.sendProviderMessage("1", stateless, strings.Repeat("x", 1<<20))
	c.expectClose(client, protocol.CloseTryAgainLater, "precede their handshakes")

	client = c.openDocuments(1, false)
	client.sendProviderMessage("1", stateless, strings.Repeat("x", 1<<19))
	c.RunFor(time.Second)
	assert.False(t, client.isClosed(), "the first connection must release its bytes")
}
