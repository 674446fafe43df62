package gateway

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minStreamWindowBytes is what a stream may have in flight, whatever the other streams of its link hold.
const minStreamWindowBytes = 4 << 10

// linkBudget counts the bytes of a link's unanswered events, which occupy the memory of its host.
//
// At protocol.LinkWindowBytes, only those wait that hold the bytes. Suppose that a shard has lost its quorum, and that 16 of its rooms have
// each sent 1 MiB. A room of any other shard still sends frames of any size. If slow rooms fill the window instead, small edits pass in every shard.
type linkBudget struct {
	sentBytes  int
	shardBytes map[protocol.ShardID]int
}

func (b *linkBudget) addBytes(shard protocol.ShardID, size int) {
	if b.shardBytes == nil {
		b.shardBytes = map[protocol.ShardID]int{}
	}
	b.sentBytes += size
	b.shardBytes[shard] += size
}

func (b *linkBudget) hasCredit() bool { return b.sentBytes < protocol.LinkWindowBytes }

// getStreamWindowBytes gives a stream a share of the link's memory limit, so that slow rooms leave some for others.
// Whatever other shards hold, the streams of shard can together have one window in flight.
func (b *linkBudget) getStreamWindowBytes(shard protocol.ShardID) int {
	const shareDivisor = 8
	return max(minStreamWindowBytes, protocol.StreamWindowBytes-min(b.sentBytes/shareDivisor, b.shardBytes[shard]))
}

// isBlockedByLink reports whether the stream has an unsent event that must wait for its link's budget.
func (st *stream) isBlockedByLink() bool {
	if st.host.hasCredit() || st.sentCount == len(st.events) {
		return false
	}
	return st.host.shardBytes[st.shard] >= protocol.StreamWindowBytes && st.sentBytes+st.events[st.sentCount].Size() > minStreamWindowBytes
}

// blockedRank says which queue of [blockedStreams] lists a stream. A higher rank sends first.
type blockedRank uint8

const (
	blockedUnlisted blockedRank = iota
	blockedOrdinary
	// blockedInHandoff is for a stream with an unsent event that has the handoff deadline.
	blockedInHandoff
)

// blockedStreams lists the streams that wait for a [linkBudget], by rank and then by arrival.
// An entry remains if its stream leaves the link or rises in rank. That costs only an attempt to send.
type blockedStreams struct {
	ordinary, inHandoff deque.Deque[*stream]
}

func (b *blockedStreams) addStream(st *stream) {
	rank, queue := blockedOrdinary, &b.ordinary
	if st.hasUnsentEventInHandoff() {
		rank, queue = blockedInHandoff, &b.inHandoff
	}
	if st.blockedRank < rank {
		st.blockedRank = rank
		queue.PushBack(st)
	}
}

func (b *blockedStreams) isEmpty() bool { return b.inHandoff.Len()+b.ordinary.Len() == 0 }

func (b *blockedStreams) popStream() *stream {
	if b.inHandoff.Len() > 0 {
		return b.inHandoff.PopFront()
	}
	return b.ordinary.PopFront()
}
