package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// postRequest returns well within streamLinger.
func (c *cluster) postRequest() *rawClient {
	r := new(rawClient)
	r.Conn = c.clientProcess.Dial(gatewayAddress, r)
	r.Write([]byte("POST /rooms/board/a HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\n\r\n"))
	c.conns = append(c.conns, r.Conn)
	c.RunFor(settleTime)
	return r
}

// restoreRoom detaches the last stream, and ends it at its first attach after a request has arrived.
// sendRequest sends that request. The host answers other streams as usual.
func (c *cluster) restoreRoom(sendRequest func()) {
	former := c.host.getLastAttachment()
	c.host.isHolding = true
	c.host.onAttach = func(a *attachment) {
		if a.Stream != former.Stream {
			c.host.isHolding = false
			c.host.acceptAttach(a)
		}
	}
	former.sendDetach(protocol.DetachRetry)
	c.RunFor(settleTime)
	sendRequest()
	c.host.byStream[former.Stream].sendDetach(protocol.DetachEnded)
	c.host.isHolding = false
	c.host.onAttach = c.host.acceptAttach
	c.RunFor(settleTime)
}

// journal/bugs/request-after-restore-gets-504.md
func TestRequestAfterARestoreIsServed(t *testing.T) {
	for name, hasSocket := range map[string]bool{"idle stream": false, "stream with a socket": true} {
		t.Run(name, func(t *testing.T) {
			if hasSocket && knownissue.ExpectFailure(t, closeStreamEnded.reason) {
				return
			}
			c := startCluster(t, Config{})
			if hasSocket {
				c.openSocket(testRoom)
			}
			require.Contains(t, c.postRequest().received, "200 OK")
			var request *rawClient
			c.restoreRoom(func() { request = c.postRequest() })
			require.Contains(t, request.received, "200 OK")
			require.Len(t, c.host.getLastAttachment().events, 1)
		})
	}
}

func TestRequestThatPrecedesARestoreIsNotRepeated(t *testing.T) {
	c := startCluster(t, Config{})
	c.postRequest()
	formerID := c.host.getLastAttachment().Stream
	c.host.isHolding = true
	request := c.postRequest()
	c.restoreRoom(func() { c.postRequest() })
	require.Contains(t, request.received, "HTTP/1.1 504")
	require.Equal(t, formerID, c.host.getLastAttachment().Stream)
}
