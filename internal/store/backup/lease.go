package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	leaseRenewalInterval = time.Second
	// supersessionTimeout is how long a silent store delays the exit of a superseded backup.
	supersessionTimeout = 5 * time.Second
)

// renewLeases makes every replica retain the commits after the saved positions, until ctx ends. It is independent of
// the snapshots, so a shard that waits for a long export or gets a new leader still needs no copy of whole rooms.
func (r *recorder) renewLeases(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	var renewedStores sync.Map
	for ctx.Err() == nil {
		for _, node := range r.status.Load().Nodes {
			if node.Role != protocol.RoleStore {
				continue
			}
			if _, hasWorker := renewedStores.LoadOrStore(node.ID, nil); !hasWorker {
				workers.Go(func() {
					defer renewedStores.Delete(node.ID)
					r.renewStoreLeases(ctx, node)
				})
			}
		}
		_ = waitFor(ctx, statusInterval)
	}
}

// renewStoreLeases returns when its link fails. A lost lease costs only time, so that is not reported.
func (r *recorder) renewStoreLeases(ctx context.Context, store admin.NodeStatus) {
	request := r.buildRenewal(store.ID)
	if request == nil {
		return
	}
	var l *requestLink
	r.runOnLoop(func() { l = r.dialLink(store, protocol.ClassBulk) })
	defer r.runOnLoop(l.link.Close)
	for ; request != nil; request = r.buildRenewal(store.ID) {
		if _, err := sendRequest[*protocol.ExportReply](ctx, r.Client, l, request); err != nil || waitFor(ctx, leaseRenewalInterval) != nil {
			return
		}
	}
}

// reportSupersession keeps the stores from listing this process as a stopped backup, which an erasure would report.
// A store that does not get the message lists it, which causes only that warning.
func (r *recorder) reportSupersession(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, supersessionTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, node := range r.status.Load().Nodes {
		request := r.buildRenewal(node.ID)
		if request == nil {
			continue
		}
		request.IsSuperseded = true
		requests.Go(func() {
			var l *requestLink
			r.runOnLoop(func() { l = r.dialLink(node, protocol.ClassBulk) })
			defer r.runOnLoop(l.link.Close)
			_, _ = sendRequest[*protocol.ExportReply](ctx, r.Client, l, request)
		})
	}
	requests.Wait()
}

// buildRenewal returns nil if store has no replica of a data shard.
func (r *recorder) buildRenewal(store protocol.NodeID) *protocol.ExportRequest {
	saved := r.savedManifest.Load()
	var leases []protocol.ShardPosition
	for _, shard := range r.status.Load().Shards[1:] {
		if !slices.Contains(shard.Stores, store) && shard.Leader != store {
			continue
		}
		lease := protocol.ShardPosition{Shard: shard.Shard}
		_, isExpired := r.expiredShards.Load(shard.Shard)
		if position := saved.Shards[shard.Shard-1].Position; position != nil && !isExpired {
			lease.Index = position.Index
		}
		leases = append(leases, lease)
	}
	if len(leases) == 0 {
		return nil
	}
	return &protocol.ExportRequest{
		Shard: leases[0].Shard, Start: getPrefixEnd(""), RenewedLeases: leases,
		Reader: saved.Reader, Process: r.process, Location: r.locationID, NextErasure: max(saved.NextErasure, 1),
	}
}
