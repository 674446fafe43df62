package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// RoomList is a page of room IDs, in ascending order.
type RoomList struct {
	Rooms []protocol.RoomID `json:"rooms"`
	// Next is the value of after that yields the next page. It is empty on the last page.
	Next protocol.RoomID `json:"next,omitempty"`
}

// ListRooms returns the first limit rooms whose ID starts with prefix and is greater than
// after. Each shard is asked only for IDs that are lower than the last one found so far.
func (c *Client) ListRooms(ctx context.Context, prefix, after protocol.RoomID, limit int) (RoomList, error) {
	rooms := []protocol.RoomID{}
	request := protocol.ExportRequest{
		Start: max(prefix, after+"\x00"), End: getPrefixEnd(prefix), Content: protocol.ExportIDs, MaxRooms: uint32(limit + 1),
	}
	err := c.readShards(ctx, c.status.Load().Shards[1:], &request, func(reply *protocol.ExportReply) {
		for _, summary := range reply.Summaries {
			rooms = append(rooms, summary.Room)
		}
		slices.Sort(rooms)
		if len(rooms) > limit {
			rooms, request.End = rooms[:limit+1], rooms[limit]
		}
	})
	if len(rooms) > limit {
		return RoomList{Rooms: rooms[:limit], Next: rooms[limit-1]}, err
	}
	return RoomList{Rooms: rooms}, err
}

// ListLargestRooms returns the limit largest rooms whose ID starts with prefix. The stores read all those rooms, each one shard at a time.
func (c *Client) ListLargestRooms(ctx context.Context, prefix protocol.RoomID, limit int) (largest []protocol.RoomSummary, err error) {
	shardsByLeader := map[protocol.NodeID][]admin.ShardStatus{}
	for _, shard := range c.status.Load().Shards[1:] {
		shardsByLeader[shard.Leader] = append(shardsByLeader[shard.Leader], shard)
	}
	var mutex sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	for _, shards := range shardsByLeader {
		request := protocol.ExportRequest{Start: prefix, End: getPrefixEnd(prefix), Content: protocol.ExportSizes, MaxRooms: uint32(limit)}
		readers.Go(func() error {
			return c.readShards(ctx, shards, &request, func(reply *protocol.ExportReply) {
				mutex.Lock()
				defer mutex.Unlock()
				largest = protocol.KeepLargest(append(largest, reply.Summaries...), limit)
			})
		})
	}
	err = readers.Wait()
	return largest, err
}

// readShards sends request to each of shards in turn. visit may narrow its range for the later shards.
func (c *Client) readShards(ctx context.Context, shards []admin.ShardStatus, request *protocol.ExportRequest, visit func(*protocol.ExportReply)) error {
	for _, shard := range shards {
		request.Shard = shard.Shard
		if err := c.readShard(ctx, *request, func(reply *protocol.ExportReply) error {
			visit(reply)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// getPrefixEnd returns an upper bound of the IDs that start with prefix. An ID is UTF-8, which has no byte 0xff.
func getPrefixEnd(prefix protocol.RoomID) protocol.RoomID { return prefix + "\xff" }

// ReadRoom passes the parts of one snapshot of room to visit. If the store fails, it starts again at Index 0.
func (c *Client) ReadRoom(ctx context.Context, room protocol.RoomID, visit func(*protocol.RoomPart) error) error {
	// A room that is pruned between two snapshots has no last part.
	isComplete := false
	err := c.readShard(ctx, c.newRoomRequest(room), func(reply *protocol.ExportReply) error {
		for _, part := range reply.Parts {
			isComplete = len(part.Page.Entries) > 0 && !part.Page.More
			if err := visit(&part); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && !isComplete {
		return newMissingRoomError(room)
	}
	return err
}

// ReadPrefix passes the entries of room with keyPrefix to visit, in pages that can be from different commits.
// It fails unless the room has one owner throughout.
func (c *Client) ReadPrefix(ctx context.Context, room protocol.RoomID, keyPrefix string, visit func([]protocol.Entry) error) error {
	keys := protocol.KeyRange{Start: []byte(keyPrefix), End: []byte(getPrefixEnd(protocol.RoomID(keyPrefix)))}
	return c.loadEntries(ctx, room, keys, visit)
}

// ErrMissingRoom is wrapped by the error for a room that stores nothing.
var ErrMissingRoom = errors.New("does not exist")

func newMissingRoomError(room protocol.RoomID) error {
	return fmt.Errorf("room %q %w", room, ErrMissingRoom)
}
