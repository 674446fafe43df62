package logqueue

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTextLogger(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) }

// mockOutput blocks while its mutex is locked.
type mockOutput struct {
	sync.Mutex
	content bytes.Buffer
	err     error
}

func (o *mockOutput) Write(text []byte) (int, error) {
	o.Lock()
	defer o.Unlock()
	if o.err != nil {
		return 0, o.err
	}
	return o.content.Write(text)
}

func (o *mockOutput) setError(err error) {
	o.Lock()
	defer o.Unlock()
	o.err = err
}

func (o *mockOutput) getContent() string {
	o.Lock()
	defer o.Unlock()
	return o.content.String()
}

func TestWriteReturnsAfterTheLineIsWritten(t *testing.T) {
	output := &mockOutput{}
	w := NewWriter(output, newTextLogger)
	for index := range 100 {
		startTime := time.Now()
		fmt.Fprintln(w, index)
		if time.Since(startTime) >= writeTimeout {
			return // The machine is overloaded, so the Writer is backlogged.
		}
		require.True(t, strings.HasSuffix(output.getContent(), fmt.Sprintln(index)))
	}
}

func TestFullPipeKeepsTheLatestLinesAndReportsTheOthers(t *testing.T) {
	const lineCount, lineSize = 4000, 1000
	reader, output, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer output.Close()
	w := NewWriter(output, newTextLogger)
	for index := range lineCount {
		fmt.Fprintf(w, "%-*d\n", lineSize-1, index)
	}
	require.Eventually(t, func() bool { return !isWritable(output) }, time.Minute, time.Millisecond)
	w.mutex.Lock()
	queuedBytes := w.queuedBytes
	w.mutex.Unlock()
	require.LessOrEqual(t, queuedBytes, maxQueuedBytes)

	receivedCount, reportedCount, lastIndex := 0, 0, -1
	for scanner := bufio.NewScanner(reader); lastIndex < lineCount-1 && scanner.Scan(); {
		text, number := scanner.Text(), 0
		_, count, isReport := strings.Cut(text, "line_count=")
		if isReport {
			text = count
		}
		_, err := fmt.Sscan(text, &number)
		require.NoError(t, err)
		if isReport {
			reportedCount += number
			continue
		}
		require.Greater(t, number, lastIndex)
		receivedCount, lastIndex = receivedCount+1, number
	}
	require.Positive(t, reportedCount)
	require.Equal(t, lineCount, receivedCount+reportedCount)
	require.EqualValues(t, reportedCount, w.GetDroppedCount())
}

func TestBlockedWriteDelaysOnlyOneCaller(t *testing.T) {
	const lineCount = 1000
	output := &mockOutput{}
	w := NewWriter(output, newTextLogger)
	output.Lock()
	startTime := time.Now()
	for range lineCount {
		fmt.Fprintln(w, "line")
	}
	require.Less(t, time.Since(startTime), lineCount/10*writeTimeout)
	output.Unlock()
	w.Flush()
	require.Equal(t, strings.Repeat("line\n", lineCount), output.getContent())
}

func TestFailedWritesAreReportedAfterTheOutputRecovers(t *testing.T) {
	output := &mockOutput{err: syscall.ENOSPC}
	w := NewWriter(output, newTextLogger)
	fmt.Fprintln(w, "first")
	fmt.Fprintln(w, "second")
	w.Flush()
	output.setError(nil)
	fmt.Fprintln(w, "third")
	w.Flush()
	require.Regexp(t, "^[^\n]* line_count=2\nthird\n$", output.getContent())
}

func BenchmarkWrite(b *testing.B) {
	file, err := os.Create(b.TempDir() + "/log")
	require.NoError(b, err)
	defer file.Close()
	for name, output := range map[string]io.Writer{"direct": file, "queued": NewWriter(file, newTextLogger)} {
		b.Run(name, func(b *testing.B) {
			logger := newTextLogger(output)
			for b.Loop() {
				logger.Info("started", "address", "127.0.0.1:8080")
			}
		})
	}
}
