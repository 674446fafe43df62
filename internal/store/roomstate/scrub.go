package roomstate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/mabrook-studio/roomd/internal/env"
)

// A scrub verifies the checksums of every table. Without it, damage in data that nobody
// reads stays hidden until another replica is lost and needs that data for its repair.
// A pass begins at startup, and then scrubPassInterval after the previous one has ended.
const (
	scrubStepBytes    = 16 << 20
	scrubStepInterval = time.Second
	// fastScrubStepInterval applies while a repair waits for the result.
	fastScrubStepInterval = 100 * time.Millisecond
	scrubPassInterval     = 6 * time.Hour
	// scrubStart is the cursor of a new pass, which goes from the newest file to the oldest.
	scrubStart uint64 = math.MaxUint64
)

// scrubber is the state of the passes.
type scrubber struct {
	timer     env.Timer
	cursor    uint64
	passCount int
	// isStepRunning says that a job is reading, and hasFailed that one of the current pass has failed.
	isStepRunning, hasFailed bool
	// waiters wait for the current pass, and queuedWaiters for one that has not begun.
	waiters, queuedWaiters []func(isIntact bool)
}

// GetScrubPassCount returns how many times every table has been verified since [Open].
func (m *Machine) GetScrubPassCount() int { return m.scrubber.passCount }

// VerifyTables calls done with the result of a fast pass that begins after this call.
func (m *Machine) VerifyTables(done func(isIntact bool)) {
	s := &m.scrubber
	s.queuedWaiters = append(s.queuedWaiters, done)
	if !s.isStepRunning && len(s.waiters) == 0 {
		s.timer.Reset(0)
	}
}

func (m *Machine) runScrubStep() {
	s := &m.scrubber
	if len(s.waiters) == 0 && len(s.queuedWaiters) > 0 {
		s.waiters, s.queuedWaiters, s.cursor, s.hasFailed = s.queuedWaiters, nil, scrubStart, false
	}
	db, cursor := m.db, s.cursor
	s.isStepRunning = true
	m.runJob(db, func() (err error) {
		cursor, err = db.verifyTables(cursor)
		return err
	}, func(err error) {
		if err != nil && !db.isClosed { // runJob has handled corruption
			m.config.Logger.Error("cannot verify a table of the room database", "error", err)
		}
		s.finishStep(cursor, err)
	})
}

func (s *scrubber) finishStep(cursor uint64, err error) {
	s.cursor, s.isStepRunning, s.hasFailed = cursor, false, s.hasFailed || err != nil
	var finishedWaiters []func(bool)
	interval := scrubStepInterval
	if cursor == scrubStart {
		s.passCount++
		finishedWaiters, s.waiters, interval = s.waiters, nil, scrubPassInterval
	}
	if len(s.waiters)+len(s.queuedWaiters) > 0 {
		interval = fastScrubStepInterval
	}
	s.timer.Reset(interval)
	for _, done := range finishedWaiters {
		done(!s.hasFailed)
	}
}

// verifyTables reads about scrubStepBytes of the files with numbers below cursor, and returns the next cursor.
func (d *database) verifyTables(cursor uint64) (uint64, error) {
	numbers, err := d.listTableNumbers(cursor)
	if err != nil {
		return cursor, err
	}
	var totalSize int64
	for _, number := range slices.Backward(numbers) {
		size, err := d.verifyTable(d.getTablePath(number))
		if errors.Is(err, fs.ErrNotExist) {
			err = d.checkTableIsObsolete(number)
		}
		if err != nil {
			return number, fmt.Errorf("table %06d: %w", number, err)
		}
		totalSize += size
		if totalSize >= scrubStepBytes {
			return number, nil
		}
	}
	return scrubStart, nil
}

// listTableNumbers returns the file numbers below limit that the database uses, in ascending order.
func (d *database) listTableNumbers(limit uint64) ([]uint64, error) {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, table := range slices.Concat(levels...) {
		if number := uint64(table.BackingSSTNum); number < limit {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// checkTableIsObsolete reports corruption unless a compaction has deleted the missing file with that number.
func (d *database) checkTableIsObsolete(number uint64) error {
	numbers, err := d.listTableNumbers(number + 1)
	if slices.Contains(numbers, number) {
		return fmt.Errorf("%w: the file is missing", pebble.ErrCorruption)
	}
	return err
}

// verifyTable bypasses the block cache, so it evicts nothing from it.
func (d *database) verifyTable(path string) (size int64, err error) {
	reader, size, err := d.openTableReader(path)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return size, reader.ValidateBlockChecksums()
}

func (d *database) getTablePath(number uint64) string {
	return d.options.FS.PathJoin(d.directory, fmt.Sprintf("%06d.sst", number))
}

func (d *database) openTableReader(path string) (_ *sstable.Reader, size int64, _ error) {
	file, err := d.options.FS.Open(path)
	if err != nil {
		return nil, 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		_ = file.Close()
		return nil, 0, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	if err != nil {
		_ = readable.Close()
		return nil, 0, err
	}
	return reader, readable.Size(), nil
}
