package storeclient

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// CheckWritable finds out whether the shard of room has the disk space for a write, and then
// calls done once. Like any command, it waits while the shard is unavailable for another reason.
//
// It inspects room, which is not logged, and the checks of one shard that overlap share that command.
func (c *Client) CheckWritable(room protocol.RoomID, done func(isWritable bool)) {
	id := room.Shard(max(c.view.DataShardCount(), 1))
	c.writeChecks[id] = append(c.writeChecks[id], done)
	if len(c.writeChecks[id]) > 1 {
		return
	}
	c.Submit(protocol.Command{Operation: protocol.OpInspect, Room: room}, func(result protocol.Result) {
		s, callbacks := c.shards[id], c.writeChecks[id]
		delete(c.writeChecks, id)
		isWritable := result.Status != protocol.StatusDiskFull && !s.isExhausted
		if isWritable {
			s.lastWriteCheckTime = c.loop.Now()
		}
		for _, callback := range callbacks {
			callback(isWritable)
		}
	}).FailIfExhausted()
}

// WasRecentlyWritable reports whether the shard of room has acknowledged a write, or passed CheckWritable, within maxAge.
func (c *Client) WasRecentlyWritable(room protocol.RoomID, maxAge time.Duration) bool {
	s := c.shards[room.Shard(max(c.view.DataShardCount(), 1))]
	return s != nil && !s.isExhausted && c.loop.Now() <= max(s.lastWriteTime, s.lastWriteCheckTime).Add(maxAge)
}
