package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const systemPageSize = 1 << 20

// erasureReceipt is equal for two erasures of a store only if it received no copy of the shard between them.
type erasureReceipt struct {
	incarnation protocol.Incarnation
	copyCount   uint64
}

// Erasure is the outcome of [Client.EraseRoom].
type Erasure struct {
	Stores []protocol.NodeID
	// IsIDErased says that the room does not exist, and that no file of Stores has its ID.
	IsIDErased bool
	// Backups is nil if the cluster's format is too old for continuous backups to learn of erasures.
	Backups *BackupCounts
}

// EraseRoom removes what room has deleted or overwritten so far from the files of the stores and of the continuous backups.
// If the room stores nothing, that includes its ID. onWait gets the reason for each long wait.
func (c *Client) EraseRoom(ctx context.Context, room protocol.RoomID, onWait func(reason string)) (result Erasure, err error) {
	if c.status.Load().Format < protocol.Format6 {
		result.Stores, err = c.eraseFromStores(ctx, room, protocol.EraseValues)
		return result, err
	}
	isPruned, err := c.pruneRoom(ctx, room)
	if err != nil {
		return result, fmt.Errorf("prune the room: %w", err)
	}
	pruneTime := time.Now()
	var number protocol.Epoch
	if err := c.retryStep(ctx, func(step context.Context) (err error) {
		number, err = c.appendErasure(step, room)
		return err
	}); err != nil {
		return result, fmt.Errorf("record the erasure in the system shard: %w", err)
	}
	// The backups go first, so that they have read the pruning before its entry in the change index expires.
	// The stores are erased even if a backup is not.
	backups, backupError := c.awaitBackups(ctx, number, onWait)
	result.Backups = &backups
	if isPruned {
		_ = waitFor(ctx, followerDelay-time.Since(pruneTime))
	}
	existedBefore, err := c.HasRoom(ctx, room)
	if err != nil {
		return result, err
	}
	if result.Stores, err = c.eraseFromStores(ctx, room, protocol.EraseValuesAndID); err != nil {
		return result, errors.Join(err, backupError)
	}
	exists, err := c.HasRoom(ctx, room)
	result.IsIDErased = !existedBefore && !exists
	return result, errors.Join(err, backupError)
}

func (c *Client) newEraseRequest(ctx context.Context, room protocol.RoomID, step protocol.EraseStep) (*protocol.EraseRequest, error) {
	result, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: room})
	if err != nil {
		return nil, err
	}
	header := result.Header
	return &protocol.EraseRequest{
		Shard: c.getShard(room), Room: room, Epoch: header.Epoch, CommitSeq: header.CommitSeq, OutputSeq: header.OutputSeq, Step: step,
	}, nil
}

// eraseFromStores returns the IDs of the stores. It asks all of them, because any may once have had a replica.
//
// A store that has erased the data can get it again, in a copy of the shard from a store that has not. The stores are
// therefore asked until two rounds have equal receipts. Between those, none had the data and none was receiving a copy.
// Each round lists the stores again, so the list was complete at that time.
func (c *Client) eraseFromStores(ctx context.Context, room protocol.RoomID, step protocol.EraseStep) ([]protocol.NodeID, error) {
	request, err := c.newEraseRequest(ctx, room, step)
	if err != nil {
		return nil, err
	}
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
				if err := c.notifyOwner(step, request); err != nil {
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

// readCommittedView decodes the system room's keys with keyPrefix. It fails if another controller takes over meanwhile.
func (c *Client) readCommittedView(ctx context.Context, keyPrefix string) (view protocol.View, err error) {
	keys := protocol.KeyRange{Start: []byte(keyPrefix), End: []byte(getPrefixEnd(protocol.RoomID(keyPrefix)))}
	err = c.loadEntries(ctx, protocol.SystemRoom, keys, func(entries []protocol.Entry) error { return systemroom.DecodeEntries(entries, &view) })
	return view, err
}

// loadEntries reads a room that has an owner. No page is older than the call. It fails if the room's epoch changes meanwhile.
func (c *Client) loadEntries(ctx context.Context, room protocol.RoomID, keys protocol.KeyRange, visit func([]protocol.Entry) error) error {
	inspection, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: room})
	if err != nil || !inspection.Header.Exists() { // The load of a room without a record is fenced.
		return err
	}
	keys.MaxBytes = systemPageSize
	load := protocol.Command{Operation: protocol.OpLoad, Room: room, Epoch: inspection.Header.Epoch, CommitSeq: inspection.Header.CommitSeq, Range: keys}
	for {
		result, err := c.submitCommand(ctx, load)
		if err != nil {
			return err
		}
		if result.Status != protocol.StatusOK {
			return fmt.Errorf("the load of commit %d of room %q has status %v", load.CommitSeq, room, result.Status)
		}
		entries := result.Page.Entries
		if err := visit(entries); err != nil || !result.Page.More {
			return err
		}
		load.Range.Start = slices.Concat(entries[len(entries)-1].Key, []byte{0})
	}
}

// requestErasure has the change index drop a pruned room first, if store asks for that.
func (c *Client) requestErasure(ctx context.Context, store admin.NodeStatus, request *protocol.EraseRequest) (erasureReceipt, error) {
	reply, incarnation, err := c.sendEraseRequest(ctx, store, request)
	if err != nil {
		return erasureReceipt{}, err
	}
	if reply.ChangeIndex != 0 {
		return erasureReceipt{}, cmp.Or(c.expireChanges(ctx, request.Shard, reply.ChangeIndex), errListedAsChanged)
	}
	return erasureReceipt{incarnation: incarnation, copyCount: reply.CopyCount}, nil
}

func (c *Client) sendEraseRequest(
	ctx context.Context, store admin.NodeStatus, request *protocol.EraseRequest,
) (_ *protocol.EraseReply, incarnation protocol.Incarnation, _ error) {
	var l *requestLink
	c.runOnLoop(func() { l = c.dialLink(store, protocol.ClassBulk) })
	defer c.runOnLoop(l.link.Close)
	reply, err := sendRequest[*protocol.EraseReply](ctx, c, l, request)
	if err != nil {
		return nil, 0, err
	}
	if reply.Error != "" {
		return nil, 0, errors.New(reply.Error)
	}
	c.runOnLoop(func() { incarnation = l.link.Peer().Incarnation })
	return reply, incarnation, nil
}

// notifyOwner sends request to the room's current owner, if it has one.
func (c *Client) notifyOwner(ctx context.Context, request *protocol.EraseRequest) error {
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
