package roomstate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// scanPositions returns the position of each stored shard, in shard order.
func (d *database) scanPositions() (positions []replication.Position, _ error) {
	iterator := d.openIterator(span{end: checkpointNumberKey})
	defer d.closeIterator(iterator)
	for isValid := iterator.Last(); isValid; { // a shard's last key is its position
		id := protocol.ShardID(binary.BigEndian.Uint32(iterator.Key()))
		encoded, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		positions = append(positions, replication.Position{Shard: id, Encoded: bytes.Clone(encoded)})
		isValid = iterator.SeekLT(encodeShardPrefix(id))
	}
	slices.Reverse(positions)
	return positions, iterator.Error()
}

// probePositions is like scanPositions, with one lookup for each possible shard. Unlike
// a scan, it succeeds beside a corrupt block that has only superseded positions, or none.
func (d *database) probePositions() (positions []replication.Position, _ error) {
	for id := range protocol.ShardID(1 + protocol.MaxDataShardCount) {
		encoded, err := d.readBytes(encodeSectionKey(id, sectionPosition))
		if err != nil {
			return nil, err
		}
		if encoded != nil {
			positions = append(positions, replication.Position{Shard: id, Encoded: encoded})
		}
	}
	return positions, nil
}
