package location

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A download is minReadSize after a seek, and doubles while the reads are sequential.
const (
	minReadSize = 128 << 10
	maxReadSize = 4 << 20
)

// object is a [Path] in a bucket.
type object struct {
	*bucket
	key string
}

func (o object) hasFileName() bool { return o.key != "" && !strings.HasSuffix(o.key, "/") }

func (o object) getMetadata() (output *s3.HeadObjectOutput, _ error) {
	err := o.sendRequest(o.key, func(ctx context.Context) (err error) {
		output, err = o.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: o.name, Key: &o.key})
		return err
	})
	return output, err
}

// IsDirectory prefers a file, since a key can be both a file and a prefix.
func (o object) IsDirectory() (bool, error) {
	if o.hasFileName() {
		if _, err := o.getMetadata(); !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	names, err := o.GetDirectory().ListFiles()
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%s: %w", o.formatURL(o.key), fs.ErrNotExist)
	}
	return err == nil, err
}

func (o object) CheckOutput(overwrite bool) error {
	if !o.hasFileName() {
		return fmt.Errorf("%s lacks a file's name", o.formatURL(o.key))
	}
	_, err := o.getMetadata()
	if err == nil && !overwrite {
		return fmt.Errorf("%s %w", o.formatURL(o.key), ErrExists)
	}
	return ignoreMissingFile(err)
}

func (o object) Create(overwrite bool) (PendingFile, error) { return newUpload(o, overwrite), nil }

func (o object) GetDirectory() Directory {
	if o.hasFileName() {
		return newPrefix(o.bucket, o.key+"/")
	}
	return newPrefix(o.bucket, o.key)
}

func (o object) Open() (File, error) {
	metadata, err := o.getMetadata()
	if err != nil {
		return nil, err
	}
	return &objectReader{object: o, etag: metadata.ETag, size: aws.ToInt64(metadata.ContentLength)}, nil
}

// objectReader fails rather than mix two versions of an object.
type objectReader struct {
	object
	etag     *string
	size     int64
	isClosed atomic.Bool

	mutex sync.Mutex
	// buffer is the last download, which starts at bufferOffset.
	buffer       []byte
	bufferOffset int64
}

func (r *objectReader) Size() int64 { return r.size }

// Close makes later reads fail, and does not wait for one in progress.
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
		if position < r.bufferOffset || position >= r.bufferOffset+int64(len(r.buffer)) {
			if err := r.fillBuffer(position); err != nil {
				return count, err
			}
		}
		count += copy(data[count:], r.buffer[position-r.bufferOffset:])
	}
	return count, nil
}

func (r *objectReader) fillBuffer(offset int64) error {
	size := int64(minReadSize)
	if offset == r.bufferOffset+int64(len(r.buffer)) {
		size = min(max(2*int64(len(r.buffer)), minReadSize), maxReadSize)
	}
	buffer := make([]byte, min(size, r.size-offset))
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)
	err := r.sendRequest(r.key, func(ctx context.Context) error {
		output, err := r.client.GetObject(ctx, &s3.GetObjectInput{Bucket: r.name, Key: &r.key, Range: &byteRange, IfMatch: r.etag})
		if err != nil {
			return err
		}
		return readBody(output.Body, buffer)
	})
	if err == nil {
		r.buffer, r.bufferOffset = buffer, offset
	}
	return err
}

func readBody(body io.ReadCloser, buffer []byte) error {
	defer body.Close()
	if _, err := io.ReadFull(body, buffer); err != nil {
		return fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err)
	}
	return nil
}
