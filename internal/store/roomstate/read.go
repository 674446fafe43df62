package roomstate

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxPageBytes caps [protocol.KeyRange.MaxBytes], so that a page fits in a message.
const maxPageBytes = 4 << 20

// Load reads a page of room's values as they are at the time of the call. It checks no condition.
func (m *Machine) Load(id protocol.ShardID, room protocol.RoomID, keyRange protocol.KeyRange, done func(protocol.Page, error)) {
	log := &commitLog{}
	if r := m.getShard(id).rooms[room]; r != nil {
		log = &r.log
	}
	m.readPage(newValueSpace(id, room), log.takeSnapshot(), keyRange, done)
}

// readPage merges the result of getLog with the stored keys of space, off the loop.
func (m *Machine) readPage(space keySpace, getLog func() writeLog, keyRange protocol.KeyRange, done func(protocol.Page, error)) {
	bounds := space.encodeSpan(keyRange.Start, keyRange.End)
	if bounds.isEmpty() {
		bounds.end = bounds.start
	}
	// An iterator is a snapshot. Opening it here keeps later checkpoints out of the page.
	db := m.db
	iterator := db.openIterator(bounds)
	builder := pageBuilder{space: space, remainingBytes: int(min(keyRange.MaxBytes, maxPageBytes))}
	m.runJob(db, func() error {
		log := getLog()
		return builder.buildPastCorruption(iterator, bounds, func() error { return builder.buildPage(iterator, log, keyRange) })
	}, func(err error) {
		db.closeIterator(iterator)
		done(builder.page, err)
	})
}

type pageBuilder struct {
	space          keySpace
	page           protocol.Page
	remainingBytes int
	// nextKey is the first key that did not fit, if page.More is set.
	nextKey []byte
}

// buildPastCorruption calls build, and if that fails, perhaps again on an empty page. bounds are those of iterator.
func (b *pageBuilder) buildPastCorruption(iterator *pebble.Iterator, bounds span, build func() error) error {
	initial := *b
	return repeatPastCorruption(build(), iterator, bounds, func() error {
		*b = initial
		return build()
	})
}

// buildPage first uses only the recent writes near the start of keyRange, so that a scan
// does not sort all of log for each page. That page is correct if it ends among them.
func (b *pageBuilder) buildPage(iterator *pebble.Iterator, log writeLog, keyRange protocol.KeyRange) error {
	if nearRange, found := log.estimatePageRange(keyRange, 2*b.remainingBytes); found {
		attempt := *b
		err := attempt.mergeKeys(iterator, newOverlay(b.space, log, nearRange), keyRange.Reverse)
		if err != nil || attempt.page.More && nearRange.Contains(attempt.nextKey) {
			*b = attempt
			return err
		}
	}
	return b.mergeKeys(iterator, newOverlay(b.space, log, keyRange), keyRange.Reverse)
}

func (b *pageBuilder) mergeKeys(iterator *pebble.Iterator, recent *overlay, isReverse bool) error {
	seekFirst, advance, direction := iterator.First, iterator.Next, 1
	points := recent.points
	if isReverse {
		seekFirst, advance, direction = iterator.Last, iterator.Prev, -1
		slices.Reverse(points)
	}
	for hasStored := seekFirst(); (hasStored || len(points) > 0) && !b.page.More; {
		if !hasStored || len(points) > 0 && direction*bytes.Compare(points[0].key, iterator.Key()) <= 0 {
			if points[0].write.Kind == protocol.WritePut {
				b.addEntry(points[0].write.Key, points[0].write.Value)
			}
			if hasStored && bytes.Equal(points[0].key, iterator.Key()) {
				hasStored = advance()
			}
			points = points[1:]
			continue
		}
		if !recent.isInDeletedSpan(iterator.Key()) {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			b.addEntry(bytes.Clone(b.space.decodeKey(iterator.Key())), bytes.Clone(value))
		}
		hasStored = advance()
	}
	return iterator.Error()
}

// addEntry appends an entry, or sets More if the page is full.
func (b *pageBuilder) addEntry(key, value []byte) {
	b.page.More = b.remainingBytes <= 0 && len(b.page.Entries) > 0
	if !b.page.More {
		b.page.Entries = append(b.page.Entries, protocol.Entry{Key: key, Value: value})
		b.remainingBytes -= len(key) + len(value)
	} else {
		b.nextKey = key
	}
}
