package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLinkReserveCoversEveryDataLink(t *testing.T) {
	reserve := linkReserve{loopCount: 16, maxHostCount: 3}
	for availableCount, expectedSize := range map[int]int{0: 48, 48: 48, 102: 48 + 18, 20_000: 16 + 16*(8+3*3)} {
		require.Equal(t, expectedSize, reserve.getSize(availableCount), "availableCount is %d", availableCount)
	}
}
