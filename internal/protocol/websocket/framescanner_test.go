package websocket

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFrameScannerContinuesWhereADecoderHasStopped(t *testing.T) {
	input := AppendMaskedFrame(nil, OpText, false, 0x01020304, make([]byte, 200))
	input = AppendMaskedFrame(input, OpPing, true, 0x05060708, []byte("ping"))
	input = AppendMaskedFrame(input, OpContinuation, true, 0x090a0b0c, []byte("end"))
	input = AppendMaskedFrame(input, OpClose, true, 0x0d0e0f10, EncodeClose(4000, "reason"))
	for offset := range input {
		decoder := NewServerDecoder(1000)
		for data := slices.Clone(input[:offset]); len(data) > 0; {
			_, rest, err := decoder.Decode(data)
			require.Nil(t, err)
			data = rest
		}
		scanner := decoder.NewFrameScanner()
		var closePayload []byte
		scanner.ScanData(input[offset:], func(opcode Opcode, payload []byte) {
			if opcode == OpClose {
				closePayload = payload
			}
		})
		require.Equal(t, EncodeClose(4000, "reason"), closePayload, "offset %d", offset)
	}
}
