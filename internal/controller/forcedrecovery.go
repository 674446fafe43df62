package controller

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// leaderlessTimeout is how long a shard must be seen without a leader before its
// recovery is forced. A healthy shard has none during an election or a transfer.
const leaderlessTimeout = 3 * time.Second

// servePrepareRecovery chooses a source, and tests that every later step can succeed. It changes nothing.
func (call *adminCall) servePrepareRecovery(request admin.ForceRecoverRequest) {
	var leaderlessFor time.Duration
	var ticker env.Timer
	ticker = env.Repeat(call.loop, tickInterval, func() {
		err := call.cluster.checkLeaderless(request.Shard)
		leaderlessFor += tickInterval
		if err == nil && leaderlessFor < leaderlessTimeout {
			return
		}
		ticker.Stop()
		if err != nil {
			call.sendReply(nil, err)
			return
		}
		call.confirmAtGateways(protocol.ForcedRecovery{}, request.StoppedGateways, func() { call.prepareRecovery(request) })
	})
	call.cancel = ticker.Stop
}

func (c *clusterState) checkLeaderless(shard protocol.ShardID) error {
	if int(shard) >= len(c.view.Shards) {
		return fmt.Errorf("shard %d does not exist: the cluster has shards 0 to %d", shard, c.view.DataShardCount())
	}
	if leader := c.describeShards()[shard].Leader; leader != "" {
		return fmt.Errorf("shard %d needs no recovery: store %q leads it", shard, leader)
	}
	return nil
}

// checkUnavailable also detects a leader that only its followers can reach.
func (c *clusterState) checkUnavailable(shard protocol.ShardID) error {
	if err := c.checkLeaderless(shard); err != nil {
		return err
	}
	for _, p := range slicesx.Filter(c.directory.stores, (*peer).isAlive) {
		if replica := p.findReplica(shard); replica != nil && replica.WaitReason == "" {
			return fmt.Errorf("shard %d needs no recovery: store %q follows a leader that controller %q cannot reach", shard, p.ID, c.self)
		}
	}
	return nil
}

func (call *adminCall) prepareRecovery(request admin.ForceRecoverRequest) {
	store, err := call.cluster.chooseRecoverySource(request)
	if err = cmp.Or(err, call.cluster.checkUnavailable(request.Shard)); err != nil {
		call.sendReply(nil, err)
		return
	}
	// Gateways refuse a host of release 0.5.0 after the decision, so its rooms would stay unavailable.
	hosts := slicesx.Filter(call.cluster.peers.members[protocol.RoleHost], (*peer).isAlive)
	for _, p := range append(hosts, store) {
		if err := p.checkUpgraded("take part in a forced recovery"); err != nil {
			call.sendReply(nil, err)
			return
		}
	}
	order := protocol.Order{Kind: protocol.OrderPrepareRecovery, Shard: request.Shard, StoppedControllers: request.StoppedControllers}
	store.sendOrder(order, func(body []byte, err error) {
		plan := admin.RecoveryPlan{Request: request, Store: store.ID}
		if err == nil {
			err = json.Unmarshal(body, &plan.PreparedRecovery)
		} else if errors.As(err, new(retryableError)) {
			err = errors.New(err.Error()) // A retry would choose another store, and lose what only this one has.
		}
		call.sendReply(plan, err)
	})
}

// serveDecideRecovery replies once no replica that plan excludes can acknowledge anything to a client.
func (call *adminCall) serveDecideRecovery(plan admin.RecoveryPlan) {
	store, err := call.cluster.findConnectedStore(plan.Store)
	if err = cmp.Or(call.cluster.checkUnavailable(plan.Recovery.Shard), err); err != nil {
		call.sendReply(nil, err)
		return
	}
	call.config.Logger.Warn("forcing the recovery of a shard", "shard", plan.Recovery.Shard, "node_id", store.ID)
	order := protocol.Order{Kind: protocol.OrderDecideRecovery, Recovery: plan.Recovery, StoppedControllers: plan.Request.StoppedControllers}
	store.sendOrder(order, func(_ []byte, err error) {
		if err != nil {
			call.sendReply(nil, err)
			return
		}
		call.confirmAtGateways(plan.Recovery, plan.Request.StoppedGateways, func() { call.sendReply(struct{}{}, nil) })
	})
}

// serveCommitRecovery fails only if the store will not complete the recovery later. Any other error is retryable.
func (call *adminCall) serveCommitRecovery(plan admin.RecoveryPlan) {
	store, err := call.cluster.findConnectedStore(plan.Store)
	if listed := call.cluster.findMember(plan.Store); err != nil && listed != nil && listed.exit.isRefused {
		err = fmt.Errorf("store %q has exited; start it, and the shard then has a leader if the store had completed the recovery", plan.Store)
	}
	if err != nil {
		call.sendReply(nil, err)
		return
	}
	store.sendOrder(protocol.Order{Kind: protocol.OrderCommitRecovery, Recovery: plan.Recovery}, func(body []byte, err error) {
		if errors.Is(err, errOrderTimeout) {
			err = retryableError{err}
		}
		call.sendReply(json.RawMessage(body), err)
	})
}

func (c *clusterState) findConnectedStore(id protocol.NodeID) (*peer, error) {
	for _, p := range c.directory.stores {
		if p.ID == id && p.session != nil {
			return p, nil
		}
	}
	return nil, newRetryableError("store %q is not connected", id)
}

func (s *session) recordRecoveries(recoveries protocol.ForcedRecoveries) {
	s.peer.unmergedRecoveries, _ = s.peer.unmergedRecoveries.Merge(recoveries)
	s.shareRecoveries()
}

// shareRecoveries adopts the forced recoveries that the session's node knows of, and passes them on at once.
func (s *session) shareRecoveries() {
	c, p := s.controller.cluster, s.peer
	if !c.mayShareRecoveries(p) {
		return
	}
	var added protocol.ForcedRecoveries
	c.recoveries, added = c.recoveries.Merge(p.unmergedRecoveries)
	p.unmergedRecoveries = nil
	if len(added) > 0 {
		s.controller.store.AddForcedRecoveries(c.recoveries)
		for _, receiver := range c.peers.all {
			c.sendRecoveries(receiver)
		}
	}
}

// sendRecoveries sends the known forced recoveries to p, unless it has them.
func (c *clusterState) sendRecoveries(p *peer) {
	if s := p.session; s != nil && c.mayShareRecoveries(p) && !slices.Equal(s.sentRecoveries, c.recoveries) {
		s.sentRecoveries = c.recoveries
		s.link.Send(&protocol.RecoveryList{Recoveries: c.recoveries})
	}
}

// mayShareRecoveries also accepts a store's report, which precedes its first heartbeat and is answered with an attestation.
func (c *clusterState) mayShareRecoveries(p *peer) bool {
	return c.isOwnNode(p) || c.view != nil && p.store.Cluster == c.view.Cluster
}
