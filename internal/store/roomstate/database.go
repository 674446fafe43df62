package roomstate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	// stagingDirectory, inside the database's directory, holds tables until they are ingested.
	stagingDirectory   = "staging"
	pebbleFormatMarker = "format-version"
	// memTableSize is small because every write is an ingestion, which bypasses the memtable.
	memTableSize    = 32 << 10
	bloomBitsPerKey = 10
	blockSize       = 32 << 10
	// A checkpoint spans all rooms, so each compaction of level 0 rewrites the whole base
	// level. These values make that rarer; see journal/room-state.md.
	l0CompactionThreshold = 16
	baseLevelBytes        = 256 << 20
	// l0StopWritesThreshold does not apply to ingestion, but Pebble requires it to be the higher one.
	l0StopWritesThreshold = 1000
)

var errClosed = errors.New("roomstate: the database is closed")

// database is a Pebble instance that can be closed while jobs and iterators are outstanding.
type database struct {
	pebble             *pebble.DB
	options            *pebble.Options
	directory, staging string
	// lastCheckpoint belongs to the checkpoint in progress.
	lastCheckpoint checkpointNumber
	// tableCount names the staged tables.
	tableCount atomic.Uint64
	// corruption and backgroundError are set by Pebble's goroutines and polled by the loop.
	corruption, backgroundError atomic.Pointer[error]
	// sublevelCount is the depth of level 0 after the last checkpoint.
	sublevelCount         atomic.Int32
	compactionPauseFactor atomic.Int32
	compactions           compactionGate
	// jobContext ends when close begins.
	jobContext context.Context
	cancelJobs context.CancelFunc

	// These fields belong to the loop.
	iterators     map[*pebble.Iterator]uint64 // Each has the value of iteratorCount before its opening.
	iteratorCount uint64
	openTables    map[*tableWriter]struct{}
	isQuarantined bool
	// storedEvidence is what the file corruptionMarkerName says.
	storedEvidence corruptionEvidence

	// mutex is held shared by each running job, and exclusively by the loop to set isClosed.
	mutex    sync.RWMutex
	isClosed bool
}

func openDatabase(config *Config) (*database, error) {
	d := &database{
		directory:  config.Directory,
		staging:    config.FS.PathJoin(config.Directory, stagingDirectory),
		iterators:  map[*pebble.Iterator]uint64{},
		openTables: map[*tableWriter]struct{}{},
	}
	d.compactions.FS = readErrorFS{config.FS, d.panicIfExcising}
	d.jobContext, d.cancelJobs = context.WithCancel(context.Background())
	d.options = &pebble.Options{
		FS:                    manifestFS{pacedFS{&d.compactions, &d.compactionPauseFactor}, config.Logger},
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             int64(config.CacheBytes),
		DisableWAL:            true,
		MaxManifestFileSize:   maxManifestBytes,
		MemTableSize:          memTableSize,
		L0CompactionThreshold: l0CompactionThreshold,
		L0StopWritesThreshold: l0StopWritesThreshold,
		LBaseMaxBytes:         baseLevelBytes,
		Logger:                pebbleLogger{config.Logger},

		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{newFingerprintCollector},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.panicIfExcising(info.Details)
				d.corruption.Store(&info.Details)
			},
			BackgroundError: func(err error) { d.backgroundError.Store(&err) },
			CompactionBegin: d.compactions.onCompactionBegin,
			CompactionEnd:   d.compactions.onCompactionEnd,
		},
	}
	d.options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	d.options.Levels[0].BlockSize = blockSize
	d.options.EnsureDefaults()
	err := d.checkRollback()
	if err != nil {
		return nil, err
	}
	if d.storedEvidence, err = d.readCorruptionMarker(); err != nil {
		return nil, err
	}
	if d.pebble, err = pebble.Open(config.Directory, d.options); err != nil {
		return nil, err
	}
	if err := errors.Join(config.FS.RemoveAll(d.staging), config.FS.MkdirAll(d.staging, 0o700)); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// checkPebbleFormat refuses a database that another version of Pebble has written. The error
// of [pebble.Open] for that cannot be told from those for damaged files.
func checkPebbleFormat(fileSystem vfs.FS, directory string) error {
	marker, _ := atomicfs.ReadMarker(fileSystem, directory, pebbleFormatMarker) // pebble.Open repeats any error
	version, err := strconv.ParseUint(marker, 10, 64)
	if err == nil && (version < uint64(pebble.FormatMinSupported) || version > uint64(pebble.FormatNewest)) {
		return fmt.Errorf("it has Pebble format %d, and this build reads formats %d to %d", version, pebble.FormatMinSupported, pebble.FormatNewest)
	}
	return nil
}

// runJob runs work unless d is closed, and keeps d open meanwhile.
func (d *database) runJob(work func() error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return errClosed
	}
	return work()
}

// readValue decodes the value of key into value, which stays zero if key is absent.
func (d *database) readValue(key []byte, value wire.Value) error {
	data, err := d.readBytes(key)
	if data == nil {
		return err
	}
	return wire.Decode(data, value)
}

// readBytes returns a copy of the value of key, or nil if key is absent or the read fails.
func (d *database) readBytes(key []byte) ([]byte, error) {
	data, closer, err := d.pebble.Get(key)
	if err == nil {
		defer closer.Close()
		return append([]byte{}, data...), nil
	} else if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	iterator, _ := d.pebble.NewIter(nil) // never fails on a DB
	defer iterator.Close()
	var found []byte
	err = repeatPastCorruption(err, iterator, span{key, append(slices.Clip(key), 0)}, func() error {
		if !iterator.First() {
			return iterator.Error()
		}
		value, err := iterator.ValueAndErr()
		if err == nil {
			found = append([]byte{}, value...)
		}
		return err
	})
	return found, err
}

// openIterator performs no I/O. It returns nil if d is closed, in which case no job runs to use it.
func (d *database) openIterator(bounds span) *pebble.Iterator {
	if d.isClosed {
		return nil
	}
	iterator, _ := d.pebble.NewIter(&pebble.IterOptions{LowerBound: bounds.start, UpperBound: bounds.end}) // never fails on a DB
	d.iterators[iterator] = d.iteratorCount
	d.iteratorCount++
	return iterator
}

func (d *database) closeIterator(iterator *pebble.Iterator) {
	if _, isOpen := d.iterators[iterator]; isOpen {
		delete(d.iterators, iterator)
		_ = iterator.Close() // repeats the error that its reader has seen
	}
}

// close waits for the running jobs. Later ones fail with errClosed.
func (d *database) close() {
	d.compactionPauseFactor.Store(0)
	d.cancelJobs()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return
	}
	d.isClosed = true
	for iterator := range d.iterators {
		d.closeIterator(iterator)
	}
	for table := range d.openTables {
		table.closeTable() // an open table has a goroutine
	}
	_ = d.pebble.Close() // every write is already durable
}

// isCorruption reports whether err, from an open database, means that its files are damaged or missing.
func isCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, wire.ErrMalformed)
}

// isEnvironmentError reports whether the operating system refused an operation on a
// file that exists, for example for lack of space, permission or descriptors.
func isEnvironmentError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errors.Is(errno, fs.ErrNotExist) && !isCorruption(err)
}

const quarantineInfix = ".corrupt-"

// IsQuarantineName reports whether name is one that [QuarantineDirectory] gives.
func IsQuarantineName(name string) bool { return strings.Contains(name, quarantineInfix) }

// QuarantineDirectory renames directory to an unused name, which it returns. The
// files are kept because no other store may have a copy.
func QuarantineDirectory(fileSystem vfs.FS, directory string) (string, error) {
	for number := 1; ; number++ {
		target := fmt.Sprintf("%s%s%d", directory, quarantineInfix, number)
		if _, err := fileSystem.Stat(target); err != nil {
			return target, fileSystem.Rename(directory, target)
		}
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble reported an error", "error", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}
