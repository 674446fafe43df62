package roomstate

import (
	"bytes"
	"slices"
	"time"
)

// purgeStepInterval separates the compactions of a purge, each of which covers one table of the last level.
const purgeStepInterval = time.Second

// PurgeTables calls done once no current table has a value that was deleted or overwritten before the last checkpoint.
//
// Such a value is below the key that replaced it, and Pebble merges them only in proportion to later writes. A purge compacts
// every level into the last. It does not rewrite a table that nothing overlaps, so it costs an idle store nothing.
func (m *Machine) PurgeTables(done func(error)) { m.purgeFrom(m.db, encodeShardPrefix(0), done) }

func (m *Machine) purgeFrom(db *database, start []byte, done func(error)) {
	var end []byte
	m.runJob(db, func() (err error) {
		end, err = db.purgeNextSpan(start)
		return err
	}, func(err error) {
		if err != nil || end == nil {
			done(err)
		} else {
			m.config.Loop.AfterFunc(purgeStepInterval, func() { m.purgeFrom(db, end, done) })
		}
	})
}

// purgeNextSpan returns the end of the span that it has compacted, or nil after the last.
func (d *database) purgeNextSpan(start []byte) (end []byte, err error) {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return nil, err
	}
	for _, table := range levels[len(levels)-1] {
		end := slices.Concat(table.Largest.UserKey, []byte{0})
		if bytes.Compare(start, end) < 0 && bytes.Compare(end, checkpointNumberKey) < 0 {
			return end, d.compactSpans([]span{{start, end}})
		}
	}
	if err := d.compactSpans([]span{{start, checkpointNumberKey}}); err != nil {
		return nil, err
	}
	return nil, d.rewriteTables(nil) // the files that still have a dropped shard
}
