package tlsconn

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, 8*maxRecordSize)) }}

// A tls.Conn keeps its two input buffers at their largest size, which is several
// times all else that an idle socket costs, and has no method to release them. They
// are therefore reached by name. If a version of Go changes them, the lookup yields
// nil, which costs only memory, and a test fails.
var recordBufferField, handshakeBufferField = findBufferField("rawInput"), findBufferField("hand")

func findBufferField(name string) *reflect.StructField {
	if field, ok := reflect.TypeFor[tls.Conn]().FieldByName(name); ok && len(field.Index) == 1 && field.Type == reflect.TypeFor[bytes.Buffer]() {
		return &field
	}
	return nil
}

func (c *Conn) getSessionBuffer(field *reflect.StructField) *bytes.Buffer {
	if field == nil {
		return new(bytes.Buffer)
	}
	return (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(c.session), field.Offset))
}

// lendRecordBuffer makes the session read records into a pooled buffer, until reclaimRecordBuffer.
func (c *Conn) lendRecordBuffer() *[]byte {
	buffer := buffers.Get().(*[]byte)
	*c.getSessionBuffer(recordBufferField) = *bytes.NewBuffer(append((*buffer)[:0], c.getSessionBuffer(recordBufferField).Bytes()...))
	return buffer
}

// reclaimRecordBuffer leaves the connection with a copy of its undecrypted input and
// no other buffer. The session has no unread plaintext, which would alias buffer,
// because each read has space for a whole record.
func (c *Conn) reclaimRecordBuffer(buffer *[]byte) {
	records := c.getSessionBuffer(recordBufferField)
	c.transport.input, *records = slices.Concat(records.Bytes(), c.transport.input), bytes.Buffer{}
	buffers.Put(buffer)
	if messages := c.getSessionBuffer(handshakeBufferField); messages.Len() == 0 {
		*messages = bytes.Buffer{}
	}
}
