package engine

import (
	"math"

	"github.com/mabrook-studio/roomd/internal/app/keycache"
)

// sizeBoundSlack is how far the stored bound is set above the current size, so
// that few turns have to write it.
const sizeBoundSlack = 64 << 10

// maxMeteredRangeSize bounds what a measured room reads before it deletes a range. A
// larger range makes the size inexact, but also frees this much before the next measurement.
const maxMeteredRangeSize = 8 << 20

// storageMeter tracks the size of the keys and values of a room's objects.
//
// An exact count would cost a read before each write and a counter in each commit.
// Instead size is an upper bound: a write is assumed to replace nothing but what
// the cache holds. Only when the bound reaches the limit is the room measured, so
// a write is never refused on an estimate.
type storageMeter struct {
	size    int64
	isExact bool
	// wasMeasured makes writes read first, which keeps size exact.
	wasMeasured bool
}

func isMetered(key string) bool { return key[0] == rootPrefix[0] }

func (r *room) putKey(key, value string) {
	r.prepareWrite(key)
	r.meterWrite(key, len(key)+len(value), r.cache.Put(key, value))
	r.turn.recordWrite(key, len(value))
	r.turn.recordPut(key, value)
}

func (r *room) deleteKey(key string) {
	r.prepareWrite(key)
	r.meterWrite(key, 0, r.cache.Delete(key))
	r.turn.recordWrite(key, 0)
}

func (r *room) deleteKeyRange(start, end string) {
	if r.meter.wasMeasured && isMetered(start) {
		r.measureRange(start, end, maxMeteredRangeSize)
	}
	r.meterWrite(start, 0, r.cache.DeleteRange(start, end))
	r.turn.recordWrite(start, len(end))
}

func (r *room) prepareWrite(key string) {
	if r.meter.wasMeasured && isMetered(key) {
		r.cache.Get(key)
	}
}

func (r *room) meterWrite(key string, addedSize int, replaced keycache.Replaced) {
	if isMetered(key) {
		growth := int64(addedSize - replaced.Size)
		r.meter.size += growth
		r.turn.storageGrowth += growth
		if !replaced.IsExact {
			r.meter.isExact, r.turn.hasInexactWrite = false, true
		}
	}
}

// rollbackMeter keeps a measurement, or every turn that fails in a full room would repeat it.
func (r *room) rollbackMeter() {
	r.meter.size -= r.turn.storageGrowth
	r.meter.isExact = r.meter.isExact && !r.turn.hasInexactWrite
}

// checkStorageLimit refuses a value of valueSize bytes for key if it would grow the room beyond its limit.
// A room that is already above its limit accepts up to freedSize bytes if the turn does not grow it, so that a turn can rewrite a record.
// The puts of writeAsMigration are exempt, because the object cannot be read, deleted or erased without them. Their caller bounds the excess.
func (r *room) checkStorageLimit(key string, valueSize int, freedSize int64) error {
	growth, limit := int64(len(key)+valueSize), r.definition.maxStorageSize+r.turn.storageAllowance
	if r.meter.size+growth <= limit || r.turn.exemptWriteDepth > 0 {
		return nil
	}
	if previous, found := r.cache.Get(key); found {
		growth = int64(valueSize - len(previous))
	}
	if growth <= 0 || growth <= min(freedSize, -r.turn.storageGrowth) {
		return nil
	}
	return checkLimit("room storage size", r.measureStorage()+growth, limit)
}

func (r *room) measureStorage() int64 {
	if !r.meter.isExact {
		size := r.measureRange(rootPrefix, getPrefixEnd(rootPrefix), math.MaxInt64)
		r.meter = storageMeter{size: size, isExact: true, wasMeasured: true}
	}
	return r.meter.size
}

// measureRange reads [start, end) into the cache, up to about maxSize bytes, and returns their number.
func (r *room) measureRange(start, end string, maxSize int64) (size int64) {
	for key, value := range r.cache.Ascend(start, end) {
		size += int64(len(key) + len(value))
		if size >= maxSize {
			break
		}
	}
	return size
}

// updateSizeBound keeps the stored bound at or slightly above the size.
func (r *room) updateSizeBound() {
	if slack := r.record.sizeBound - r.meter.size; slack < 0 || slack > 2*sizeBoundSlack {
		r.record.sizeBound = r.meter.size + sizeBoundSlack
	}
}
