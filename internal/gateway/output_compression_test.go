package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func (c *cluster) openOfferingSocket(target, subprotocol, offer string) *client {
	defer c.RunFor(settleTime)
	result := new(client)
	result.Client = websocket.Dial(c.clientProcess, websocket.DialOptions{
		Address: gatewayAddress, Target: "/rooms/" + target, Subprotocol: subprotocol, Header: http.Header{deflate.HeaderName: {offer}},
	}, result)
	c.conns = append(c.conns, result.Conn())
	return result
}

func (c *cluster) openCompressingSocket(target string) *client {
	return c.openOfferingSocket(target, "", deflate.BrowserOffer)
}

// generateJSON returns size bytes that compress to about a fifth.
func generateJSON(seed uint64, size int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	var text strings.Builder
	for text.Len() < size {
		fmt.Fprintf(&text, `{"type":"rectangle","x":%d,"y":%d},`, random.IntN(1000), random.IntN(1000))
	}
	return text.String()[:size]
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func (c *cluster) getCompressionInputBytes() int {
	c.RunFor(time.Second)
	var metric dto.Metric
	require.NoError(c.t, c.gateway.metrics.compressionInput.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

func TestCompressedOutputKeepsItsOrderForEveryKindOfSocket(t *testing.T) {
	// The small limit shrinks fragments, and prevents prefetching.
	for _, outputLimit := range []int{0, 8 << 20} {
		c := startCluster(t, Config{Compression: true, OutputLimit: outputLimit})
		c.process.ComputeLatency = simenv.Latency{Min: time.Millisecond, Max: 20 * time.Millisecond}
		session := c.openOfferingSocket(testRoom, subprotocol.Name, deflate.BrowserOffer)
		clients := []*client{
			session, c.openCompressingSocket(testRoom), c.openOfferingSocket(testRoom, "", "permessage-deflate; server_max_window_bits=9"),
			c.openSocket(testRoom),
		}
		session.messages = nil
		a := c.host.getLastAttachment()
		var expected []string
		for index, size := range []int{10, 1_100, 300_000, 9_000, 20, 100_000, 5_000} {
			broadcast, unicast := generateJSON(uint64(index), size), generateJSON(uint64(100+index), size)
			expected = append(expected, broadcast, unicast)
			a.sendOutputs(newBroadcast(broadcast))
			for socketIndex := range clients {
				if size > 128<<10 {
					a.sendBlob(a.getSocket(socketIndex), []byte(unicast))
				} else {
					a.sendOutputs(newSend(a.getSocket(socketIndex), unicast))
				}
			}
		}
		c.RunFor(time.Second)
		for index, message := range session.messages {
			require.EqualValues(t, subprotocol.KindData, message[0])
			session.messages[index] = message[1:]
		}
		for index, client := range clients {
			require.True(t, slices.Equal(expected, client.messages), "client %d: %v", index, client.err)
		}
		for _, client := range clients[:3] {
			assert.Less(t, client.GetReceivedBytes(), clients[3].GetReceivedBytes()/3)
		}
	}
}

func TestSharedOutputIsCompressedOnce(t *testing.T) {
	const socketCount, size = 10, 100_000
	c := startCluster(t, Config{Compression: true})
	var clients []*client
	for index := range socketCount {
		clients = append(clients, c.openOfferingSocket(testRoom, []string{"", subprotocol.Name}[index%2], deflate.BrowserOffer))
	}
	a := c.host.getLastAttachment()
	a.sendOutputs(newBroadcast(generateJSON(1, size)))
	assert.Equal(t, size, c.getCompressionInputBytes())

	for index := range clients {
		a.sendBlob(a.getSocket(index), []byte(generateJSON(2, 3*size)))
	}
	assert.Equal(t, 4*size, c.getCompressionInputBytes())

	for index := range clients {
		a.sendOutputs(newSend(a.getSocket(index), strings.Repeat("h", index)+generateJSON(3, size)))
	}
	assert.InDelta(t, 5*size, c.getCompressionInputBytes(), socketCount*5<<10, "only the heads differ")
	for index, client := range clients {
		assert.True(t, strings.HasSuffix(client.messages[len(client.messages)-1], strings.Repeat("h", index)+generateJSON(3, size)))
	}
}

func TestOutputIsNotCompressedWithoutAGain(t *testing.T) {
	for name, test := range map[string]struct {
		config         Config
		offer, payload string
		inputBytes     int
	}{
		"no offer":       {Config{Compression: true}, "x-other", generateJSON(1, 20_000), 0},
		"disabled":       {Config{}, deflate.BrowserOffer, generateJSON(1, 20_000), 0},
		"small":          {Config{Compression: true}, deflate.BrowserOffer, generateJSON(1, 500), 0},
		"incompressible": {Config{Compression: true}, deflate.BrowserOffer, string(generateRandomBytes(20_000)), 20_000},
	} {
		c := startCluster(t, test.config)
		alice := c.openOfferingSocket(testRoom, "", test.offer)
		startBytes, output := alice.GetReceivedBytes(), newBroadcast(test.payload)
		output.Binary = true
		c.host.getLastAttachment().sendOutputs(output)
		assert.Equal(t, test.inputBytes, c.getCompressionInputBytes(), name)
		assert.Equal(t, []string{test.payload}, alice.messages, name)
		assert.EqualValues(t, 4+len(test.payload), alice.GetReceivedBytes()-startBytes, name)
	}
}

func TestOfferOfNodesBuiltInWebSocketIsDeclined(t *testing.T) {
	c := startCluster(t, Config{Compression: true})
	for userAgent, isAccepted := range map[string]bool{"node": false, "undici": false, "Mozilla/5.0": true, "nodes": true} {
		fields := "\r\nUser-Agent: " + userAgent + "\r\n" + deflate.HeaderName + ": " + deflate.BrowserOffer + "\r\n\r\n"
		response := c.sendRaw(strings.Replace(upgradeHead, "\r\n\r\n", fields, 1)).received
		require.Contains(t, response, "HTTP/1.1 101")
		assert.Equal(t, isAccepted, strings.Contains(response, "permessage-deflate"), userAgent)
	}
}

func TestQueuedMessagesAreCompressedConcurrently(t *testing.T) {
	c := startCluster(t, Config{Compression: true})
	alice := c.openCompressingSocket(testRoom)
	c.process.ComputeLatency = simenv.Latency{Min: time.Second, Max: time.Second}
	c.host.getLastAttachment().sendOutputs(newBroadcast(generateJSON(1, 10_000)), newBroadcast(generateJSON(2, 10_000)))
	c.RunFor(time.Second + settleTime)
	assert.Len(t, alice.messages, 2)
}

func TestWaitForCompressionMakesNoSlowReader(t *testing.T) {
	c := startCluster(t, Config{Compression: true, SocketOutputLimit: 400_000})
	alice := c.openCompressingSocket(testRoom)
	c.process.ComputeLatency = simenv.Latency{Min: time.Second, Max: time.Second}
	expected := []string{generateJSON(1, 200_000), generateJSON(2, 150_000), generateJSON(3, 100_000)}
	for _, payload := range expected {
		c.host.getLastAttachment().sendOutputs(newBroadcast(payload))
		c.RunFor(settleTime)
	}
	c.RunFor(5 * time.Second)
	assert.True(t, alice.isOpen && slices.Equal(expected, alice.messages), alice.reason)
}

func TestMessageThatHasBegunUncompressedStaysUncompressed(t *testing.T) {
	c := startCluster(t, Config{Compression: true, SocketOutputLimit: 400_000})
	alice, payload := c.openCompressingSocket(testRoom), generateJSON(1, 350_000)
	alice.Conn().SetReadPaused(true)
	c.host.getLastAttachment().sendOutputs(newBroadcast(payload))
	require.Equal(t, len(payload), c.getCompressionInputBytes())
	alice.Conn().SetReadPaused(false)
	c.RunFor(time.Second)
	assert.True(t, slices.Equal([]string{payload}, alice.messages), alice.err)
	assert.Greater(t, alice.GetReceivedBytes(), uint64(len(payload)))
}

func TestSocketCanEndWhileItsOutputIsCompressed(t *testing.T) {
	c := startCluster(t, Config{Compression: true})
	leaving, downloading, staying := c.openCompressingSocket(testRoom), c.openCompressingSocket(testRoom), c.openCompressingSocket(testRoom)
	c.process.ComputeLatency = simenv.Latency{Min: time.Second, Max: time.Second}
	a := c.host.getLastAttachment()
	a.sendBlob(a.getSocket(1), []byte(generateJSON(1, 200_000)))
	a.sendOutputs(newBroadcast(generateJSON(2, 20_000)))
	c.RunFor(settleTime)
	leaving.Abort()
	downloading.Abort()
	c.RunFor(2 * time.Second)
	assert.Equal(t, []string{generateJSON(2, 20_000)}, staying.messages)
}

func TestCompressedChunkCanBeSplitIntoSmallFragments(t *testing.T) {
	for _, chunk := range []blobChunk{{make([]byte, 20_000), 131_072}, {make([]byte, 4_106), 4_096}, {make([]byte, 5_000), 5_000}} {
		prefetch, dataSize, originalSize := blobPrefetch{chunks: []blobChunk{chunk}}, 0, 0
		for prefetch.hasChunk() {
			fragment := prefetch.takeFragment(minFragmentSize)
			require.Positive(t, fragment.originalSize)
			dataSize, originalSize = dataSize+len(fragment.data), originalSize+fragment.originalSize
		}
		assert.Equal(t, []int{len(chunk.data), chunk.originalSize}, []int{dataSize, originalSize})
	}
}
