package websocket

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const testLimit = 70_000

func encodeFrame(opcode Opcode, isFinal bool, payload string) string {
	return string(AppendMaskedFrame(nil, opcode, isFinal, 0xa1b2c3d4, []byte(payload)))
}

// decodeInChunks returns each message as its opcode followed by its payload.
func decodeInChunks(input string, chunkSize int) (messages []string, err *Error) {
	decoder := NewServerDecoder(testLimit)
	for data := range slices.Chunk([]byte(input), chunkSize) {
		for len(data) > 0 {
			var message Message
			if message, data, err = decoder.Decode(data); err != nil {
				return messages, err
			}
			if message.Opcode != OpNone {
				messages = append(messages, string(rune(message.Opcode))+string(message.Payload))
			}
		}
	}
	return messages, nil
}

var fragmentedInput = encodeFrame(OpText, false, "caf\xc3") + encodeFrame(OpPing, true, "probe") +
	encodeFrame(OpContinuation, false, "") + encodeFrame(OpContinuation, true, "\xa9") +
	encodeFrame(OpBinary, true, "") + encodeFrame(OpClose, true, "\x03\xf5bye")

func TestDecoderReassemblesAtEveryChunkSize(t *testing.T) {
	for chunkSize := range len(fragmentedInput) {
		messages, err := decodeInChunks(fragmentedInput, 1+chunkSize)
		require.Nil(t, err)
		require.Equal(t, []string{"\x09probe", "\x01café", "\x02", "\x08\x03\xf5bye"}, messages)
	}
}

func TestLengthEncodingsMatchReferenceImplementation(t *testing.T) {
	for _, size := range []int{0, 125, 126, 65535, 65536, testLimit} {
		payload := bytes.Repeat([]byte("x"), size)
		assert.True(t, bytes.Equal(ws.MustCompileFrame(ws.NewTextFrame(payload)), AppendFrame(nil, OpText, payload)), size)
		messages, err := decodeInChunks(encodeFrame(OpText, true, string(payload)), 1000)
		assert.Nil(t, err)
		assert.True(t, slices.Equal([]string{"\x01" + string(payload)}, messages), size)
	}
}

var violations = map[string]struct {
	input string
	code  protocol.CloseCode
}{
	"unmasked":             {"\x81\x00", 1002},
	"reserved bit":         {"\xc1\x80mask", 1002},
	"negative length":      {"\x82\xff\x80\x00\x00\x00\x00\x00\x00\x00mask", 1002},
	"reserved opcode":      {encodeFrame(0xb, true, ""), 1002},
	"fragmented ping":      {encodeFrame(OpPing, false, ""), 1002},
	"long ping":            {encodeFrame(OpPing, true, strings.Repeat("x", 126)), 1002},
	"stray continuation":   {encodeFrame(OpContinuation, true, ""), 1002},
	"missing continuation": {encodeFrame(OpText, false, "") + encodeFrame(OpText, true, ""), 1002},
	"short close":          {encodeFrame(OpClose, true, "x"), 1002},
	"close code 1005":      {encodeFrame(OpClose, true, "\x03\xed"), 1002},
	"close reason":         {encodeFrame(OpClose, true, "\x03\xe8\xff"), 1007},
	"truncated character":  {encodeFrame(OpText, true, "\xc3"), 1007},
	"declared size":        {"\x82\xff\x7f\xff\xff\xff\xff\xff\xff\xffmask", 1009},
	"sum of fragments":     {encodeFrame(OpText, false, strings.Repeat("x", testLimit)) + encodeFrame(OpContinuation, true, "x"), 1009},
}

func TestViolationsHaveTheirCloseCode(t *testing.T) {
	for name, violation := range violations {
		_, err := decodeInChunks(violation.input, len(violation.input))
		require.NotNil(t, err, name)
		assert.Equal(t, violation.code, err.Code, name)
	}
}

func TestLongCloseReasonIsTruncatedAtCharacterBoundary(t *testing.T) {
	_, reason := DecodeClose(EncodeClose(4000, strings.Repeat("é", 100)))
	assert.Equal(t, strings.Repeat("é", 61), reason)
}

// FuzzDecoder checks that splitting the input changes nothing, and compares the header parser with gobwas/ws.
func FuzzDecoder(f *testing.F) {
	f.Add(fragmentedInput, uint8(3))
	for _, violation := range violations {
		f.Add(violation.input[:min(200, len(violation.input))], uint8(0))
	}
	f.Fuzz(func(t *testing.T, input string, chunkSize uint8) {
		expected, expectedErr := decodeInChunks(input, 1+len(input))
		messages, err := decodeInChunks(input, 1+int(chunkSize))
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, messages)

		if expectedHeader, err := ws.ReadHeader(strings.NewReader(input)); err == nil {
			header, _ := ParseHeader([]byte(input))
			require.Equal(t, expectedHeader, header)
		}
	})
}

func TestTextFailsAtFirstInvalidByte(t *testing.T) {
	for _, invalid := range []string{"\xff", "\x80", "\xc0", "\xc3a", "\xe0\x80", "\xed\xa0", "\xf4\x90", "\xf0\x9f\x98\xc3"} {
		decoder, input := NewClientDecoder(100), []byte("\x81\x64aé€😀"+invalid)
		for index := range input {
			_, _, err := decoder.Decode(input[index : index+1])
			require.Equal(t, index == len(input)-1, err != nil, "byte %d of %q", index, input)
		}
	}
}
