package client

import (
	"bytes"
	"compress/flate"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// encodeFrames returns the server's frames of one text message.
func encodeFrames(t *testing.T, text string, fragmentCount int, isCompressed bool) (encoded []byte) {
	payload := []byte(text)
	if isCompressed {
		var buffer bytes.Buffer
		writer, err := flate.NewWriter(&buffer, flate.BestCompression)
		require.NoError(t, err)
		_, err = writer.Write(payload)
		require.NoError(t, err)
		require.NoError(t, writer.Flush())
		payload = bytes.TrimSuffix(buffer.Bytes(), []byte{0, 0, 0xff, 0xff})
	}
	for index := range fragmentCount {
		fragment := payload[index*len(payload)/fragmentCount : (index+1)*len(payload)/fragmentCount]
		frame := ws.NewFrame(ws.OpContinuation, index == fragmentCount-1, fragment)
		if index == 0 {
			frame.Header.OpCode, frame.Header.Rsv = ws.OpText, ws.Rsv(isCompressed, false, false)
		}
		encoded = append(encoded, ws.MustCompileFrame(frame)...)
	}
	return encoded
}

func TestConnectionThatEndsAtAnyOffsetDeliversNoPartOfAMessage(t *testing.T) {
	payload := strings.Repeat("The quick brown fox jumps over the lazy dog. ", 4)
	for _, isCompressed := range []bool{false, true} {
		for _, fragmentCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("compressed=%t,fragments=%d", isCompressed, fragmentCount), func(t *testing.T) {
				t.Parallel()
				welcome := encodeFrames(t, `w{"session":"id","epoch":1,"max_frame_size":100}`, 1, false)
				frames := encodeFrames(t, string(subprotocol.KindData)+payload, fragmentCount, isCompressed)
				upgrader := ws.HTTPUpgrader{
					Protocol: func(string) bool { return true },
					Header:   http.Header{"Sec-WebSocket-Extensions": {"permessage-deflate; server_no_context_takeover; client_no_context_takeover"}},
				}
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					offset, _ := strconv.Atoi(request.URL.Query().Get("offset"))
					if conn, _, _, err := upgrader.Upgrade(request, writer); assert.NoError(t, err) {
						_, _ = conn.Write(slices.Concat(welcome, frames[:offset]))
						_ = conn.Close()
					}
				}))
				defer server.Close()

				for offset := range len(frames) + 1 {
					var received, expected []string
					if offset == len(frames) {
						expected = []string{payload}
					}
					isReconnecting := make(chan struct{})
					socket, err := Dial(t.Context(), Options{
						GetURL: func(ctx context.Context, attempt int) (string, error) {
							if attempt == 0 {
								return fmt.Sprintf("ws://%s/rooms/recorder/room?offset=%d", server.Listener.Addr(), offset), nil
							}
							close(isReconnecting)
							<-ctx.Done()
							return "", ctx.Err()
						},
						OnMessage:      func(_ *Socket, message Message) { received = append(received, string(message.Data)) },
						InitialBackoff: time.Microsecond,
					})
					require.NoError(t, err, "offset %d", offset)
					select {
					case <-isReconnecting:
					case <-socket.Done():
						require.Fail(t, "the socket ended instead of reconnecting", "offset %d: %v", offset, socket.Err())
					}
					socket.Close()
					require.Equal(t, expected, received, "offset %d of %d", offset, len(frames))
				}
			})
		}
	}
}
