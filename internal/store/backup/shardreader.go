package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// leaderCheckInterval is how often a reader that awaits a reply checks that its source still leads
// the shard. A former leader that answers within it continues its snapshot.
const leaderCheckInterval = time.Second

// shardReader reads an export from whichever store leads its shard.
type shardReader struct {
	client *Client
	// source has the current snapshot, or is nil.
	source *requestLink
	// sourceStore is the peer of source.
	sourceStore protocol.NodeID
}

func (c *Client) newRoomRequest(room protocol.RoomID) protocol.ExportRequest {
	return protocol.ExportRequest{Shard: c.getShard(room), Start: room, End: room + "\x00"}
}

// readShard keeps request.Start at the first room that visit has not seen completely. If
// the source fails, another snapshot therefore continues with the whole of that room.
func (c *Client) readShard(ctx context.Context, request protocol.ExportRequest, visit func(*protocol.ExportReply) error) error {
	reader := shardReader{client: c}
	defer reader.closeSource()
	for reply := new(protocol.ExportReply); !reply.IsLast; {
		if err := c.retryStep(ctx, func(ctx context.Context) (err error) {
			reply, err = reader.fetchReply(ctx, &request)
			return err
		}); err != nil {
			return fmt.Errorf("read shard %d: %w", request.Shard, err)
		}
		if err := visit(reply); err != nil {
			return err
		}
		for _, part := range reply.Parts {
			request.Start = part.Room
			if !part.Page.More {
				request.Start += "\x00"
			}
		}
		if count := len(reply.Summaries); count > 0 {
			request.Start = reply.Summaries[count-1].Room + "\x00"
		}
	}
	return nil
}

func (r *shardReader) fetchReply(ctx context.Context, request *protocol.ExportRequest) (*protocol.ExportReply, error) {
	c := r.client
	if r.source == nil {
		status := c.status.Load()
		index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ID == status.Shards[request.Shard].Leader })
		if index < 0 {
			return nil, errors.New("it has no leader")
		}
		r.sourceStore = status.Nodes[index].ID
		c.runOnLoop(func() { r.source = c.dialLink(status.Nodes[index], protocol.ClassBulk) })
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.cancelOnLeaderChange(ctx, request.Shard, r.sourceStore, cancel)
	reply, err := sendRequest[*protocol.ExportReply](ctx, c, r.source, request)
	switch {
	case err != nil:
	case reply.Error != "":
		err = errors.New(reply.Error)
	case slices.Contains(reply.RestoringRooms, request.Start): // the file may already have parts of it
		err = fmt.Errorf("the restore of room %q has not finished", request.Start)
	default:
		return reply, nil
	}
	r.closeSource()
	return nil, err
}

// cancelOnLeaderChange ends the wait for a paused store, whose link stays open until its keepalive timeout.
func (c *Client) cancelOnLeaderChange(ctx context.Context, shard protocol.ShardID, store protocol.NodeID, cancel context.CancelCauseFunc) {
	for waitFor(ctx, leaderCheckInterval) == nil {
		if leader := c.status.Load().Shards[shard].Leader; leader != store && leader != "" {
			cancel(fmt.Errorf("store %s does not answer, and store %s now leads the shard", store, leader))
		}
	}
}

func (r *shardReader) closeSource() {
	if r.source != nil {
		r.client.runOnLoop(r.source.link.Close)
		r.source = nil
	}
}
