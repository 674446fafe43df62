package storeclient

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// spaceReport is a reply that reported full storage.
type spaceReport struct {
	time              env.Instant
	acceptsMigrations bool
}

// ReportFullStorage enables [Client.IsStorageFull], and makes StatusDiskFull a final result
// of every write while that is true. An earlier copy of the command may have applied.
func (c *Client) ReportFullStorage() { c.spaceReports = map[protocol.ShardID]spaceReport{} }

// IsStorageFull returns [protocol.StoreReply.IsStorageFull] of the last reply for the shard
// of room, or false if that is older than sampleLifetime.
func (c *Client) IsStorageFull(room protocol.RoomID) bool {
	if len(c.spaceReports) == 0 {
		return false
	}
	report, isFull := c.spaceReports[room.Shard(c.view.DataShardCount())]
	return isFull && c.loop.Now().Sub(report.time) <= sampleLifetime
}

// AcceptsMigrations returns [protocol.StoreReply.AcceptsMigrations] of the reply for which [Client.IsStorageFull] is true.
func (c *Client) AcceptsMigrations(room protocol.RoomID) bool {
	return c.IsStorageFull(room) && c.spaceReports[room.Shard(c.view.DataShardCount())].acceptsMigrations
}

// FailIfExhausted completes even a read with StatusDiskFull if it is overdue and its shard's disks are
// exhausted. Such a shard may be unable to elect a leader. It is for a read that only prepares a write.
func (r *Request) FailIfExhausted() { r.failsIfExhausted = true }

// observeSpace records a leader's reply, and reports whether it refuses request for good.
func (c *Client) observeSpace(request *Request, reply *protocol.StoreReply) (isRefused bool) {
	request.shard.isExhausted = reply.IsExhausted
	if !reply.IsStorageFull || c.spaceReports == nil {
		delete(c.spaceReports, request.shard.id)
		return false
	}
	c.spaceReports[request.shard.id] = spaceReport{time: c.loop.Now(), acceptsMigrations: reply.AcceptsMigrations}
	return reply.Result.Status == protocol.StatusDiskFull && !request.isRead()
}

// refuseForSpace completes the requests that no leader will refuse: those that
// were proposed before the disks filled, and those of a shard that cannot elect one.
func (s *shard) refuseForSpace() {
	refusesWrites := s.client.spaceReports != nil
	if refusesWrites {
		s.client.spaceReports[s.id] = spaceReport{time: s.client.loop.Now()}
	}
	var refused []*Request
	for request := s.requests.first; request != nil; request = request.next {
		if refusesWrites && !request.isRead() || request.failsIfExhausted {
			refused = append(refused, request)
		}
	}
	for _, request := range refused {
		if request.shard != nil { // an earlier callback may have canceled it
			s.client.completeRequest(request, &protocol.Result{Status: protocol.StatusDiskFull})
		}
	}
}
