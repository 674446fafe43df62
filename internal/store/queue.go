package store

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// maxRetainedQueueBytes is the largest backlog after which a queue keeps its memory.
const maxRetainedQueueBytes = 256 << 10

// requestQueue holds requests in arrival order, with their commands already encoded for a log entry.
type requestQueue struct {
	requests []queuedRequest
	commands []byte
	// byteCount is the sum of the requests' sizes. pushedBytes includes those popped since the queue was empty.
	byteCount, pushedBytes int
}

type queuedRequest struct {
	request
	pipeline *roomPipeline
	// size counts against the limits of queues, and encodedSize is the length of the command.
	size, encodedSize int
	// isLarge says that the request needs an admission by [largeCommits].
	isLarge   bool
	admission *largeAdmission
	// ownCommand is nil, or the encoded command of a request that was large or held. encodedSize is then zero.
	ownCommand []byte
}

func (q *requestQueue) pushRequest(r queuedRequest, codec *wire.Codec, command *protocol.Command) {
	start := len(q.commands)
	q.commands = roomstate.AppendCommand(q.commands, codec, command)
	r.encodedSize = len(q.commands) - start
	q.appendRequest(r)
}

// appendRequest takes a request whose command is in commands, or in its ownCommand.
func (q *requestQueue) appendRequest(r queuedRequest) {
	q.requests = append(q.requests, r)
	q.byteCount += r.size
	q.pushedBytes += r.size
}

// popRequests removes requests until their sizes reach maxBytes. The results are valid until the next push.
func (q *requestQueue) popRequests(maxBytes int) (requests []queuedRequest, commands []byte) {
	var count, size, encodedSize int
	for ; count < len(q.requests) && size < maxBytes; count++ {
		size += q.requests[count].size
		encodedSize += q.requests[count].encodedSize
	}
	requests, commands = q.requests[:count], q.commands[:encodedSize]
	switch {
	case count < len(q.requests):
		q.requests, q.commands, q.byteCount = q.requests[count:], q.commands[encodedSize:], q.byteCount-size
	case q.pushedBytes <= maxRetainedQueueBytes:
		*q = requestQueue{requests: requests[:0], commands: commands[:0]}
	default:
		*q = requestQueue{}
	}
	return requests, commands
}
