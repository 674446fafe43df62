package roomd

import (
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Each tag of a socket has an index entry in every ancestor of its object. Those entries lie between the ones of other
// sockets, so each needs a write of its own. A large Delete therefore leaves them in the surviving ancestors, and a
// timerTagSweep deletes them in later turns. Until then, scanSockets skips them because their socket has no record.

// maxSweptIndexEntries bounds the entries, and so the socket records, that one turn of a sweep reads.
const maxSweptIndexEntries = 2000

// scheduleTagSweeps starts a sweep of the index of each ancestor of the object at prefix.
// It returns false, and has no effect, while an earlier release may run the room.
func (r *room) scheduleTagSweeps(prefix string) bool {
	if r.turn.format < protocol.FormatEpochPrefixes {
		return false
	}
	for prefix != rootPrefix {
		var record objectRecord
		if !r.readRecord(prefix+objectRecordInfix, &record) {
			break
		}
		prefix = record.parentPrefix
		r.addTagSweep(prefix, prefix+tagInfix)
	}
	return true
}

func (r *room) addTagSweep(objectPrefix, startKey string) {
	key := timer{r.turn.getUnixMilli(), timerTagSweep, startKey}.toKey()
	if _, exists := r.cache.Get(key); !exists {
		r.putKey(key, objectPrefix)
		r.turn.timersChanged = true
	}
}

// sweepTagIndex deletes the entries of closed sockets from the index of the object at objectPrefix, from startKey on.
func (r *room) sweepTagIndex(objectPrefix, startKey string) {
	entryCount := 0
	for key := range r.cache.Ascend(startKey, getPrefixEnd(objectPrefix+tagInfix)) {
		if entryCount++; entryCount > maxSweptIndexEntries {
			r.addTagSweep(objectPrefix, key)
			return
		}
		if _, isOpen := r.cache.Get(key[len(key)-socketKeySize:]); !isOpen {
			r.deleteKey(strings.Clone(key))
		}
	}
}
