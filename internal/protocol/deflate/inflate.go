package deflate

import (
	"bufio"
	"io"
	"net"
	"sync"

	"github.com/klauspost/compress/flate"
)

// trailer restores the flush marker of a payload, and ends its stream with an empty final block.
var trailer = []byte(flushMarker + "\x01" + flushMarker)

type inflater struct {
	parts  net.Buffers
	input  *bufio.Reader
	reader io.ReadCloser
}

var inflaterPool = sync.Pool{New: func() any {
	input := bufio.NewReader(nil)
	return &inflater{input: input, reader: flate.NewReader(input)}
}}

// InflatePayload writes the message whose compressed payload is head and then tail to output, at most 32 KiB at a time.
// It stops at the first error of output, and returns that. Any other error means that the payload is invalid.
func InflatePayload(output io.Writer, head []byte, tail [][]byte) error {
	i := inflaterPool.Get().(*inflater)
	defer inflaterPool.Put(i)
	i.parts = append(append(append(make(net.Buffers, 0, len(tail)+2), head), tail...), trailer)
	defer func() { i.parts = nil }()
	i.input.Reset(&i.parts)
	// A final block need not be the last of a message (RFC 7692, section 7.2.1).
	for i.hasPayloadBytes() {
		if err := i.reader.(flate.Resetter).Reset(i.input, nil); err != nil {
			return err
		}
		if _, err := io.Copy(output, i.reader); err != nil {
			return err
		}
	}
	return nil
}

// hasPayloadBytes reports whether more than the trailer is unread.
func (i *inflater) hasPayloadBytes() bool {
	unread, _ := i.input.Peek(len(trailer) + 1)
	return len(unread) > len(trailer)
}
