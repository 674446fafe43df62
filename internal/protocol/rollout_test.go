package protocol_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestLargerCohortContainsSmallerOne(t *testing.T) {
	small, large := protocol.Cohort{BasisPoints: 500}, protocol.Cohort{BasisPoints: 2500}
	var smallCount int
	for index := range 100_000 {
		room := protocol.RoomID(fmt.Sprint("board/", index))
		require.True(t, protocol.Cohort{BasisPoints: protocol.MaxBasisPoints}.Contains(room))
		require.Equal(t, index == 99 || index/10 == 99 || index/100 == 99 || index/1000 == 99, protocol.Cohort{Prefixes: []string{"board/99"}}.Contains(room))
		if small.Contains(room) {
			smallCount++
			require.True(t, large.Contains(room))
		}
	}
	require.InDelta(t, 5000, smallCount, 250)
}

func TestViewOfAnEarlierReleaseHasNoRollout(t *testing.T) {
	snapshot := protocol.ViewSnapshot{View: protocol.View{Version: 2, Members: []protocol.Member{{ID: "host"}}}}
	encoded := wire.Append(nil, &snapshot)
	var decoded protocol.ViewSnapshot
	require.NoError(t, wire.Decode(encoded[:len(encoded)-4], &decoded), "without the rollout, the member's flag, the known types and the windows")
	require.Equal(t, snapshot, decoded)
}
