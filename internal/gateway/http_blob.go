package gateway

import (
	"bytes"
	"net/http"
)

// encodeBlobHead returns the head of a response whose body is c.blob.
func (c *httpConn) encodeBlobHead(status int, header http.Header) []byte {
	response := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Request: &http.Request{Method: http.MethodHead}, Header: header,
		ContentLength: int64(c.blob.Size), Close: !c.isKeptAlive,
	}
	var encoded bytes.Buffer
	_ = response.Write(&encoded) // a buffer cannot fail
	return encoded.Bytes()
}

// requestBlobChunk reports whether the response continues. Like a socket, the
// connection reads one chunk each time that it has drained.
func (c *httpConn) requestBlobChunk() (hasMore bool) {
	if c.blob == nil || c.blobOffset == c.blob.Size || c.request.Method == http.MethodHead {
		return false
	}
	c.state = httpWaiting
	c.timer.Reset(c.worker.config.PeerTimeout)
	c.worker.queueBlobRead(newBlobRead(c.blob, c.blobOffset, c.writeBlobChunk))
	return true
}

func (c *httpConn) writeBlobChunk(data []byte) {
	switch {
	case c.state == httpClosed:
	case len(data) == 0:
		c.resetConnection(closePayloadLost.cause)
	default:
		c.blobOffset += uint64(len(data))
		c.writeOutput(data)
	}
}
