package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// burstGap is the time without a change after which a value's next change begins a new burst. It exceeds the usual lag between two gateways.
const burstGap = time.Second

// entryHistory lets a gateway compare its table with another gateway's slightly earlier one: see [presenceSummary].
type entryHistory struct {
	serial     uint64
	changeTime env.Instant
	// digest is a hash of the entry's socket and frame. settledDigest is the one before its last burst of changes, or zero.
	digest, settledDigest uint64
	// isInitial says that the value came with the table's first ones, so it is probably much older than changeTime.
	isInitial bool
}

// scopeDigests has the sum of a table's digests for each [protocol.PresenceValue.Scope] that has a value.
type scopeDigests struct {
	unscoped uint64
	byScope  map[string]uint64
}

func computeDigest(value *protocol.PresenceValue) uint64 {
	var buffer [32]byte
	encoded := buffer[:0]
	source := value.GetSocket()
	for _, field := range [...]uint64{uint64(source.Gateway), uint64(source.ID), xxhash.Sum64String(value.Scope), xxhash.Sum64(value.Payload)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return xxhash.Sum64(encoded)
}

// replaceValue precedes the assignment of value to entry, which is zero for a socket's first value.
func (d *scopeDigests) replaceValue(entry *presenceEntry, value *protocol.PresenceValue, serial uint64, now env.Instant) {
	if entry.isInitial || now.Sub(entry.changeTime) >= burstGap {
		entry.settledDigest = entry.digest
	}
	previous := entry.digest
	if entry.Scope != value.Scope {
		d.addDigest(entry.Scope, -previous)
		previous = 0
	}
	entry.serial, entry.changeTime, entry.digest = serial, now, computeDigest(value)
	d.addDigest(value.Scope, entry.digest-previous)
}

func (d *scopeDigests) addDigest(scope string, digest uint64) {
	if scope == "" {
		d.unscoped += digest
		return
	}
	if d.byScope == nil {
		d.byScope = map[string]uint64{}
	}
	if d.byScope[scope] += digest; d.byScope[scope] == 0 {
		delete(d.byScope, scope)
	}
}

// sumVisible returns the sum for a socket with tags.
func (d *scopeDigests) sumVisible(tags []string) uint64 {
	sum := d.unscoped
	for index, tag := range tags {
		if !slices.Contains(tags[:index], tag) {
			sum += d.byScope[tag]
		}
	}
	return sum
}

// hasNewScope reports whether a value is visible with newTags, but not with oldTags.
func (d *scopeDigests) hasNewScope(oldTags, newTags []string) bool {
	return slices.ContainsFunc(newTags, func(tag string) bool { return d.byScope[tag] != 0 && !slices.Contains(oldTags, tag) })
}
