package websocket

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

// closingServer answers an upgrade, sends output, and closes the connection.
type closingServer struct {
	t      *testing.T
	conn   env.Conn
	output []byte
}

func (s closingServer) OnData(data []byte) {
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(data)))
	require.NoError(s.t, err)
	_, extensions := deflate.Negotiate(request.Header)
	s.conn.Write(append(AppendUpgradeResponse(nil, request.Header, "", extensions), s.output...))
	s.conn.Close()
}

func (closingServer) OnDrained()    {}
func (closingServer) OnClose(error) {}

type eventRecorder struct {
	isOpen   bool
	messages []string
	code     protocol.CloseCode
}

func (r *eventRecorder) OnOpen() { r.isOpen = true }

func (r *eventRecorder) OnMessage(payload []byte, _ bool) {
	r.messages = append(r.messages, string(payload))
}

func (r *eventRecorder) OnClose(code protocol.CloseCode, _ string, _ error) { r.code = code }

func encodeFragments(text string, fragmentCount int, isCompressed bool) (frames []byte) {
	opcode, payload := OpText, []byte(text)
	if isCompressed {
		opcode, payload = MarkCompressed(opcode), deflate.TrimSegment(deflate.CompressSegment(payload, deflate.FullWindow))
	}
	for index := range fragmentCount {
		fragment := payload[index*len(payload)/fragmentCount : (index+1)*len(payload)/fragmentCount]
		frames = append(AppendHeader(frames, opcode, index == fragmentCount-1, len(fragment)), fragment...)
		opcode = OpContinuation
	}
	return frames
}

func TestClientDeliversNoPartOfAMessageIfItsConnectionEndsAtAnyOffset(t *testing.T) {
	text := strings.Repeat("The quick brown fox jumps over the lazy dog. ", 4)
	for _, isCompressed := range []bool{false, true} {
		for _, fragmentCount := range []int{1, 3} {
			frames := encodeFragments(text, fragmentCount, isCompressed)
			for offset := range len(frames) + 1 {
				world := simenv.NewWorld(1)
				_, err := world.NewProcess("server").Listen("server:80", func(conn env.Conn) env.ConnHandler {
					return closingServer{t, conn, frames[:offset]}
				})
				require.NoError(t, err)
				var actual eventRecorder
				Dial(world.NewProcess("client"), DialOptions{Address: "server:80", Target: "/", OffersCompression: true}, &actual)
				world.RunFor(time.Second)
				expected := eventRecorder{isOpen: true, code: protocol.CloseAbnormal}
				if offset == len(frames) {
					expected.messages = []string{text}
				}
				require.Equal(t, expected, actual, "compressed=%t, fragments=%d, offset %d", isCompressed, fragmentCount, offset)
			}
		}
	}
}
