package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// erasureReceipt is equal for two erasures of a store only if it received no copy of the shard between them.
type erasureReceipt struct {
	incarnation protocol.Incarnation
	copyCount   uint64
}

// EraseRoom removes what room has deleted or overwritten so far from the files of the stores, and returns
// their IDs. It asks all of them, because any may once have had a replica.
//
// A store that has erased the data can get it again, in a copy of the shard from a store that has not. The stores are
// therefore asked until two rounds have equal receipts. Between those, none had the data and none was receiving a copy.
func (c *Client) EraseRoom(ctx context.Context, room protocol.RoomID) (stores []protocol.NodeID, err error) {
	result, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: room})
	if err != nil {
		return nil, err
	}
	header := result.Header
	request := &protocol.EraseRequest{Shard: c.getShard(room), Room: room, Epoch: header.Epoch, CommitSeq: header.CommitSeq, OutputSeq: header.OutputSeq}
	var previous map[protocol.NodeID]erasureReceipt
	for {
		receipts, err := c.runErasureRound(ctx, request)
		if err != nil {
			return nil, err
		}
		if maps.Equal(receipts, previous) {
			return slices.Sorted(maps.Keys(receipts)), nil
		}
		previous = receipts
	}
}

func (c *Client) runErasureRound(ctx context.Context, request *protocol.EraseRequest) (map[protocol.NodeID]erasureReceipt, error) {
	nodes := slicesx.Filter(c.status.Load().Nodes, func(node admin.NodeStatus) bool { return node.Role == protocol.RoleStore })
	failures := make([]error, len(nodes))
	receipts := make([]erasureReceipt, len(nodes))
	var requests sync.WaitGroup
	for index, node := range nodes {
		requests.Go(func() {
			if err := c.retryStep(ctx, func(step context.Context) (err error) {
				if err := c.requestOutboxTrim(step, request); err != nil {
					return err
				}
				// A compaction may outlast Config.Timeout. The link's keepalives detect a store that has stopped.
				receipts[index], err = c.requestErasure(ctx, node, request)
				return err
			}); err != nil {
				failures[index] = fmt.Errorf("store %s may still have the data: %w", node.ID, err)
			}
		})
	}
	requests.Wait()
	receiptsByStore := map[protocol.NodeID]erasureReceipt{}
	for index, node := range nodes {
		receiptsByStore[node.ID] = receipts[index]
	}
	return receiptsByStore, errors.Join(failures...)
}

func (c *Client) requestErasure(ctx context.Context, store admin.NodeStatus, request *protocol.EraseRequest) (receipt erasureReceipt, _ error) {
	var l *requestLink
	c.runOnLoop(func() { l = c.dialLink(store, protocol.ClassBulk) })
	defer c.runOnLoop(l.link.Close)
	reply, err := sendRequest[*protocol.EraseReply](ctx, c, l, request)
	if err != nil {
		return receipt, err
	}
	if reply.Error != "" {
		return receipt, errors.New(reply.Error)
	}
	c.runOnLoop(func() { receipt = erasureReceipt{incarnation: l.link.Peer().Incarnation, copyCount: reply.CopyCount} })
	return receipt, nil
}

// requestOutboxTrim sends request to the room's current owner, if it has one.
func (c *Client) requestOutboxTrim(ctx context.Context, request *protocol.EraseRequest) error {
	result, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: request.Room})
	if err != nil {
		return err
	}
	for _, node := range c.status.Load().Nodes {
		if isListedHost(node) && node.Incarnation == result.Header.Owner.String() {
			if _, err := sendRequest[*protocol.EraseReply](ctx, c, c.getHostLink(node), request); err != nil {
				return fmt.Errorf("notify host %s: %w", node.ID, err)
			}
		}
	}
	return nil
}
