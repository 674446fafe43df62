package gateway

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strconv"

	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// encodeResponse relies on net/http to drop invalid field names and to replace line breaks in values.
func (c *httpConn) encodeResponse(status int, header http.Header, body []byte, isLast bool) []byte {
	if status == http.StatusNoContent || status == http.StatusNotModified {
		body = nil
	}
	response := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Request: c.request, Header: header,
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)), Close: isLast,
	}
	var encoded bytes.Buffer
	_ = response.Write(&encoded) // neither the body nor the buffer can fail
	return encoded.Bytes()
}

// completeRequest sends the room's response.
func (c *httpConn) completeRequest(output *protocol.Output) {
	header := http.Header{}
	for _, field := range output.Header {
		if !isConnectionHeader(http.CanonicalHeaderKey(field.Name)) {
			header.Add(field.Name, field.Value)
		}
	}
	if c.request.Header["Origin"] != nil {
		exposeToPage(header)
		header.Add("Vary", "Origin") // a cache must not answer a page that the gateway would refuse
	}
	c.sendResponse(int(output.Status), header, output.Payload, output.Blob)
}

// sendResponse takes the body from blob, unless that is nil.
func (c *httpConn) sendResponse(status int, header http.Header, body []byte, blob *protocol.Blob) {
	c.releaseExchange()
	c.beginKeepAlive()
	if c.isKeptAlive {
		header.Set("Keep-Alive", "timeout="+strconv.Itoa(int(c.worker.config.KeepAliveTimeout.Seconds())))
	}
	c.blob = blob
	if blob != nil {
		c.writeOutput(c.encodeBlobHead(status, header))
	} else {
		c.writeOutput(c.encodeResponse(status, header, body, !c.isKeptAlive))
	}
}

func (c *httpConn) writeOutput(data []byte) {
	c.conn.Write(data)
	c.state = httpWriting
	c.recordWrite()
	if c.outputBytes == 0 {
		c.timer.Reset(0) // the next request must not reenter the stream that is delivering output
		return
	}
	c.timer.Stop() // checkResponses limits the time without progress.
	c.worker.resetExcessResponses()
}

func (c *httpConn) handleTimeout() {
	switch {
	case c.state == httpWriting:
		c.OnDrained()
	case c.state == httpReadingToken:
		c.abandonTokenSearch()
	case c.state == httpReadingBody:
		c.awaitBody()
	case c.state == httpReadingHead && len(c.input) > 0:
		c.rejectSlowRequest()
	default:
		c.closeConnection()
	}
}

func (c *httpConn) rejectSlowRequest() {
	c.rejectInvalidRequest(httpwire.NewError(http.StatusRequestTimeout, "timeout while reading the request"))
}

// rejectInvalidRequest answers an invalid request and closes the connection. A client of the subprotocol
// retries every failed upgrade, so it gets a permanent refusal instead.
func (c *httpConn) rejectInvalidRequest(err *httpwire.Error) {
	if c.decoder != nil || c.forwarded != nil && c.forwarded.Session != "" {
		c.refuseRequest(closure{protocol.ClosePolicyViolation, causeInvalidRequest, err.Message})
		return
	}
	c.worker.gateway.metrics.refusals.WithLabelValues(causeInvalidRequest).Inc()
	c.closeWithError(err.Status, err.Message)
}

// refuseRequest answers a valid request that has not reached its room. A browser cannot see
// the status of a failed upgrade, so a permanent refusal upgrades and then closes.
func (c *httpConn) refuseRequest(failure closure) {
	if c.state == httpClosed {
		return
	}
	c.worker.gateway.metrics.refusals.WithLabelValues(failure.cause).Inc()
	switch {
	case failure.code != protocol.ClosePolicyViolation && c.decoder != nil:
		c.closeWithFrame(failure.code, failure.reason)
	case failure.code != protocol.ClosePolicyViolation:
		c.closeWithError(http.StatusServiceUnavailable, failure.reason)
	case c.isUpgrade:
		c.closeWithFrame(cmp.Or(c.settings.RefusalCode, failure.code), failure.reason)
	case failure == closeUnknownType:
		c.closeWithError(http.StatusNotFound, failure.reason)
	default:
		c.closeWithError(http.StatusForbidden, failure.reason)
	}
}

func (c *httpConn) closeWithFrame(code protocol.CloseCode, reason string) {
	c.closeAfterWriting(websocket.AppendFrame(c.encodeUpgrade(), websocket.OpClose, websocket.EncodeClose(code, reason)))
}

// failRequest answers a request that its room may or may not have run.
func (c *httpConn) failRequest(failure closure) {
	switch failure {
	case closeUnknownType:
		c.refuseRequest(failure)
	case closeStorageFull:
		c.closeWithError(http.StatusInsufficientStorage, failure.reason)
	default:
		c.closeWithError(http.StatusGatewayTimeout, failure.reason)
	}
}

func (c *httpConn) closeWithError(status int, message string) {
	header := http.Header{"Content-Type": {"text/plain; charset=utf-8"}, "X-Content-Type-Options": {"nosniff"}}
	exposeToPage(header)
	switch status {
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", strconv.Itoa(c.drawRetrySeconds()))
		if c.worker.refusesAllJoins() {
			header.Set(protocol.UnreadyHeader, "1")
		}
	case http.StatusUpgradeRequired:
		header.Set("Sec-WebSocket-Version", websocket.Version)
	}
	c.closeAfterWriting(c.encodeResponse(status, header, []byte(message+"\n"), true))
}
