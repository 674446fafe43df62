package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStreamHasEndedIfAnyRecordCoversIt(t *testing.T) {
	set := streamSet{newStream(nil, protocol.StreamState{Gateway: 1, ID: 5})}
	header := &protocol.RoomHeader{Streams: []protocol.StreamState{{Gateway: 2, ID: 5}}}
	tombstones := tombstoneTable{}
	for _, tombstone := range []*protocol.Tombstone{{Revision: 2, Streams: []protocol.StreamState{{Gateway: 3, ID: 5}}}, {Revision: 1}, nil} {
		tombstones.addTombstone(1, tombstone)
	}
	for _, test := range []struct {
		gateway  protocol.Incarnation
		id       protocol.StreamID
		hasEnded bool
	}{{1, 4, true}, {1, 6, false}, {2, 5, true}, {2, 6, false}, {3, 5, true}, {3, 6, false}, {4, 1, false}} {
		require.Equal(t, test.hasEnded, set.hasStreamEnded(test.gateway, test.id, header, tombstones.getTombstone(1)), "%+v", test)
	}
}

func TestOnlyStreamsWithSocketsRetainOutput(t *testing.T) {
	var set streamSet
	for index, state := range []protocol.StreamState{{}, {Watermark: 1, Ended: true}, {Watermark: 1}, {Watermark: 1}} {
		set = append(set, newStream(nil, state))
		set[index].cursor.StartAfter(uint64(index))
	}
	require.EqualValues(t, 2, set.getSettledSeq())
}
