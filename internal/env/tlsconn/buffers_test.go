package tlsconn

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReclaimKeepsOnlyUndecryptedInput(t *testing.T) {
	require.NotNil(t, recordBufferField, "this version of crypto/tls has no rawInput")
	require.NotNil(t, handshakeBufferField, "this version of crypto/tls has no hand")
	c := &Conn{session: tls.Server(nil, nil), transport: transport{input: []byte("second")}}
	buffer := c.lendRecordBuffer()
	c.getSessionBuffer(recordBufferField).WriteString("first ")
	c.getSessionBuffer(handshakeBufferField).Grow(maxRecordSize)
	c.reclaimRecordBuffer(buffer)
	assert.Equal(t, "first second", string(c.transport.input))
	assert.Zero(t, c.getSessionBuffer(recordBufferField).Cap()+c.getSessionBuffer(handshakeBufferField).Cap())
}
