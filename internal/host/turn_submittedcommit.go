package host

import (
	"sync"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// A commit's memory is reused up to these sizes. Each awake room can keep one list of writes.
const (
	maxReusedWriteCount   = 8
	maxReusedSegmentBytes = 16 << 10
)

// submittedCommit has all that a commit needs between its submission and its result, so that it allocates none of that.
//
// The invariant is that only the store client refers to it, so it is free once its result has been handled. For example,
// a room is dropped while its commit is in flight. The client still resends that commit from this memory until it has a result.
type submittedCommit struct {
	pipeline.Commit
	room       *room
	activity   *activity
	submitTime env.Instant
	request    storeclient.Request
	// The request's batch refers to these three fields. The lists are empty while the commit is free.
	writes  []protocol.Write
	states  []protocol.StreamState
	encoder outbox.Encoder

	resultCallback func(protocol.Result)
}

var freeCommits sync.Pool // of *submittedCommit

func takeSubmittedCommit(r *room) *submittedCommit {
	c, _ := freeCommits.Get().(*submittedCommit)
	if c == nil {
		c = new(submittedCommit)
		c.resultCallback = c.handleResult
	}
	c.room, c.activity = r, r.activity
	return c
}

func (c *submittedCommit) handleResult(result protocol.Result) {
	if c.room.phase != phaseDropped {
		c.room.handleCommitResult(c, result.Status)
	}
	if cap(c.writes) > maxReusedWriteCount {
		c.writes = nil
	}
	c.Commit, c.room, c.activity = pipeline.Commit{}, nil, nil
	c.writes, c.states = slicesx.Truncate(c.writes), slicesx.Truncate(c.states)
	c.encoder.ReleaseBufferAbove(maxReusedSegmentBytes)
	freeCommits.Put(c)
}
