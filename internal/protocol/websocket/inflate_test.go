package websocket

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

func compressText(text string) []byte {
	return deflate.TrimSegment(deflate.CompressSegment([]byte(text), deflate.FullWindow))
}

// inflateInput returns the messages of input, which arrives in reads of readSize bytes.
func inflateInput(input []byte, readSize, maxSize int) (messages []Message, err *Error) {
	decoder := NewServerDecoder(maxSize)
	decoder.AllowCompression()
	for data := range slices.Chunk(bytes.Clone(input), readSize) {
		for len(data) > 0 {
			var message Message
			if message, data, err = decoder.Decode(data); err == nil && message.IsCompressed {
				message, _, err = message.Inflate(InflateLimits{MaxSize: maxSize, MaxRetainedSize: maxSize})
			}
			if err != nil {
				return messages, err
			}
			if message.Opcode != OpNone {
				messages = append(messages, Message{Opcode: message.Opcode, Payload: append([]byte{}, message.Payload...)})
			}
		}
	}
	return messages, nil
}

func encodeFragmentedExample() []byte {
	payload := compressText(strings.Repeat("é", 300))
	input := AppendMaskedFrame(nil, MarkCompressed(OpText), false, 1, payload[:3])
	input = AppendMaskedFrame(input, OpPing, true, 2, []byte("p"))
	input = AppendMaskedFrame(input, OpContinuation, true, 3, payload[3:])
	return AppendMaskedFrame(input, OpText, true, 4, []byte("plain"))
}

func TestCompressedFragmentsSurroundControlFrame(t *testing.T) {
	messages, err := inflateInput(encodeFragmentedExample(), 1, 600)
	require.Nil(t, err)
	assert.Equal(t, []Message{
		{Opcode: OpPing, Payload: []byte("p")},
		{Opcode: OpText, Payload: []byte(strings.Repeat("é", 300))},
		{Opcode: OpText, Payload: []byte("plain")},
	}, messages)
}

func TestInvalidCompressedInputHasItsCloseCode(t *testing.T) {
	encode := func(opcode Opcode, payload []byte) []byte {
		return AppendMaskedFrame(nil, MarkCompressed(opcode), true, 1, payload)
	}
	const limit = 100_000
	for name, test := range map[string]struct {
		input []byte
		code  protocol.CloseCode
	}{
		"RSV1 on a ping":         {encode(OpPing, nil), protocol.CloseProtocolError},
		"RSV1 on a continuation": {append(AppendMaskedFrame(nil, OpText, false, 1, nil), encode(OpContinuation, nil)...), protocol.CloseProtocolError},
		"RSV2":                   {encode(OpText|0x20, compressText("a")), protocol.CloseProtocolError},
		"corrupt data":           {encode(OpBinary, []byte("\xff\xff\xff")), protocol.CloseInvalidUTF8},
		"truncated data":         {encode(OpBinary, []byte("\x00\xff\x00\x00\xffabc")), protocol.CloseInvalidUTF8},
		"context takeover":       {encode(OpText, []byte("\xf2\x00\x11\x00\x00")), protocol.CloseInvalidUTF8},
		"invalid UTF-8":          {encode(OpText, compressText(strings.Repeat("€", 20_000)+"\xff")), protocol.CloseInvalidUTF8},
		"incomplete character":   {encode(OpText, compressText("a\xe2\x82")), protocol.CloseInvalidUTF8},
		"inflated size":          {encode(OpText, compressText(strings.Repeat("a", limit+1))), protocol.CloseFrameTooLarge},
		"compressed size":        {encode(OpText, make([]byte, 2*limit))[:20], protocol.CloseFrameTooLarge},
	} {
		_, err := inflateInput(test.input, 1000, limit)
		require.NotNil(t, err, name)
		assert.Equal(t, test.code, err.Code, name)
	}
}

func TestIncompressibleMessageMayReachTheLimit(t *testing.T) {
	payload := deflate.TrimSegment(deflate.StoreSegment(make([]byte, 1000)))
	messages, err := inflateInput(AppendMaskedFrame(nil, MarkCompressed(OpBinary), true, 1, payload), 100, 1000)
	require.Nil(t, err)
	assert.Len(t, messages[0].Payload, 1000)
}

func TestInflateStopsAtTheLimitAndRetainsOnlyItsPrefix(t *testing.T) {
	bomb := Message{Opcode: OpBinary, Payload: compressText(strings.Repeat("a", 4<<20)), IsCompressed: true}
	prefix, size, err := bomb.Inflate(InflateLimits{MaxSize: 1 << 20, MaxRetainedSize: 10})
	require.NotNil(t, err)
	assert.LessOrEqual(t, size, 1<<20+32<<10)
	assert.Equal(t, "aaaaaaaaaa", string(prefix.Payload))
}

func FuzzCompressedInput(f *testing.F) {
	const limit = 1000
	f.Add(encodeFragmentedExample(), uint8(1))
	f.Add(AppendMaskedFrame(nil, MarkCompressed(OpText), true, 0, compressText(strings.Repeat("abc€", 100))), uint8(7))
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		expected, expectedError := inflateInput(input, len(input)+1, limit)
		messages, err := inflateInput(input, int(readSize)+1, limit)
		require.Equal(t, expected, messages)
		require.Equal(t, expectedError == nil, err == nil)
		for _, message := range messages {
			require.LessOrEqual(t, len(message.Payload), limit)
			require.True(t, message.Opcode != OpText || utf8.Valid(message.Payload))
		}
	})
}
