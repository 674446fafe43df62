package location

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// footerSize covers the footer and the index of a segment, which each reader needs before any data.
	footerSize      = 128 << 10
	minDownloadSize = 128 << 10
	maxDownloadSize = 2 << 20
	// The read-ahead is readAheadFactor times the bytes that have been read since the last seek, up to maxReadAhead.
	readAheadFactor = 8
	maxReadAhead    = 3 * maxDownloadSize
)

// objectReader fails rather than mix two versions of an object.
//
// Invariant: queue has consecutive ranges that end before the footer, and at most maxReadAhead + 2*maxDownloadSize bytes.
// For example, a table's reader reads the footer, and then its blocks in order. The footer stays in memory,
// and later blocks are downloaded while earlier ones are decoded.
type objectReader struct {
	object
	etag     *string
	size     int64
	isClosed atomic.Bool

	mutex  sync.Mutex
	footer *download
	queue  []*download
	// seekOffset is where the sequential reads of queue began.
	seekOffset int64
}

// download is one range of an object. data and err are valid once done is closed.
type download struct {
	start, end  int64
	isAbandoned atomic.Bool
	done        chan struct{}
	data        []byte
	err         error
}

func (r *objectReader) Size() int64 { return r.size }

// Close makes later reads and queued downloads fail, and does not wait for a read in progress.
func (r *objectReader) Close() error {
	r.isClosed.Store(true)
	return nil
}

func (r *objectReader) ReadAt(data []byte, offset int64) (count int, _ error) {
	if r.isClosed.Load() {
		return 0, fs.ErrClosed
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for count < len(data) {
		position := offset + int64(count)
		if position >= r.size {
			return count, io.EOF
		}
		source := r.selectDownload(position, offset+int64(len(data)))
		if <-source.done; source.err != nil {
			r.footer = nil // The next read starts new downloads.
			r.clearQueue()
			return count, source.err
		}
		count += copy(data[count:], source.data[position-source.start:])
	}
	return count, nil
}

// selectDownload returns the download that has position, and starts those for a read up to readEnd and its read-ahead.
func (r *objectReader) selectDownload(position, readEnd int64) *download {
	footerStart := max(r.size-footerSize, 0)
	if position >= footerStart {
		if r.footer == nil {
			r.footer = r.startDownload(footerStart, r.size)
		}
		return r.footer
	}
	if len(r.queue) == 0 || position < r.queue[0].start || position > r.queue[len(r.queue)-1].end {
		r.clearQueue()
		r.seekOffset = position
	}
	for len(r.queue) > 0 && r.queue[0].end <= position {
		r.queue[0].isAbandoned.Store(true)
		r.queue[0], r.queue = nil, r.queue[1:]
	}
	readAhead := min(readAheadFactor*(readEnd-r.seekOffset), maxReadAhead)
	queueEnd := position
	if len(r.queue) > 0 {
		queueEnd = r.queue[len(r.queue)-1].end
	}
	for queueEnd < footerStart && queueEnd <= position+readAhead {
		next := r.startDownload(queueEnd, min(queueEnd+min(max(readAhead, minDownloadSize), maxDownloadSize), footerStart))
		r.queue, queueEnd = append(r.queue, next), next.end
	}
	return r.queue[0]
}

func (r *objectReader) clearQueue() {
	for _, queued := range r.queue {
		queued.isAbandoned.Store(true)
	}
	r.queue = nil
}

func (r *objectReader) startDownload(start, end int64) *download {
	d := &download{start: start, end: end, done: make(chan struct{})}
	go func() {
		defer close(d.done)
		r.downloadSlots <- struct{}{}
		defer func() { <-r.downloadSlots }()
		d.err = r.sendRequest(r.key, func(ctx context.Context) error { return r.fetchRange(ctx, d) })
	}()
	return d
}

func (r *objectReader) fetchRange(ctx context.Context, d *download) error {
	if r.isClosed.Load() || d.isAbandoned.Load() {
		return fs.ErrClosed
	}
	byteRange := fmt.Sprintf("bytes=%d-%d", d.start, d.end-1)
	output, err := r.client.GetObject(ctx, &s3.GetObjectInput{Bucket: r.name, Key: &r.key, Range: &byteRange, IfMatch: r.etag})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	if isWhole := d.end-d.start == r.size && aws.ToInt64(output.ContentLength) == r.size; output.ContentRange == nil && !isWhole {
		return errForeignResponse
	}
	d.data = make([]byte, d.end-d.start)
	if _, err := io.ReadFull(output.Body, d.data); err != nil {
		return fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err)
	}
	return nil
}
