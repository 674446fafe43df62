package websocket

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScannerFindsOnlyPingsInChunksOfAnySize(t *testing.T) {
	ping := AppendMaskedFrame(nil, OpPing, true, 7, []byte("ping"))
	input := slices.Concat(
		AppendMaskedFrame(nil, OpBinary, false, 0, bytes.Repeat(ping, 7000)), ping,
		AppendMaskedFrame(nil, OpPong, true, 7, nil), AppendMaskedFrame(nil, OpPing, true, 7, nil))
	for _, chunkSize := range []int{1, 3, 1000, len(input)} {
		var scanner PingScanner
		var payloads []string
		for chunk := range slices.Chunk(input, chunkSize) {
			scanner.ScanData(chunk, func(payload []byte) { payloads = append(payloads, string(payload)) })
		}
		require.Equal(t, []string{"ping", ""}, payloads)
	}
}
