package link

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestDeclaredSizeAfterHelloAllocatesOnlyAsBytesArrive(t *testing.T) {
	encodeHeader := func(size uint32) []byte {
		return append(binary.LittleEndian.AppendUint32(nil, size), byte(protocol.TypeBlobRelease))
	}
	decoder := Decoder{hasStarted: true}
	require.ErrorContains(t, decoder.Feed(encodeHeader(protocol.MaxMessageSize+1), nil), "above the limit")
	require.NoError(t, decoder.Feed(encodeHeader(protocol.MaxMessageSize), nil))
	for range 100 {
		require.Less(t, cap(decoder.partial), 2*minGrowth+6*len(decoder.partial))
		require.NoError(t, decoder.Feed(make([]byte, 64<<10), nil))
	}
}
