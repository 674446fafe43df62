package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const memberPageSize = 1 << 20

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
// Each round lists the stores again, so the list was complete at that time.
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
	var nodes []admin.NodeStatus
	if err := c.retryStep(ctx, func(step context.Context) (err error) {
		nodes, err = c.listStores(step)
		return err
	}); err != nil {
		return nil, fmt.Errorf("read the list of stores from the system shard: %w", err)
	}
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

// listStores returns every store that is a member of the cluster throughout the call, and possibly others.
// The status alone can lack some, because a controller that is cut off still reports its last view. The committed view
// can lack some too, until the active controller has rewritten it in a new cluster or after a forced recovery.
func (c *Client) listStores(ctx context.Context) ([]admin.NodeStatus, error) {
	view, err := c.readCommittedView(ctx, protocol.MemberKeyPrefix)
	if err != nil {
		return nil, err
	}
	stores := slicesx.Filter(c.status.Load().Nodes, func(node admin.NodeStatus) bool { return node.Role == protocol.RoleStore })
	for _, member := range view.Members {
		isListed := slices.ContainsFunc(stores, func(store admin.NodeStatus) bool { return store.ID == member.ID })
		if member.Role == protocol.RoleStore && !isListed {
			stores = append(stores, admin.NodeStatus{ID: member.ID, Role: member.Role, Address: member.Address})
		}
	}
	return stores, nil
}

// readCommittedView decodes the system room's keys with keyPrefix. No page is older than the call. It fails if another controller takes over meanwhile.
func (c *Client) readCommittedView(ctx context.Context, keyPrefix string) (view protocol.View, _ error) {
	inspection, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: protocol.SystemRoom})
	if err != nil || inspection.Header.Epoch == 0 { // At epoch 0, no controller has stored a view yet, and a load is fenced.
		return view, err
	}
	load := protocol.Command{
		Operation: protocol.OpLoad, Room: protocol.SystemRoom, Epoch: inspection.Header.Epoch, CommitSeq: inspection.Header.CommitSeq,
		Range: protocol.KeyRange{Start: []byte(keyPrefix), End: []byte(getPrefixEnd(protocol.RoomID(keyPrefix))), MaxBytes: memberPageSize},
	}
	for {
		result, err := c.submitCommand(ctx, load)
		if err != nil {
			return view, err
		}
		if result.Status != protocol.StatusOK {
			return view, fmt.Errorf("the load of commit %d of the system room has status %v", load.CommitSeq, result.Status)
		}
		entries := result.Page.Entries
		if err := systemroom.DecodeEntries(entries, &view); err != nil || !result.Page.More {
			return view, err
		}
		load.Range.Start = slices.Concat(entries[len(entries)-1].Key, []byte{0})
	}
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
