package protocol

// An [Epoch] has two parts. Its low 32 bits are a counter, which a change of owner raises by one and a restore by
// [RestoreEpochGap]. The bits above are a prefix, which only a forced recovery raises. A raised prefix exceeds every
// epoch that the lost replicas can have reached, and leaves the counter, by which a restore is recognized, unchanged.
const epochPrefixShift = 32

// RecoveryEpochGap stands for one step of the prefix where a number must stay small. See [Epoch.Compact] and [NewShardFence].
const RecoveryEpochGap = 10_000

// NewEpoch returns the epoch with prefix and counter.
func NewEpoch(prefix, counter uint32) Epoch { return Epoch(prefix)<<epochPrefixShift | Epoch(counter) }

// GetPrefix returns the part of e that forced recoveries raise.
func (e Epoch) GetPrefix() uint32 { return uint32(e >> epochPrefixShift) }

// GetCounter returns the part of e that changes of owner and restores raise.
func (e Epoch) GetCounter() uint32 { return uint32(e) }

// Merge returns the lowest epoch whose prefix and counter are at least those of both e and other.
func (e Epoch) Merge(other Epoch) Epoch {
	return NewEpoch(max(e.GetPrefix(), other.GetPrefix()), max(e.GetCounter(), other.GetCounter()))
}

// Compact returns a small number that rises with each epoch of a room.
func (e Epoch) Compact() uint64 {
	return uint64(e.GetPrefix())*RecoveryEpochGap + uint64(e.GetCounter())
}
