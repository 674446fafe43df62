// Package logqueue keeps a log output that blocks or fails from stalling the goroutines that log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxQueuedBytes bounds the lines that wait for the output. Above it the oldest are dropped,
	// because the last lines before an exit explain that exit.
	maxQueuedBytes = 1 << 20
	// writeTimeout bounds the wait for an output that seemed writable, such as a file on a stalled disk.
	writeTimeout = 50 * time.Millisecond
	// flushTimeout bounds the time by which a blocked output delays the exit of the process.
	flushTimeout = time.Second
)

// Writer passes lines to an output in order. Each call of Write is one line.
//
// Invariant: only the Writer's own goroutine writes to the output, and a caller waits for it only while the
// output keeps up. Normally Write therefore returns after the line has left the process, and a crash cannot lose it.
//
// Suppose that the reader of a pipe stops. The first Write that finds the pipe full marks the Writer as backlogged,
// and from then on Write only queues. When the reader resumes, it gets a line with the number of dropped
// lines, and then the queue. Once that is empty, Write waits again. See journal/process-environment.md.
type Writer struct {
	output       io.Writer
	newLogger    func(io.Writer) *slog.Logger
	droppedCount atomic.Uint64
	// reportedCount is the part of droppedCount that the output has been told. The writing goroutine owns it.
	reportedCount uint64

	mutex        sync.Mutex
	lineQueued   sync.Cond
	lines        []queuedLine
	queuedBytes  int
	isBacklogged bool
	// lastLineDone is the done channel of the latest line.
	lastLineDone chan struct{}
}

type queuedLine struct {
	text []byte
	// done is closed when the line has been written or dropped.
	done chan struct{}
}

// NewWriter returns a Writer whose goroutine runs until the process exits. newLogger formats its reports of dropped lines.
func NewWriter(output io.Writer, newLogger func(io.Writer) *slog.Logger) *Writer {
	w := &Writer{output: output, newLogger: newLogger, lastLineDone: make(chan struct{})}
	w.lineQueued.L = &w.mutex
	close(w.lastLineDone)
	go w.writeLines()
	return w
}

// Write implements [io.Writer]. It never fails.
func (w *Writer) Write(text []byte) (int, error) {
	line := queuedLine{text: slices.Clone(text), done: make(chan struct{})}
	isBacklogged := w.queueLine(line, isWritable(w.output))
	if !isBacklogged && !waitUntilClosed(line.done, writeTimeout) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isBacklogged = w.isBacklogged || !isClosed(line.done)
	}
	return len(text), nil
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	done := w.lastLineDone
	w.mutex.Unlock()
	waitUntilClosed(done, flushTimeout)
}

// GetDroppedCount returns the number of lines that exceeded maxQueuedBytes, or whose write failed.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

func (w *Writer) queueLine(line queuedLine, isOutputWritable bool) (isBacklogged bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 && w.queuedBytes+len(line.text) > maxQueuedBytes {
		w.droppedCount.Add(1)
		close(w.removeOldestLine().done)
	}
	w.lines = append(w.lines, line)
	w.queuedBytes += len(line.text)
	w.lastLineDone = line.done
	w.isBacklogged = w.isBacklogged || !isOutputWritable
	w.lineQueued.Signal()
	return w.isBacklogged
}

func (w *Writer) removeOldestLine() queuedLine {
	line := w.lines[0]
	w.lines[0] = queuedLine{}
	w.lines = w.lines[1:]
	w.queuedBytes -= len(line.text)
	return line
}

// writeLines writes each line separately, so that the lines of processes that share a pipe do not interleave.
func (w *Writer) writeLines() {
	w.mutex.Lock()
	for {
		for len(w.lines) == 0 {
			w.isBacklogged = false
			w.lineQueued.Wait()
		}
		line := w.removeOldestLine()
		w.mutex.Unlock()
		w.reportDroppedLines()
		if _, err := w.output.Write(line.text); err != nil {
			w.droppedCount.Add(1)
		}
		w.mutex.Lock()
		close(line.done)
	}
}

func (w *Writer) reportDroppedLines() {
	droppedCount := w.droppedCount.Load()
	if droppedCount == w.reportedCount {
		return
	}
	var report bytes.Buffer
	w.newLogger(&report).Error("dropped log lines, because standard error was blocked or failed",
		"line_count", droppedCount-w.reportedCount)
	if _, err := w.output.Write(report.Bytes()); err == nil {
		w.reportedCount = droppedCount
	}
}

// isWritable is false if output is a pipe, socket or terminal without free space. It only predicts a write,
// which other processes can precede. O_NONBLOCK would be exact, but would also affect those processes.
func isWritable(output io.Writer) bool {
	file, isFile := output.(syscall.Conn)
	if !isFile {
		return true
	}
	isFull := false
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
			isFull = err == nil && readyCount == 0
		})
	}
	return !isFull
}

func waitUntilClosed(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
