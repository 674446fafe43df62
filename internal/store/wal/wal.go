// Package wal is the write-ahead log that all the Raft groups of a store share.
//
// Records accumulate in a batch while the previous batch is being written, so one
// sync serves every group and batches grow with load. A batch is written only after
// its predecessor is durable. An unreadable batch that has a successor is therefore
// corruption, which [Replayer.OnGap] reports. An unreadable last batch cannot be told
// from a write that a crash interrupted, and is dropped.
//
// Released segment files are overwritten instead of deleted, because a sync that
// changes no file metadata is faster.
package wal

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	retryInterval = 250 * time.Millisecond
	// maxRetainedBuffer is the largest batch buffer that is reused.
	maxRetainedBuffer = 4 << 20
)

// Options configures a [Log]. Every field is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentSize is the size in bytes at which the log starts another file.
	SegmentSize int
	// SpareCount is how many released files are kept for reuse.
	SpareCount int
	// OnWrite observes each attempt to write and sync a batch, before the batch's callbacks run.
	OnWrite func(WriteResult)
}

// WriteResult describes one attempt to write and sync a batch.
type WriteResult struct {
	Sequence uint64
	Size     int
	Duration time.Duration
	Err      error
}

// Log is an open log. It must be used only on its loop.
type Log struct {
	loop   env.Loop
	writer *segmentWriter

	// open accepts records. inFlight is being written, or waits for a retry.
	open, inFlight pendingBatch
	// buffers has the memory of the last two batches, indexed by the parity of their sequence numbers.
	buffers        [2][]byte
	nextSequence   uint64 // of open
	syncedSequence uint64
	firstNeeded    uint64

	codec wire.Codec
	write batchWrite
	// The callbacks are allocated once, instead of for each batch.
	dueCallback, writeCallback, finishCallback func()

	err           error
	hasQuarantine bool
	isClosed      bool
}

// pendingBatch is a batch that is not durable yet. Its data is nil if there is none.
type pendingBatch struct {
	data      batch
	callbacks []func()
	// isDue says that the batch waits only for its predecessor.
	isDue bool
}

// batchWrite is one attempt to write the batch in flight. Only the attempt uses it until it has finished.
type batchWrite struct {
	data              batch
	firstNeeded, salt uint64
	startTime         env.Instant
	err               error
}

// Open replays the log in options.Directory, which it creates if it is missing.
func Open(loop env.Loop, options Options, replayer Replayer) (*Log, error) {
	l := &Log{loop: loop, writer: &segmentWriter{Options: options}}
	l.dueCallback, l.writeCallback, l.finishCallback = l.markDue, l.performWrite, l.finishWrite
	err := options.FS.MkdirAll(options.Directory, 0o700)
	if err == nil {
		err = syncDirectory(options.FS, options.FS.PathDir(options.Directory))
	}
	if err == nil {
		l.inFlight.data, l.hasQuarantine, err = l.writer.replaySegments(replayer)
	}
	if err != nil {
		return nil, fmt.Errorf("wal: open %s: %w", options.Directory, err)
	}
	// The last batch may have been read from the page cache, so it is written again.
	if l.inFlight.data == nil {
		l.inFlight.data = newBatch(nil, 1)
	}
	l.nextSequence = l.inFlight.data.getSequence() + 1
	l.syncedSequence = l.nextSequence - 2
	l.writeInFlight()
	return l, nil
}

// Append adds record to the next batch and returns its encoded size. The caller
// bounds the log's memory by checking [Log.GetPendingBytes].
func (l *Log) Append(record wire.Value) int {
	if l.open.data == nil {
		l.open.data = newBatch(l.buffers[l.nextSequence%2], l.nextSequence)
		l.loop.Defer(l.dueCallback)
	}
	start := len(l.open.data)
	l.open.data = l.codec.Append(append(l.open.data, make([]byte, recordHeaderSize)...), record)
	size := len(l.open.data) - start - recordHeaderSize
	binary.LittleEndian.PutUint32(l.open.data[start:], uint32(size))
	return size
}

// AfterSync calls callback once every record appended so far is durable. If that is
// already so, it calls it before it returns.
func (l *Log) AfterSync(callback func()) {
	switch {
	case l.open.data != nil:
		l.open.callbacks = append(l.open.callbacks, callback)
	case l.inFlight.data != nil:
		l.inFlight.callbacks = append(l.inFlight.callbacks, callback)
	default:
		callback()
	}
}

// GetNextSequence returns the sequence number of the batch that the next record joins.
func (l *Log) GetNextSequence() uint64 { return l.nextSequence }

// GetPendingBytes returns the size of the batches that are not durable yet.
func (l *Log) GetPendingBytes() int { return len(l.open.data) + len(l.inFlight.data) }

// Err returns the error of the last write. The log retries, in another file, until it succeeds.
func (l *Log) Err() error { return l.err }

// Release allows the log to discard the batches before sequence.
func (l *Log) Release(sequence uint64) { l.firstNeeded = min(sequence, l.syncedSequence) }

// EndQuarantine deletes the files of a log in which Open found a gap. Until this
// call they are kept when released, with the suffix ".damaged", for manual salvage.
func (l *Log) EndQuarantine() {
	if l.hasQuarantine {
		var err error
		l.hasQuarantine = false
		l.loop.Go(func() { err = l.writer.endQuarantine() }, func() { l.hasQuarantine = err != nil })
	}
}

// Close waits for a write in progress and closes the file. No callback runs afterwards.
func (l *Log) Close() {
	l.isClosed = true
	l.writer.close()
}

func (l *Log) markDue() {
	l.open.isDue = true
	l.flushBatch()
}

func (l *Log) flushBatch() {
	if l.inFlight.data == nil && l.open.isDue {
		l.inFlight, l.open = l.open, l.inFlight
		l.nextSequence++
		l.writeInFlight()
	}
}

func (l *Log) writeInFlight() {
	if l.isClosed {
		return
	}
	l.write = batchWrite{data: l.inFlight.data, firstNeeded: l.firstNeeded, salt: l.loop.Rand().Uint64(), startTime: l.loop.Now()}
	l.loop.Go(l.writeCallback, l.finishCallback)
}

// performWrite runs off the loop.
func (l *Log) performWrite() {
	w := &l.write
	w.err = l.writer.writeBatch(w.data, w.firstNeeded, w.salt)
}

func (l *Log) finishWrite() {
	if l.isClosed {
		return
	}
	w := l.write
	l.write = batchWrite{}
	l.writer.OnWrite(WriteResult{Sequence: w.data.getSequence(), Size: len(w.data), Duration: l.loop.Now().Sub(w.startTime), Err: w.err})
	if l.err = w.err; w.err != nil {
		l.loop.AfterFunc(retryInterval, l.writeInFlight)
		return
	}
	l.completeInFlight()
}

func (l *Log) completeInFlight() {
	l.syncedSequence = l.inFlight.data.getSequence()
	// A callback may add another, which then runs in order.
	for index := 0; index < len(l.inFlight.callbacks) && !l.isClosed; index++ {
		l.inFlight.callbacks[index]()
	}
	if cap(l.inFlight.data) <= maxRetainedBuffer {
		l.buffers[l.syncedSequence%2] = l.inFlight.data
	}
	clear(l.inFlight.callbacks)
	l.inFlight = pendingBatch{callbacks: l.inFlight.callbacks[:0]}
	if l.open.isDue {
		l.loop.Defer(l.flushBatch)
	}
}
