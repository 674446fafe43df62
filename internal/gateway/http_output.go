package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// responseStallTimeout is the time without progress after which a response is the first to be reset at an output limit.
	responseStallTimeout = 5 * time.Second
	// While responses hold less than 1/responseShareDivisor of a worker's output limit, sockets must free the excess.
	responseShareDivisor = 4
)

// pendingResponses are the HTTP responses of a worker that have begun and not drained.
//
// No request is refused for the output of others. At a limit, the responses that hold the
// memory are reset: first the stalled ones, and then those of the room that holds the most.
type pendingResponses struct {
	conns       slicesx.OrderedSet[*httpConn]
	bytesByRoom map[protocol.RoomID]int
	totalBytes  int
}

// responseOutput is the state of one of the [pendingResponses].
type responseOutput struct {
	transferProgress
	// outputBytes were buffered after the last write. They count against the
	// limits until all have drained, because the connection frees its buffer only then.
	outputBytes int
	unsentBytes int // at the last sweep
}

// recordWrite must follow each write of a response.
func (c *httpConn) recordWrite() {
	c.setOutputBytes(c.conn.Buffered())
	c.transferProgress = newTransferProgress(c.worker.loop.Now())
	if c.outputBytes > 0 || c.blob != nil {
		c.worker.responses.conns.Add(c)
	}
}

func (c *httpConn) setOutputBytes(size int) {
	responses, change := &c.worker.responses, size-c.outputBytes
	c.outputBytes = size
	c.unsentBytes = size
	if change == 0 {
		return
	}
	c.worker.output.AddBytes(change)
	responses.totalBytes += change
	responses.bytesByRoom[c.room] += change
	if responses.bytesByRoom[c.room] == 0 {
		delete(responses.bytesByRoom, c.room)
	}
}

// releaseTransfer follows the end of a request body or a response.
func (c *httpConn) releaseTransfer() {
	c.setOutputBytes(0)
	c.worker.responses.conns.Remove(c)
	c.worker.uploadingRequests.Remove(c)
}

func (c *httpConn) isResponseStalled(now env.Instant) bool {
	return now.Sub(c.progressTime) >= responseStallTimeout
}

// checkResponses follows each sweep.
func (w *worker) checkResponses(now env.Instant) {
	for _, c := range w.responses.conns.CopyItems() {
		if unsentBytes := c.conn.Buffered(); unsentBytes == 0 || unsentBytes < c.unsentBytes {
			c.unsentBytes = unsentBytes
			c.progressTime = now
		}
		isRoomFull := w.responses.bytesByRoom[c.room] > w.config.RoomOutputLimit
		if now.Sub(c.progressTime) >= w.config.PeerTimeout || isRoomFull && c.isResponseStalled(now) {
			c.resetConnection(closeSlowReader.cause)
		} else if isDue, hasProgress := c.beginRenewal(now); isDue && c.blob != nil && c.state == httpWriting {
			w.renewBlob(c.blob, hasProgress)
		}
	}
}

// hasExcessResponses reports whether a response must be reset. A single one may have any size.
func (w *worker) hasExcessResponses() bool {
	return w.output.GetFreeBytes() < 0 && w.responses.totalBytes > w.output.Limit/responseShareDivisor && len(w.responses.conns.Items) > 1
}

// resetExcessResponses enforces the worker's output limit.
func (w *worker) resetExcessResponses() {
	for w.hasExcessResponses() {
		now, bytesByRoom := w.loop.Now(), w.responses.bytesByRoom
		candidates := slicesx.Filter(w.responses.conns.Items, func(c *httpConn) bool { return c.isResponseStalled(now) })
		if len(candidates) == 0 {
			candidates = w.responses.conns.Items
		}
		// Within a room, the response with the most unsent bytes is reset, so that those near their end finish.
		slices.MaxFunc(candidates, func(a, b *httpConn) int {
			return cmp.Or(cmp.Compare(bytesByRoom[a.room], bytesByRoom[b.room]), cmp.Compare(a.unsentBytes, b.unsentBytes))
		}).resetConnection(closeSlowReader.cause)
	}
}
