package controller

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// storeDirectory holds one connected process per store ID. The view cannot serve
// this purpose: recording a store's new address in it needs the system shard,
// whose replicas need each other's addresses first.
type storeDirectory struct {
	stores []*peer
	// faultyStores is this controller's own diagnosis, whether or not it is active.
	faultyStores []protocol.NodeID
	version      uint64
}

func (d *storeDirectory) findStore(id protocol.NodeID) *peer {
	if index := slices.IndexFunc(d.stores, func(p *peer) bool { return p.ID == id }); index >= 0 {
		return d.stores[index]
	}
	return nil
}

func (d *storeDirectory) isStoreAlive(id protocol.NodeID) bool {
	store := d.findStore(id)
	return store != nil && store.isAlive()
}

// hasForeignStore reports whether d has a store of another cluster than cluster. Zero matches every cluster.
func (d *storeDirectory) hasForeignStore(cluster protocol.ClusterID) bool {
	return cluster != 0 && slices.ContainsFunc(d.stores, func(p *peer) bool { return p.heartbeat.Cluster != 0 && p.heartbeat.Cluster != cluster })
}

// updateDirectory recomputes the directory, and reports whether it has changed.
func (c *clusterState) updateDirectory() bool {
	next := storeDirectory{version: c.directory.version + 1}
	for _, p := range c.peers.all {
		if p.Role == protocol.RoleStore && p.session != nil && p.HasHeartbeat &&
			!c.isForeign(p) && c.findLiveHolder(p) == nil && next.findStore(p.ID) == nil {
			next.stores = append(next.stores, p)
		}
	}
	if c.observer.Stores.IsReliable() {
		next.faultyStores = c.health.ListFaultyStores()
	}
	if slices.Equal(next.stores, c.directory.stores) && slices.Equal(next.faultyStores, c.directory.faultyStores) {
		return false
	}
	c.directory = next
	return true
}

// buildStoreRoutes returns the view's shards and stores, with the directory's addresses.
func (c *clusterState) buildStoreRoutes() *protocol.View {
	routes := protocol.View{Cluster: c.view.Cluster, Version: c.view.Version, Shards: c.view.Shards}
	for _, member := range c.view.ListMembers(protocol.RoleStore) {
		route := *member
		if store := c.directory.findStore(member.ID); store != nil {
			route.Address, route.Incarnation, route.State = store.Address, store.Incarnation, protocol.MemberActive
		}
		routes.Members = append(routes.Members, route)
	}
	return &routes
}

// hasSystemMajority reports whether more than half of the system shard's voters are alive and match.
func (c *clusterState) hasSystemMajority(matches func(*peer) bool) bool {
	if c.view == nil {
		return false
	}
	// The voters differ from the placement during a change, and after a forced recovery.
	voters, term := c.view.Shards[protocol.SystemShard].Stores, uint64(0)
	for _, p := range c.directory.stores {
		replica := p.findReplica(protocol.SystemShard)
		if p.isAlive() && replica != nil && replica.State == protocol.ReplicaLeader && replica.Term >= term {
			voters, term = replica.Voters, replica.Term
		}
	}
	return 2*slicesx.Count(c.directory.stores, func(p *peer) bool {
		return p.isAlive() && matches(p) && slices.Contains(voters, p.ID)
	}) > len(voters)
}
