package storeclient

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// ReportFullStorage enables [Client.IsStorageFull], and makes StatusDiskFull a final result
// of every write while that is true. An earlier copy of the command may have applied.
func (c *Client) ReportFullStorage() { c.storageFullTimes = map[protocol.ShardID]env.Instant{} }

// IsStorageFull returns [protocol.StoreReply.IsStorageFull] of the last reply for the shard
// of room, or false if that is older than sampleLifetime.
func (c *Client) IsStorageFull(room protocol.RoomID) bool {
	if len(c.storageFullTimes) == 0 {
		return false
	}
	replyTime, isFull := c.storageFullTimes[room.Shard(c.view.DataShardCount())]
	return isFull && c.loop.Now().Sub(replyTime) <= sampleLifetime
}

// observeSpace records a leader's reply, and reports whether it refuses request for good.
func (c *Client) observeSpace(request *Request, reply *protocol.StoreReply) (isRefused bool) {
	if !reply.IsStorageFull || c.storageFullTimes == nil {
		delete(c.storageFullTimes, request.shard.id)
		return false
	}
	c.storageFullTimes[request.shard.id] = c.loop.Now()
	return reply.Result.Status == protocol.StatusDiskFull && !request.isRead()
}

// refuseForSpace completes the requests that no leader will refuse: those that
// were proposed before the disks filled, and those of a shard that cannot elect one.
func (s *shard) refuseForSpace() {
	if s.client.storageFullTimes == nil {
		return
	}
	s.client.storageFullTimes[s.id] = s.client.loop.Now()
	var refused []*Request
	for request := s.requests.first; request != nil; request = request.next {
		if !request.isRead() {
			refused = append(refused, request)
		}
	}
	for _, request := range refused {
		if request.shard != nil { // an earlier callback may have canceled it
			s.client.completeRequest(request, &protocol.Result{Status: protocol.StatusDiskFull})
		}
	}
}
