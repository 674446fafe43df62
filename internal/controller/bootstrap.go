package controller

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/shardlayout"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Initialization has no log to record its progress in, so it is ordered to be safe
// without one. Bootstrapping an emptied store of a working cluster would create a
// voter that has forgotten its votes, and three rules exclude that:
//
//  1. A plan (view 1) is drawn only if no connected node belongs to any cluster.
//  2. Stores are bootstrapped one at a time in the order of their IDs, so the first
//     store decides between concurrent plans, and any controller can resume from it.
//  3. View 2 is committed only once every store of the plan is bootstrapped, and a
//     plan is resumed only if all its stores are connected and none has seen view 2.

func (call *adminCall) serveInit(request admin.InitRequest) {
	request.ShardCount = cmp.Or(request.ShardCount, admin.DefaultShardCount)
	switch err := request.Validate(); {
	case err != nil:
		call.sendReply(nil, err)
	case call.cluster.getVersion() > 1:
		call.sendReply(admin.InitResult{
			Cluster: formatCluster(call.cluster.view.Cluster), AlreadyInitialized: uint32(call.cluster.view.Cluster>>32) != call.id,
			StoreCount: len(call.cluster.view.ListMembers(protocol.RoleStore)), ShardCount: call.cluster.view.DataShardCount(),
			ReplacedCluster: call.cluster.formatLastReplacedCluster(),
		}, nil)
	case call.isBootstrapping || call.cluster.view != nil && call.cluster.isBootstrapComplete():
		call.sendReply(nil, errInitializing)
	default:
		plan, stores, err := call.cluster.planBootstrap(request, call.id, call.loop.Rand())
		if err == nil && call.cluster.view == nil {
			err = call.retireCluster()
		}
		if err != nil {
			call.sendReply(nil, err)
			return
		}
		call.isBootstrapping = true
		call.bootstrapStores(plan, stores, func(err error) {
			call.isBootstrapping = false
			call.sendReply(nil, cmp.Or(err, errInitializing))
		})
	}
}

var errInitializing = newRetryableError("waiting for the new cluster's system shard")

// planBootstrap returns a new or unfinished plan, and the process of each of its stores.
func (c *clusterState) planBootstrap(request admin.InitRequest, callID uint32, random *rand.Rand) (*protocol.View, []*peer, error) {
	for _, p := range c.peers.all {
		if cluster := cmp.Or(p.heartbeat.Cluster, p.store.Cluster); cluster != 0 && (c.view == nil || p.heartbeat.View > 1) {
			return nil, nil, newRetryableError("%s %q belongs to the existing cluster %016x; waiting for that cluster's stores", p.Role, p.ID, cluster)
		}
	}
	stores := slicesx.Filter(c.peers.all, func(p *peer) bool { return p.Role == protocol.RoleStore && p.isAlive() })
	slices.SortStableFunc(stores, func(a, b *peer) int { return cmp.Compare(a.ID, b.ID) })
	for index := 1; index < len(stores); index++ {
		if a, b := stores[index-1], stores[index]; a.ID == b.ID {
			return nil, nil, newRetryableError("the stores at %s and %s both have ID %q", a.Address, b.Address, a.ID)
		}
	}
	if c.view != nil {
		stores = slicesx.Filter(stores, func(p *peer) bool { return c.view.FindByID(p.ID) != nil })
		if len(stores) < len(c.view.Members) {
			return nil, nil, newRetryableError("waiting for the stores of an unfinished initialization: %d of %d are connected", len(stores), len(c.view.Members))
		}
		return c.view.View, stores, nil
	}
	if len(stores) < request.StoreCount {
		return nil, nil, newRetryableError("waiting for stores: %d of %d are connected", len(stores), request.StoreCount)
	}
	if c.uptime < diagnosis.SuspicionTimeout {
		return nil, nil, newRetryableError("waiting for the nodes of any existing cluster to connect")
	}
	format := protocol.LatestFormat
	for _, p := range c.peers.all {
		if p.isAlive() {
			format = min(format, p.readableFormat)
		}
	}
	// The high half tells a retry of this call, at any controller, that it created the
	// cluster. The low half distinguishes the plans of one call.
	plan := &protocol.View{Cluster: protocol.NewClusterID(callID, random.Uint32(), format), Version: 1}
	for _, p := range stores {
		member := p.Member
		member.JoinedView = 1
		plan.Members = append(plan.Members, member)
	}
	plan.Shards = shardlayout.PlanInitialPlacement(plan.Members, request.ShardCount)
	return plan, stores, nil
}

func (s *adminServer) bootstrapStores(plan *protocol.View, stores []*peer, done func(error)) {
	if len(stores) == 0 || s.cluster.getVersion() > 1 {
		done(nil)
		return
	}
	stores[0].sendOrder(protocol.Order{Kind: protocol.OrderBootstrap, View: plan}, func(_ []byte, err error) {
		if err != nil {
			done(newRetryableError("%v", err)) // a concurrent plan may have won
			return
		}
		s.bootstrapStores(plan, stores[1:], done)
	})
}

// isBootstrapComplete reports whether every store of view 1 has joined the cluster.
func (c *clusterState) isBootstrapComplete() bool {
	return !slices.ContainsFunc(c.view.Members, func(member protocol.Member) bool {
		store := c.directory.findStore(member.ID)
		return store == nil || store.heartbeat.Cluster != c.view.Cluster
	})
}

func formatCluster(cluster protocol.ClusterID) string { return fmt.Sprintf("%016x", cluster) }
