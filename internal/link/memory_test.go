package link

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestDeclaredSizeAfterHelloAllocatesOnlyAsBytesArrive(t *testing.T) {
	encodeHeader := func(size uint32) []byte {
		return append(binary.LittleEndian.AppendUint32(nil, size), byte(protocol.TypeBlobRelease))
	}
	decoder := Decoder{messageCount: 1}
	require.ErrorContains(t, decoder.Feed(encodeHeader(protocol.MaxMessageSize+1), nil), "above the limit")
	require.NoError(t, decoder.Feed(encodeHeader(protocol.MaxMessageSize), nil))
	for range 100 {
		require.Less(t, cap(decoder.partial), 2*minGrowth+6*len(decoder.partial))
		require.NoError(t, decoder.Feed(make([]byte, 64<<10), nil))
	}
}

func TestOnlyScratchMessagesShareMemoryWithTheReadBuffer(t *testing.T) {
	var stream []byte
	var expectedScratch, expectedRetained [][]byte
	for size := 1; size < 12; size++ {
		data := bytes.Repeat([]byte{byte(size)}, size)
		var message protocol.Message = &protocol.RaftMessage{Context: data}
		if size%3 == 0 {
			message, expectedRetained = &protocol.BlobData{Data: data}, append(expectedRetained, data)
		} else {
			expectedScratch = append(expectedScratch, data)
		}
		body := wire.Append(nil, message)
		stream = append(append(binary.LittleEndian.AppendUint32(stream, uint32(len(body))), byte(message.Type())), body...)
	}
	for variant := range 2 * len(stream) {
		readSize := 1 + variant/2
		decoder := Decoder{messageCount: 1, copiesEachMessage: variant%2 == 1, getScratch: func(messageType protocol.MessageType) protocol.Message {
			if messageType != protocol.TypeRaftMessage {
				return nil
			}
			return &protocol.RaftMessage{}
		}}
		var scratch, retained [][]byte
		for buffer := range slices.Chunk(stream, readSize) {
			buffer = append(make([]byte, 0, 2*len(stream)), buffer...)
			require.NoError(t, decoder.Feed(buffer, func(message protocol.Message) bool {
				if blob, ok := message.(*protocol.BlobData); ok {
					retained = append(retained, blob.Data)
				} else {
					scratch = append(scratch, bytes.Clone(message.(*protocol.RaftMessage).Context))
				}
				return true
			}))
			clear(buffer[:cap(buffer)])
		}
		require.Equal(t, expectedScratch, scratch, "readSize %d", readSize)
		require.Equal(t, expectedRetained, retained, "readSize %d", readSize)
	}
}

func TestReusedBufferDecodesMessagesOfAnySize(t *testing.T) {
	var stream []byte
	var expected, received []string
	for index, size := range []int{10, 70_000, 3, 3 * minGrowth, 65_000, 0, 2 * minGrowth, 5} {
		data := strings.Repeat(string(rune('a'+index)), size)
		body := wire.Append(nil, &protocol.HandoffChunk{Data: []byte(data)})
		stream = append(append(binary.LittleEndian.AppendUint32(stream, uint32(len(body))), byte(protocol.TypeHandoffChunk)), body...)
		expected = append(expected, data)
	}
	decoder := Decoder{messageCount: 1, reusesBuffer: true}
	for data := range slices.Chunk(stream, backgroundReadSize) {
		require.NoError(t, decoder.Feed(data, func(message protocol.Message) bool {
			received = append(received, string(message.(*protocol.HandoffChunk).Data))
			return true
		}))
	}
	require.Equal(t, expected, received)
}

func TestKeepalivesAndProbesAreDecodedWithoutAllocation(t *testing.T) {
	l := &Link{endpoint: new(Endpoint), decoder: Decoder{messageCount: 1}}
	l.setHandler(nil)
	input := l.endpoint.appendMessage(nil, &protocol.Keepalive{})
	input = l.endpoint.appendMessage(input, &protocol.Probe{SentAt: 1})
	messageCount := 0
	require.Zero(t, testing.AllocsPerRun(100, func() {
		_ = l.decoder.Feed(input, func(protocol.Message) bool {
			messageCount++
			return true
		})
	}))
	require.Equal(t, 2*101, messageCount)
}
