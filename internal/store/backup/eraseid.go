package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// releaseTimeout is how long an erasure waits for the owner of an empty room to release it. A client may be using it.
	releaseTimeout = 3 * time.Second
	// followerDelay lets a reader that follows the changes read a pruning, before the cursors that precede it expire.
	followerDelay = 2 * changePollInterval
)

var errListedAsChanged = errors.New("its change index still lists the room")

// pruneRoom prunes room at once, if it stores nothing and is unused.
func (c *Client) pruneRoom(ctx context.Context, room protocol.RoomID) (isPruned bool, _ error) {
	for deadline := time.Now().Add(releaseTimeout); ; {
		var plan protocol.PrunePlan
		if err := c.retryStep(ctx, func(context.Context) (err error) { // A checkpoint may outlast Config.Timeout.
			plan, err = c.planPruning(ctx, room)
			return err
		}); err != nil {
			return false, err
		}
		if plan.Prune != nil {
			if result, err := c.submitCommand(ctx, *plan.Prune); err != nil || result.Status == protocol.StatusOK {
				return err == nil, err
			}
		}
		if plan == (protocol.PrunePlan{}) || time.Now().After(deadline) {
			return false, nil
		}
		if err := waitFor(ctx, statusInterval); err != nil {
			return false, err
		}
	}
}

func (c *Client) planPruning(ctx context.Context, room protocol.RoomID) (none protocol.PrunePlan, _ error) {
	request, err := c.newEraseRequest(ctx, room, protocol.ErasePlanPruning)
	if err != nil {
		return none, err
	}
	request.OutputSeq = 0 // Pruning deletes the outbox.
	if err := c.notifyOwner(ctx, request); err != nil {
		return none, err
	}
	status := c.status.Load()
	index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ID == status.Shards[request.Shard].Leader })
	if index < 0 {
		return none, errors.New("its shard has no leader")
	}
	reply, _, err := c.sendEraseRequest(ctx, status.Nodes[index], request)
	if err != nil {
		return none, err
	}
	return reply.PrunePlan, nil
}

// expireChanges drops the entries of the change index of shard up to logIndex.
func (c *Client) expireChanges(ctx context.Context, shard protocol.ShardID, logIndex uint64) error {
	room := c.listRoutingRooms()[shard-1]
	_, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpExpireChanges, Room: room, CommitSeq: logIndex})
	return err
}
