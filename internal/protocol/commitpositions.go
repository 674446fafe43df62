package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// CommitPositions has, for each shard, a position up to which its log is known to be committed. Trailing zeros are omitted.
type CommitPositions []LogPosition

// Get returns the position of shard.
func (p *CommitPositions) Get(shard ShardID) LogPosition {
	if int(shard) >= len(*p) {
		return LogPosition{}
	}
	return (*p)[shard]
}

// Raise sets the position of shard, unless it is at least as high already. It reports whether p has changed.
func (p *CommitPositions) Raise(shard ShardID, position LogPosition) bool {
	if !p.Get(shard).IsBehind(position) {
		return false
	}
	*p = append(*p, make(CommitPositions, max(int(shard)+1-len(*p), 0))...)
	(*p)[shard] = position
	return true
}

// Merge raises each position to that in other.
func (p *CommitPositions) Merge(other CommitPositions) {
	for shard, position := range other {
		p.Raise(ShardID(shard), position)
	}
}

// HasAllShards reports whether p has a position for every shard for which other has one.
func (p *CommitPositions) HasAllShards(other CommitPositions) bool {
	for shard, position := range other {
		if position.Index != 0 && p.Get(ShardID(shard)).Index == 0 {
			return false
		}
	}
	return true
}

func (p *CommitPositions) VisitFields(c *wire.Codec) {
	wire.ListFunc(c, (*[]LogPosition)(p), func(c *wire.Codec, position *LogPosition) {
		wire.Uint(c, &position.Generation)
		wire.Uint(c, &position.Index)
	})
}

// IsBehind reports whether p has an earlier generation than other, or a lower index of the same one.
func (p LogPosition) IsBehind(other LogPosition) bool {
	return p.Generation < other.Generation || p.Generation == other.Generation && p.Index < other.Index
}
