package storeclient

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Request is a submitted command.
type Request struct {
	client *Client
	shard  *shard // nil while the request is unrouted
	// message.ID identifies the latest transmission, or is zero if no reply is expected.
	message protocol.StoreRequest
	done    func(protocol.Result)
	// order increases with each submission.
	order          uint64
	submitTime     env.Instant
	previous, next *Request
	// resendTime is zero unless the latest transmission counts against the shard's retry window.
	resendTime env.Instant
	// failsIfExhausted is set by FailIfExhausted.
	failsIfExhausted bool
}

// Cancel stops resending the command and suppresses its callback. The command may
// still apply. Cancel has no effect on a nil, completed or canceled request.
func (r *Request) Cancel() {
	if r == nil || r.client == nil {
		return
	}
	r.abandonAttempt()
	if r.shard != nil {
		r.shard.requests.remove(r)
	} else {
		r.client.unrouted = slices.DeleteFunc(r.client.unrouted, func(other *Request) bool { return other == r })
	}
	if !r.isCommit() {
		r.client.nonCommitCount--
	}
	*r = Request{}
}

// abandonAttempt makes the client ignore the reply to the latest transmission.
func (r *Request) abandonAttempt() {
	if r.message.ID != 0 {
		delete(r.client.attempts, r.message.ID)
		r.message.ID = 0
	}
	if r.resendTime != 0 {
		r.resendTime = 0
		r.shard.retryCount--
	}
}

func (r *Request) getRoom() protocol.RoomID { return r.message.Command.Room }

func (r *Request) isCommit() bool { return r.message.Command.Operation == protocol.OpCommit }

func (r *Request) isRead() bool { return r.message.Command.Operation.IsRead() }

func (r *Request) getLinkClass() protocol.LinkClass {
	if command := &r.message.Command; command.Operation == protocol.OpLoad && command.Range.MaxBytes > MaxDataLinkLoadBytes {
		return protocol.ClassBulk
	}
	return protocol.ClassData
}

// requestList is an intrusive list, which saves an allocation per commit.
type requestList struct {
	first, last *Request
}

func (l *requestList) pushBack(request *Request) {
	request.previous = l.last
	if l.last == nil {
		l.first = request
	} else {
		l.last.next = request
	}
	l.last = request
}

func (l *requestList) remove(request *Request) {
	if request.previous == nil {
		l.first = request.next
	} else {
		request.previous.next = request.next
	}
	if request.next == nil {
		l.last = request.previous
	} else {
		request.next.previous = request.previous
	}
}

// findFirstWrite returns the oldest request that changes room, or nil.
func (l *requestList) findFirstWrite(room protocol.RoomID) *Request {
	request := l.first
	for request != nil && (request.isRead() || request.getRoom() != room) {
		request = request.next
	}
	return request
}
