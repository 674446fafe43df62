package e2e

import (
	"bytes"
	"crypto/rand"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// The first byte of a frame.
const (
	opContinuation, opText, opBinary = 0x0, 0x1, 0x2
	opClose, opPing, opPong          = 0x8, 0x9, 0xa
	finalBit                         = 0x80
	compressedBit                    = 0x40
)

// encodeFrame is independent of the gateway's codec. The mask is zero, and payload is below 126 bytes.
func encodeFrame(firstByte byte, payload string) string {
	return string([]byte{firstByte, 0x80 | byte(len(payload)), 0, 0, 0, 0}) + payload
}

func encodeCloseFrame(code int, reason string) string {
	return encodeFrame(finalBit|opClose, string([]byte{byte(code >> 8), byte(code)})+reason)
}

// messageSizes surrounds each change of the length encoding, of TLS records, and of the path of the output.
var messageSizes = []int{0, 1, 125, 126, 16 << 10, 1<<16 - 1, 1 << 16, 1<<16 + 1, 128 << 10, 128<<10 + 1, 1 << 20}

func TestGatewayFollowsRFC6455(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, ...string) *edgeCluster{"plaintext": startEdgeCluster, "TLS": startTLSEdgeCluster} {
		t.Run(name, func(t *testing.T) {
			cluster := start(t)
			checkMessageSizes(t, cluster)
			checkInterleavedControlFrames(t, cluster)
			checkCloseCodes(t, cluster)
			checkCompressionNeedsAnOffer(t, cluster)
		})
	}
}

// checkMessageSizes relies on gorilla to fragment at 4 KiB, and on coder/websocket not to.
func checkMessageSizes(t *testing.T, cluster *edgeCluster) {
	ctx, fragmenting := newContext(t), cluster.openSocket("echo/fragmented", nil)
	options := &websocket.DialOptions{HTTPClient: cluster.newHTTPClient(), CompressionMode: websocket.CompressionContextTakeover}
	whole := dialRoom(t, strings.TrimSuffix(cluster.buildURL("ws", ""), "/rooms/"), "echo/whole", options)
	for _, size := range messageSizes {
		requireEcho(t, fragmenting, strings.Repeat("€", size/3)+strings.Repeat("x", size%3))

		payload := make([]byte, size)
		rand.Read(payload)
		require.NoError(t, whole.Write(ctx, websocket.MessageBinary, payload))
		messageType, echo, err := whole.Read(ctx)
		require.NoError(t, err)
		require.True(t, messageType == websocket.MessageBinary && bytes.Equal(payload, echo), size)
	}
	whole.CloseRead(ctx)
	require.NoError(t, whole.Ping(ctx))
	require.NoError(t, whole.Close(websocket.StatusNormalClosure, "done"))
}

func checkInterleavedControlFrames(t *testing.T, cluster *edgeCluster) {
	conn, longestPing := cluster.openSocket("echo/interleaved", nil), strings.Repeat("\xff", 125)
	var pongs []string
	conn.SetPongHandler(func(payload string) error {
		pongs = append(pongs, payload)
		return nil
	})
	frames := encodeFrame(opText, "\xe2") + encodeFrame(finalBit|opPing, "") + encodeFrame(opContinuation, "") +
		encodeFrame(finalBit|opPong, "unsolicited") + encodeFrame(opContinuation, "\x82") +
		encodeFrame(finalBit|opPing, longestPing) + encodeFrame(finalBit|opContinuation, "\xac")
	for index := range len(frames) {
		_, err := conn.NetConn().Write([]byte{frames[index]})
		require.NoError(t, err)
	}
	require.Equal(t, "€", readMessage(t, conn))
	require.Equal(t, []string{"", longestPing}, pongs)
}

func checkCompressionNeedsAnOffer(t *testing.T, cluster *edgeCluster) {
	dialer := gorilla.Dialer{TLSClientConfig: cluster.clientTLS}
	conn, _, err := dialer.DialContext(newContext(t), cluster.buildURL("ws", "echo/uncompressed"), nil) //nolint:bodyclose // The body is in memory.
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(conn.NetConn(), encodeFrame(finalBit|opText, "valid")+encodeFrame(finalBit|compressedBit|opText, ""))
	require.NoError(t, err)
	require.Equal(t, "valid", readMessage(t, conn))
	requireCloseFrame(t, conn, gorilla.CloseProtocolError, "")
}

func checkCloseCodes(t *testing.T, cluster *edgeCluster) {
	inputsByCode := map[int][]string{
		gorilla.CloseNoStatusReceived: {encodeFrame(finalBit|opClose, "")},
		gorilla.CloseProtocolError: {
			"\x81\x01x", // not masked
			"\x89\xfe\x00\x7e\x00\x00\x00\x00" + strings.Repeat("x", 126),
			"\x82\xff\x80" + strings.Repeat("\x00", 11), // the top bit of the length
			encodeFrame(finalBit|compressedBit|opPing, ""),
			encodeFrame(opText, "") + encodeFrame(finalBit|compressedBit|opContinuation, ""),
			encodeFrame(finalBit|0x20|opText, ""), encodeFrame(finalBit|0x10|opPing, ""),
			encodeFrame(finalBit|0x3, ""), encodeFrame(finalBit|0xb, ""),
			encodeFrame(opPing, ""),
			encodeFrame(finalBit|opContinuation, ""),
			encodeFrame(opText, "") + encodeFrame(finalBit|opBinary, ""),
			encodeFrame(finalBit|opClose, "x"),
		},
		gorilla.CloseInvalidFramePayloadData: {
			encodeFrame(finalBit|opText, "\xc0\x80"), encodeFrame(finalBit|opText, "\xed\xa0\x80"), encodeFrame(finalBit|opText, "\xf4\x90\x80\x80"),
			encodeFrame(opText, "\xe2") + encodeFrame(finalBit|opContinuation, "\x82"),
			encodeCloseFrame(1000, "\xff"),
			encodeFrame(finalBit|compressedBit|opBinary, "\xff"),
		},
		gorilla.CloseMessageTooBig: {"\x82\xff\x7f" + strings.Repeat("\xff", 11)},
	}
	for _, code := range []int{0, 999, 1004, 1005, 1006, 1015, 2999, 5000} {
		inputsByCode[gorilla.CloseProtocolError] = append(inputsByCode[gorilla.CloseProtocolError], encodeCloseFrame(code, ""))
	}
	for _, code := range []int{1000, 1003, 1011, 3000, 4999} {
		inputsByCode[code] = []string{
			encodeCloseFrame(code, strings.Repeat("x", 123)) + encodeFrame(finalBit|opText, "ignored"),
			encodeFrame(opText, "unfinished") + encodeCloseFrame(code, ""),
		}
	}
	for code, inputs := range inputsByCode {
		for _, input := range inputs {
			t.Logf("sending %q", input)
			conn := cluster.openSocket("echo/"+rand.Text(), nil)
			_, err := io.WriteString(conn.NetConn(), encodeFrame(finalBit|opText, "valid")+input)
			require.NoError(t, err)
			require.Equal(t, "valid", readMessage(t, conn))
			requireCloseFrame(t, conn, code, "")
			_, err = conn.NetConn().Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF, "the server ends the connection first")
		}
	}
}
