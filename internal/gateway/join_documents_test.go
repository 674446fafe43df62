package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	syncStep1   hocuspocus.Type = "\x00\x00"
	syncStep2   hocuspocus.Type = "\x00\x01"
	syncUpdate  hocuspocus.Type = "\x00\x02"
	stateless   hocuspocus.Type = "\x05"
	closeNotice hocuspocus.Type = "\x07"
)

type distinctLoop struct{ env.Loop }

// documentCluster has the room types "document", which speaks Hocuspocus, and "board". Its tokens are optional.
type documentCluster struct {
	*cluster
	documentHost *scriptedHost
}

func startDocumentCluster(t testing.TB, config Config) documentCluster {
	policy := auth.Policy{FindKey: func(*jwt.Token) (any, error) { return tokenSecret, nil }, AllowsAnonymous: true}
	config.Authorize = policy.Authorize
	c := startCluster(t, config)
	host := c.startUnlistedHost()
	settings := protocol.TypeSettings{AcceptsTokenMessage: true, AcceptsIDMessage: true, HandlesTokens: true, SpeaksHocuspocus: true}
	host.RoomTypes = []protocol.RoomType{{Name: "document", Settings: settings.Encode()}}
	view := *c.controller.View().View
	view.Version, view.Format = view.Version+1, protocol.LatestFormat
	c.controller.SetView(&view)
	c.controller.AddMember(host.Member)
	c.RunFor(settleTime)
	for _, w := range c.gateway.workers { // A connection then treats the other worker's loop as another thread.
		w.loop = &distinctLoop{w.loop}
	}
	return documentCluster{c, host}
}

func (c *client) sendProviderMessage(name string, messageType hocuspocus.Type, fields ...string) {
	c.Send(hocuspocus.EncodeMessage(name, messageType, fields...), true)
}

// sendHandshake sends the first two messages of a provider of version 4.
func (c *client) sendHandshake(name, token string) {
	c.sendProviderMessage(name, hocuspocus.TypeToken, token, "4.11.0")
	c.sendProviderMessage(name, syncStep1, "")
}

// handshakeEventCount counts a document's open, and the messages of sendHandshake.
const handshakeEventCount = 3

func encodeProviderMessage(name string, messageType hocuspocus.Type, fields ...string) string {
	return string(hocuspocus.EncodeMessage(name, messageType, fields...))
}

// openDocuments returns a connection with the anonymous documents "0", "1" and so on, which use both loops.
func (c documentCluster) openDocuments(count int, offersCompression bool) *client {
	result := new(client)
	options := websocket.DialOptions{Address: gatewayAddress, Target: "/rooms/document", OffersCompression: offersCompression}
	result.Client = websocket.Dial(c.clientProcess, options, result)
	c.conns = append(c.conns, result.Conn())
	c.RunFor(settleTime)
	for index := range count {
		result.sendHandshake(fmt.Sprint(index), "")
	}
	c.RunFor(2 * time.Second)
	return result
}

func (c documentCluster) findAttachment(index int) *attachment {
	for _, a := range slices.Backward(c.documentHost.attachments) {
		if a.Room.Name() == fmt.Sprint(index) && len(a.events) > 0 {
			return a
		}
	}
	require.FailNow(c.t, "the document has no attachment", index)
	return nil
}

func (a *attachment) closeFirstSocket(code protocol.CloseCode) {
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: code, Payload: []byte("reason")})
}

func TestEachDocumentGetsItsOwnMessagesInOrder(t *testing.T) {
	for _, offersCompression := range []bool{false, true} {
		c := startDocumentCluster(t, Config{Compression: true})
		client := c.openDocuments(6, offersCompression)
		expected := map[int][]string{}
		for number := range 120 {
			index, size := number%6, []int{0, 10, 2100, 9000, 200_000}[c.clientProcess.Rand().IntN(5)]
			content := make([]byte, size)
			for offset := range content {
				content[offset] = byte(c.clientProcess.Rand().IntN(16))
			}
			message := encodeProviderMessage(fmt.Sprint(index), syncUpdate, string(content))
			expected[index] = append(expected[index], message)
			if half := len(message) / 2; offersCompression || size < 2000 {
				client.Send([]byte(message), true)
			} else {
				client.sendRawFrame(websocket.OpBinary, false, message[:half])
				client.sendRawFrame(websocket.OpPing, true, "")
				client.sendRawFrame(websocket.OpContinuation, true, message[half:])
			}
		}
		c.RunFor(5 * time.Second)
		for index, messages := range expected {
			assert.True(t, slices.Equal(messages, c.findAttachment(index).describeEvents()[handshakeEventCount:]), "document %d", index)
		}
		c.RunFor(3 * time.Minute) // Each document needs the pongs.
		client.Close(protocol.CloseNormal, "done")
		c.expectClose(client, protocol.CloseNormal, "done")
	}
}

func TestLargeMessagesOfDocumentsDoNotInterleave(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(6, false)
	client.Conn().SetReadPaused(true)
	var expected []string
	for index := range 6 {
		a, content := c.findAttachment(index), strings.Repeat(fmt.Sprint(index), 300_000)
		a.sendBlob(a.getSocket(0), []byte(content))
		a.sendOutputs(newSend(a.getSocket(0), content[:100_000]), newSend(a.getSocket(0), content[:1]))
		expected = append(expected, content, content[:100_000], content[:1])
	}
	c.RunFor(time.Second)
	client.Conn().SetReadPaused(false)
	c.RunFor(5 * time.Second)
	slices.SortStableFunc(client.messages, func(a, b string) int { return int(a[0]) - int(b[0]) })
	assert.True(t, slices.Equal(expected, client.messages), client.reason)
}

func TestClosedDocumentLeavesTheConnectionOpen(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(3, false)
	c.findAttachment(0).closeFirstSocket(4410)
	c.findAttachment(1).closeFirstSocket(protocol.CloseTryAgainLater)
	c.RunFor(time.Second)
	assert.ElementsMatch(t, []string{encodeProviderMessage("0", closeNotice, "4410: reason"), encodeProviderMessage("1", closeNotice, "1013: reason")}, client.messages)
	client.sendProviderMessage("0", syncUpdate, "discarded")
	client.sendHandshake("1", "")
	c.RunFor(time.Minute)
	require.False(t, client.isClosed())
	assert.Len(t, c.findAttachment(0).events, handshakeEventCount)
	assert.Contains(t, c.findAttachment(1).describeEvents(), encodeProviderMessage("1", syncStep1, ""))

	client.Close(protocol.CloseNormal, "")
	c.expectClose(client, protocol.CloseTryAgainLater, "may not have committed")
}

func TestDocumentWithoutANewHandshakeMakesTheConnectionReconnect(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(2, false)
	c.findAttachment(1).closeFirstSocket(protocol.CloseTryAgainLater)
	c.RunFor(time.Second)
	client.sendProviderMessage("1", hocuspocus.TypeToken, "") // Its provider still lacks the room's state vector.
	c.expectClose(client, protocol.CloseTryAgainLater, "needs a new handshake")
}

func TestOnlyDocumentClosesItsConnection(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(1, false)
	c.findAttachment(0).closeFirstSocket(4410)
	c.expectClose(client, 4410, "reason")
	assert.Empty(t, client.messages)
}

func TestRefusalOfTheFirstDocumentWaitsForASecond(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openSocket("document")
	client.sendHandshake("0", "invalid")
	c.RunFor(500 * time.Millisecond)
	client.sendHandshake("1", "")
	c.RunFor(time.Minute)
	assert.False(t, client.isClosed())
	assert.Len(t, client.messages, 2, "a denial and a close")
	assert.Len(t, c.findAttachment(1).events, handshakeEventCount)
}

func TestSlowRoomDoesNotStallTheOtherDocuments(t *testing.T) {
	for slowIndex := range 4 {
		c := startDocumentCluster(t, Config{})
		client := c.openSocket("document")
		client.sendHandshake("4", "")
		c.RunFor(time.Second)
		c.documentHost.isHolding = true // The second document's open stays pending.
		client.sendHandshake(fmt.Sprint(slowIndex), "")
		sendUpdates := func(count int, text string) {
			for range count {
				client.sendProviderMessage(fmt.Sprint(slowIndex), syncUpdate, strings.Repeat("x", 100_000))
			}
			client.sendProviderMessage("4", syncUpdate, text)
		}
		sendUpdates(8, "behind 800 kB")
		c.RunFor(500 * time.Millisecond)
		assert.Contains(t, c.findAttachment(4).describeEvents(), encodeProviderMessage("4", syncUpdate, "behind 800 kB"))
		c.findAttachment(4).commitEvents()
		sendUpdates(40, "behind 4 MB")
		c.RunFor(3 * time.Second)
		assert.Contains(t, c.findAttachment(4).describeEvents(), encodeProviderMessage("4", syncUpdate, "behind 4 MB"))
		require.Len(t, client.messages, 1)
		assert.Contains(t, client.messages[0], "1013: ")
	}
}

func TestConnectionHasALimitOfDocuments(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	c.expectClose(c.openDocuments(hocuspocus.MaxDocuments+1, false), protocol.ClosePolicyViolation, "too many documents")
}

func TestInvalidFramingClosesASharedConnection(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(2, false)
	client.sendRawFrame(websocket.OpContinuation, true, "x")
	c.expectClose(client, protocol.CloseProtocolError, "continuation")
}

func TestConnectionThatIsNotReadEnds(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(6, false)
	client.Conn().SetReadPaused(true)
	a := c.findAttachment(0)
	a.sendOutputs(newSend(a.getSocket(0), strings.Repeat("x", 120_000)))
	c.RunFor(time.Second)
	client.sendHandshake("refused", "invalid")
	c.RunFor(3 * time.Minute)
	assert.Zero(t, c.gateway.connectionCount.Load())
	client.Conn().SetReadPaused(false)
	c.waitUntil(client.isClosed)
}
