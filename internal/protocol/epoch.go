package protocol

import "time"

// A change of owner raises a room's [Epoch] by one. That suffices while the stores have the room's whole history.
// A restore or a forced recovery must also exceed the epochs of a history that is lost, so it takes a clock epoch:
// [MinClockEpoch] plus the microseconds since 2020. Task IDs continue from a clock epoch, one per task.
//
// Invariant: no epoch or task ID is ahead of the clock, because a room takes fewer than one of each per microsecond.
// For example, a cluster restores a file at 10:00 and is lost. A new cluster restores that file at 10:05, and exceeds
// the 300 million numbers that the first one can have used. journal/epochs.md says why only a clock can do this.
//
// Lower epochs are counted ones. A cluster that was never restored or recovered has no others. Below [Format6],
// a restore adds [RestoreEpochGap] to their low 32 bits, the counter, and a forced recovery raises the bits above, the prefix.
const (
	// MinClockEpoch exceeds the counted epochs, and the task IDs of a room with up to 25 counted restores.
	MinClockEpoch Epoch = 3 << 51
	// MaxRestorableEpoch is the clock epoch of a time in 2089. It leaves 2^46 numbers below 2^53, the limit of JavaScript.
	MaxRestorableEpoch Epoch = 1<<53 - 1<<46
	// LostEpochGap is the number of epochs and task IDs that a lost history is assumed to have used, if the clock is behind.
	LostEpochGap Epoch = 1 << 28

	// clockOriginUnixMicro is the start of 2020.
	clockOriginUnixMicro = 1_577_836_800_000_000

	epochPrefixShift = 32
	// compactPrefixStep stands for one step of the prefix in [Epoch.Compact].
	compactPrefixStep = 10_000
)

// NewClockEpoch returns the clock epoch of now. It takes a time before 2020 or after 2089 for that of a clock that is not set.
func NewClockEpoch(now time.Time) Epoch {
	elapsed := now.Sub(time.UnixMicro(clockOriginUnixMicro)).Microseconds()
	if elapsed < 0 || Epoch(elapsed) > MaxRestorableEpoch-MinClockEpoch {
		return MinClockEpoch
	}
	return MinClockEpoch + Epoch(elapsed)
}

// IsCounted reports whether e is below every clock epoch.
func (e Epoch) IsCounted() bool { return e < MinClockEpoch }

// SkipLostHistory returns the clock epoch that follows e and whatever a lost history has added to it.
func (e Epoch) SkipLostHistory(clockEpoch Epoch) Epoch {
	if e < clockEpoch {
		return clockEpoch
	}
	return e + LostEpochGap
}

// NewEpoch returns the counted epoch with prefix and counter.
func NewEpoch(prefix, counter uint32) Epoch { return Epoch(prefix)<<epochPrefixShift | Epoch(counter) }

// GetPrefix returns the part of a counted epoch that forced recoveries raise.
func (e Epoch) GetPrefix() uint32 { return uint32(e >> epochPrefixShift) }

// GetCounter returns the part of a counted epoch that changes of owner and restores raise.
func (e Epoch) GetCounter() uint32 { return uint32(e) }

// Merge returns the lowest counted epoch whose prefix and counter are at least those of both e and other.
func (e Epoch) Merge(other Epoch) Epoch {
	return NewEpoch(max(e.GetPrefix(), other.GetPrefix()), max(e.GetCounter(), other.GetCounter()))
}

// Compact returns a small number that rises with each counted epoch of a room.
func (e Epoch) Compact() uint64 {
	return uint64(e.GetPrefix())*compactPrefixStep + uint64(e.GetCounter())
}
