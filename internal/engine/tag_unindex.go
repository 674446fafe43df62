package engine

import "slices"

// minIndexRangeLength is the fewest adjacent index entries that deleteIndexEntries deletes as a range.
// It bounds the number of range deletions, which cost a store more than deletions of single keys.
const minIndexRangeLength = 16

// minLargeTurnSize is the size of a turn from which Delete removes index entries as ranges.
const minLargeTurnSize = MaxTurnSize / 16

// deleteIndexEntries deletes keys, which are entries of tag indexes that also have the entries of other sockets.
// If one write per key would make the turn large, it reads those indexes and deletes adjacent keys as ranges, which leaves the turn's
// size to OnClose. On full storage it keeps the single writes while they fit, because each of them lets OnClose put more.
func (r *room) deleteIndexEntries(keys []string) {
	size := r.turn.size
	for _, key := range keys {
		size += effectOverhead + len(key)
	}
	if isStorageFull := r.turn.migrationPuts != nil; size < minLargeTurnSize || isStorageFull && size <= MaxTurnSize {
		r.deleteKeys(keys)
		return
	}
	slices.Sort(keys)
	for keys = slices.Compact(keys); len(keys) > 0; {
		keyCount := max(r.countAdjacentKeys(keys), 1)
		if keyCount < minIndexRangeLength {
			r.deleteKeys(keys[:keyCount])
		} else {
			r.deleteKeyRange(keys[0], keys[keyCount-1]+"\x00")
		}
		keys = keys[keyCount:]
	}
}

func (r *room) deleteKeys(keys []string) {
	for _, key := range keys {
		r.deleteKey(key)
	}
}

// countAdjacentKeys returns the length of the longest prefix of sortedKeys that is stored without any other key in between.
func (r *room) countAdjacentKeys(sortedKeys []string) (keyCount int) {
	for key := range r.cache.Ascend(sortedKeys[0], sortedKeys[len(sortedKeys)-1]+"\x00") {
		if key != sortedKeys[keyCount] {
			break
		}
		keyCount++
	}
	return keyCount
}
