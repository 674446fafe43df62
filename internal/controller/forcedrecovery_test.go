package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// executeRecoveryOrder returns a store's reply to an order of a forced recovery.
func (n *testNode) executeRecoveryOrder(order *protocol.Order) (body []byte) {
	switch order.Kind {
	case protocol.OrderPrepareRecovery:
		body, _ = json.Marshal(protocol.PreparedRecovery{Recovery: protocol.ForcedRecovery{Shard: order.Shard, Generation: 7, Number: 1}})
	case protocol.OrderDecideRecovery:
		n.agent.AddRecoveries(protocol.ForcedRecoveries{order.Recovery})
	case protocol.OrderCommitRecovery:
		body, _ = json.Marshal(protocol.RecoveryProgress{IsComplete: true})
	}
	return body
}

// recoveryRun is a force-recover command.
type recoveryRun struct {
	admin.ForcedRecovery
	isDone bool
	result admin.ForceRecoverResult
	err    error
}

func (c *testCluster) startRecovery(request admin.ForceRecoverRequest) *recoveryRun {
	run := &recoveryRun{ForcedRecovery: admin.ForcedRecovery{Client: c.client, Request: request, Timeout: 10 * time.Second}}
	run.Start(func(result admin.ForceRecoverResult, err error) { run.isDone, run.result, run.err = true, result, err })
	return run
}

func (c *testCluster) forceRecovery(request admin.ForceRecoverRequest) (admin.ForceRecoverResult, error) {
	run := c.startRecovery(request)
	c.waitUntil(time.Minute, "the end of the recovery", func() bool { return run.isDone })
	return run.result, run.err
}

func (c *testCluster) mustForceRecovery(request admin.ForceRecoverRequest) admin.ForceRecoverResult {
	result, err := c.forceRecovery(request)
	require.NoError(c.t, err)
	return result
}

// startLeaderlessCluster returns a cluster in which store-3 and store-4 have the last replicas of shard 1.
func startLeaderlessCluster(t *testing.T) *testCluster {
	c := startStoreCluster(t, 5)
	stores := listIDs(protocol.RoleStore, 5)
	c.shards[1] = protocol.ShardPlacement{Stores: stores}
	for _, id := range stores[:3] {
		c.nodes[id].Kill()
	}
	c.RunFor(time.Second)
	return c
}

func TestDecidedRecoveryIsKnownAlthoughTheSurvivorNeverReportsIt(t *testing.T) {
	c := startStoreCluster(t, 3)
	disk := c.nodes["store-0"].disk
	for _, id := range listIDs(protocol.RoleStore, 2) {
		c.nodes[id].Kill()
	}
	c.RunFor(time.Second)
	c.mustForceRecovery(admin.ForceRecoverRequest{Shard: 1})
	c.nodes["store-2"].Kill()

	var known protocol.ForcedRecoveries
	attestationCount := 0
	c.startNode(protocol.RoleStore, "store-0", setDisk(disk), func(config *membership.Config) {
		config.OnForcedRecoveries = func(added protocol.ForcedRecoveries) { known = added }
		config.OnAttestation = func(string, *protocol.Attestation) {
			attestationCount++
			require.True(t, known.Contains(1, 7), "an attestation would let the excluded replica start")
		}
	})
	c.RunFor(time.Second)
	require.Positive(t, attestationCount)
}

// An order to a second store would lose what only the first source had.
func TestForcedRecoveryFailsIfItsSourceDoesNotPrepareIt(t *testing.T) {
	for name, interrupt := range map[string]func(*testNode){"the store exits": (*testNode).Kill, "the store stalls": (*testNode).Pause} {
		t.Run(name, func(t *testing.T) {
			c := startLeaderlessCluster(t)
			orderCount := 0
			for _, source := range []*testNode{c.nodes["store-3"], c.nodes["store-4"]} {
				source.holdOrder = func() {
					orderCount++
					c.AfterFunc(0, func() { interrupt(source) })
				}
			}
			_, err := c.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
			require.Error(t, err)
			require.NotContains(t, err.Error(), "may have stopped")
			require.Equal(t, 1, orderCount)
		})
	}
}

// onRecoveryOrder calls callback before the source executes an order of kind.
func (c *testCluster) onRecoveryOrder(kind protocol.OrderKind, callback func(source *testNode)) {
	source := c.nodes["store-4"]
	execute := source.onOrder
	source.onOrder = func(order *protocol.Order) ([]byte, error) {
		if order.Kind == kind {
			callback(source)
		}
		return execute(order)
	}
}

func TestForcedRecoveryContinuesWithAnotherController(t *testing.T) {
	for _, kind := range []protocol.OrderKind{protocol.OrderPrepareRecovery, protocol.OrderDecideRecovery, protocol.OrderCommitRecovery} {
		c := startLeaderlessCluster(t)
		active := c.findActive()
		c.onRecoveryOrder(kind, func(*testNode) { active.Kill() })
		require.EqualValues(t, "store-4", c.mustForceRecovery(admin.ForceRecoverRequest{Shard: 1}).Store)
	}
}

func TestForcedRecoveryDoesNotEndWhileItsStoreMayCommitIt(t *testing.T) {
	for _, doesExit := range []bool{false, true} {
		c := startLeaderlessCluster(t)
		source := c.nodes["store-4"]
		c.onRecoveryOrder(protocol.OrderDecideRecovery, func(*testNode) { c.AfterFunc(gatewayConfirmationPollInterval/2, source.Pause) })
		run := c.startRecovery(admin.ForceRecoverRequest{Shard: 1})
		c.RunFor(5 * time.Second)
		run.Cancel(errors.New("interrupted"))
		c.RunFor(2 * time.Minute)
		require.False(t, run.isDone)

		if doesExit {
			source.Kill()
		} else {
			source.Resume()
		}
		c.waitUntil(15*time.Second, "the end of the recovery", func() bool { return run.isDone })
		if doesExit {
			require.ErrorContains(t, run.err, "has exited")
		} else {
			require.NoError(t, run.err)
		}
	}
}

func TestCanceledForcedRecoverySendsNoCommit(t *testing.T) {
	for _, kind := range []protocol.OrderKind{protocol.OrderPrepareRecovery, protocol.OrderDecideRecovery} {
		c := startLeaderlessCluster(t)
		run := c.startRecovery(admin.ForceRecoverRequest{Shard: 1})
		c.onRecoveryOrder(kind, func(*testNode) { run.Cancel(errors.New("interrupted")) })
		c.onRecoveryOrder(protocol.OrderCommitRecovery, func(*testNode) { t.Error("the store got a commit") })
		c.RunFor(20 * time.Second)
		require.ErrorContains(t, run.err, "interrupted")
	}
}

// An evicted gateway still serves if it is only cut off, together with a host and the shard's other stores.
func TestForcedRecoveryNeedsAGatewayThatWasEvictedLongAgo(t *testing.T) {
	c := startStoreCluster(t, 5)
	c.startNode(protocol.RoleGateway, "gateway-8")
	c.startNode(protocol.RoleGateway, "gateway-9")
	c.RunFor(time.Second)
	c.nodes["gateway-8"].onOrder = func(*protocol.Order) ([]byte, error) { return nil, nil }
	for _, id := range listIDs(protocol.RoleStore, 5) {
		c.nodes[id].editReport = func(report *protocol.Report) {
			for index := range report.Store.Replicas {
				if replica := &report.Store.Replicas[index]; replica.Shard == 1 {
					replica.State, replica.Leader, replica.WaitReason = protocol.ReplicaFollower, "", "no quorum"
				}
			}
		}
	}
	c.nodes["gateway-9"].Pause()
	c.waitUntil(time.Minute, "the eviction", func() bool { return c.findActive().cluster.view.FindByID("gateway-9") == nil })
	for index := range c.controllers {
		c.controllers[index].Kill()
		c.startController(index)
		c.controllers[index].ClockOffset = 2 * removalRetention
	}
	c.RunFor(10 * time.Second)

	_, err := c.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.ErrorContains(t, err, "the gateways [gateway-9] have not confirmed")
	c.mustForceRecovery(admin.ForceRecoverRequest{Shard: 1, StoppedGateways: []protocol.NodeID{"gateway-9"}})
}

// startClusterWithGateway returns a cluster with three stores and "gateway-9", which confirms every recovery.
func startClusterWithGateway(t *testing.T) *testCluster {
	c := startStoreCluster(t, 3)
	c.startNode(protocol.RoleGateway, "gateway-9").onOrder = func(*protocol.Order) ([]byte, error) { return nil, nil }
	c.RunFor(time.Second)
	return c
}

func (c *testCluster) killStoreMajority() {
	c.nodes["store-0"].Kill()
	c.nodes["store-1"].Kill()
	c.RunFor(time.Second)
}

func (c *testCluster) requireRecoveryNeedsGateway() {
	_, err := c.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.ErrorContains(c.t, err, "the gateways [gateway-9] have not confirmed")
	c.mustForceRecovery(admin.ForceRecoverRequest{Shard: 1, StoppedGateways: []protocol.NodeID{"gateway-9"}})
}

// A controller cannot tell an exit from a firewall, or from a wildcard address that leads to its own machine.
func TestForcedRecoveryNeedsAGatewayWhoseAddressRefusesConnections(t *testing.T) {
	c := startClusterWithGateway(t)
	c.killStoreMajority()
	c.nodes["gateway-9"].Kill()
	c.requireRecoveryNeedsGateway()
}

func TestEvictedGatewayIsNeededUntilItIsDecommissioned(t *testing.T) {
	for _, isDecommissioned := range []bool{false, true} {
		c := startClusterWithGateway(t)
		c.nodes["gateway-9"].Pause()
		c.waitUntil(time.Minute, "the eviction", func() bool { return c.findActive().cluster.view.FindByID("gateway-9") == nil })
		c.restartAllControllers()
		for _, controller := range c.controllers {
			controller.ClockOffset = 2 * removalRetention
		}
		c.RunFor(10 * time.Second)
		for _, node := range mustCall(c, admin.GetStatus, struct{}{}).Nodes {
			require.NotEqualValues(t, "gateway-9", node.ID, "the status lists an old eviction")
		}
		if isDecommissioned {
			require.True(t, mustCall(c, admin.Decommission, admin.NodeRequest{Node: "gateway-9"}).IsGateway)
			c.killStoreMajority()
			c.mustForceRecovery(admin.ForceRecoverRequest{Shard: 1})
		} else {
			c.killStoreMajority()
			c.requireRecoveryNeedsGateway()
		}
	}
}

// The surviving store's view precedes the gateway, and only one controller has kept its disk.
func TestForcedRecoveryNeedsAGatewayThatOnlyOneRecordLists(t *testing.T) {
	for keptIndex := range 2 {
		c := startStoreCluster(t, 3)
		oldView := c.nodes["store-2"].agent.View().View
		c.startNode(protocol.RoleGateway, "gateway-9")
		c.RunFor(time.Second)
		c.killNodes()
		for index, controller := range c.controllers {
			if index != keptIndex {
				controller.disk = vfs.NewCrashableMem()
			}
		}
		c.startControllers()
		c.startNode(protocol.RoleStore, "store-2", setDisk(oldView))
		c.RunFor(2 * time.Second)
		for _, controller := range c.controllers {
			require.Nil(t, controller.cluster.view.FindByID("gateway-9"))
		}
		c.requireRecoveryNeedsGateway()
	}
}

func TestForcedRecoveryNamesAHostOrSourceOfTheEarlierRelease(t *testing.T) {
	for _, id := range []protocol.NodeID{"host-9", "store-2"} {
		c := startStoreCluster(t, 3)
		c.startNode(protocol.RoleHost, "host-9")
		c.RunFor(time.Second)
		c.killStoreMajority()
		for _, controller := range c.controllers {
			controller.cluster.findMember(id).readableFormat = protocol.MinPeerFormat
		}
		_, err := c.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
		require.ErrorContains(t, err, fmt.Sprintf("%q is of release 0.5.0", id))
	}
}

func TestGatewayIsNotAdmittedBesideASilentHostOfTheEarlierReleaseAfterARecovery(t *testing.T) {
	c := startStoreCluster(t, 3)
	c.startNode(protocol.RoleHost, "host-9")
	c.RunFor(time.Second)
	cluster, gateway := c.findActive().cluster, &peer{Member: protocol.Member{Role: protocol.RoleGateway}}
	d := newDraft(cluster, &c.findActive().config)
	d.Format = protocol.MinPeerFormat
	host := cluster.findMember("host-9")
	host.readableFormat, host.HasHeartbeat = protocol.MinPeerFormat, false
	require.Empty(t, d.checkGatewayAdmission(gateway))

	cluster.recoveries = protocol.ForcedRecoveries{{Shard: 1, Generation: 7, Number: 1}}
	gateway.session, gateway.HasHeartbeat, gateway.readableFormat = &session{}, true, protocol.LatestFormat
	cluster.peers.all = append(cluster.peers.all, gateway)
	d.admitPeers(&removalLog{})
	require.Nil(t, d.getListing(gateway))
	require.Contains(t, gateway.notice, `host "host-9"`)

	d.removeMember(host)
	d.admitPeers(&removalLog{})
	require.NotNil(t, d.getListing(gateway))
}

func TestErasureOfAStoreOfTheEarlierReleaseAsksForItsUpgrade(t *testing.T) {
	c := startStoreCluster(t, 3)
	for _, controller := range c.controllers {
		controller.cluster.findMember("store-2").readableFormat = protocol.MinPeerFormat
	}
	_, err := callMethod(c, admin.EraseStore, admin.NodeRequest{Node: "store-2"})
	require.ErrorContains(t, err, "upgrade it")
}
