package roomstate

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// purgeStepInterval separates the compactions of a purge, each of which covers one table of the last level.
const purgeStepInterval = time.Second

// PurgeTables calls done once no current table has a value that was deleted or overwritten before the last checkpoint.
//
// Such a value is below the key that replaced it, and Pebble merges them only in proportion to later writes. A purge compacts
// every level into the last. It does not rewrite a table that nothing overlaps, so it costs an idle store nothing.
func (m *Machine) PurgeTables(done func(error)) {
	p := &purge{machine: m, db: m.db, start: encodeShardPrefix(0), done: done}
	m.runJob(p.db, func() (err error) {
		p.lastSequenceNumber, err = p.db.findLastSequenceNumber()
		return err
	}, func(err error) {
		if err != nil {
			done(err)
		} else {
			p.runStep()
		}
	})
}

// purge is one call of [Machine.PurgeTables].
//
// Invariant: an iterator keeps the files of at most one step. A long backup would otherwise keep a second copy of the whole database on the disk.
type purge struct {
	machine *Machine
	db      *database
	// lastSequenceNumber excludes the checkpoints that follow the start of the purge.
	lastSequenceNumber pebble.SeqNum
	// start is the first key of the next step.
	start []byte
	// iteratorCount is that of db at the end of the last step.
	iteratorCount uint64
	done          func(error)
}

func (p *purge) runStep() {
	loop := p.machine.config.Loop
	for _, number := range p.db.iterators {
		if number < p.iteratorCount {
			loop.AfterFunc(purgeStepInterval, p.runStep)
			return
		}
	}
	p.machine.runJob(p.db, func() (err error) {
		p.start, err = p.db.purgeNextSpan(p.start, p.lastSequenceNumber)
		return err
	}, func(err error) {
		if err != nil || p.start == nil {
			p.done(err)
		} else {
			p.iteratorCount = p.db.iteratorCount
			loop.AfterFunc(purgeStepInterval, p.runStep)
		}
	})
}

// purgeNextSpan returns the end of the span that it has compacted, or nil after the last.
func (d *database) purgeNextSpan(start []byte, lastSequenceNumber pebble.SeqNum) (end []byte, err error) {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return nil, err
	}
	for _, table := range levels[len(levels)-1] {
		end := slices.Concat(table.Largest.UserKey, []byte{0})
		if bytes.Compare(start, end) < 0 && bytes.Compare(end, checkpointNumberKey) < 0 {
			return end, d.compactKeysUpTo(lastSequenceNumber, span{start, end})
		}
	}
	if err := d.compactKeysUpTo(lastSequenceNumber, span{start, checkpointNumberKey}); err != nil {
		return nil, err
	}
	return nil, d.rewriteTables(nil) // the files that still have a dropped shard
}
