package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

// replicaCopyTime is how long the fake stores take to reconcile a shard with its placement.
const replicaCopyTime = time.Second

// testCluster runs real controllers and agents. The other roles are fakes, each on
// a machine named after its ID. Every view that a node receives is checked.
type testCluster struct {
	*simenv.World
	t           testing.TB
	config      Config
	client      *admin.Client
	controllers []*testController
	nodes       map[protocol.NodeID]*testNode

	// rooms and shards are the replicated state, which the fake stores share.
	rooms  map[protocol.RoomID]*storetest.Room
	shards []protocol.ShardPlacement
	// rejectingStore accepts no replica, so a placement that lists it never takes effect.
	rejectingStore protocol.NodeID

	view         *membership.View // the newest that any node has received
	encodedViews map[protocol.ViewVersion]string
	removed      map[protocol.Incarnation]bool
}

type testController struct {
	*Controller
	*simenv.Process
	disk *vfs.MemFS
}

type testNode struct {
	*simenv.Process
	agent        *membership.Agent
	host         protocol.HostReport
	turns        protocol.TurnHealth
	gateway      protocol.GatewayReport
	onOrder      func(*protocol.Order) ([]byte, error)
	removalCount int
	// holdOrder, if set, replaces onOrder, and the order gets no reply.
	holdOrder func()

	server           *storetest.Store
	disk             *protocol.View
	bootstrapCount   int
	storeCPUPermille uint32
	editReport       func(*protocol.Report)
}

// newTestCluster starts controllers and nothing else.
func newTestCluster(t testing.TB, seed uint64, controllerCount int, config Config) *testCluster {
	c := &testCluster{
		World: simenv.NewWorld(seed), t: t, config: config,
		controllers:  make([]*testController, controllerCount),
		nodes:        make(map[protocol.NodeID]*testNode),
		rooms:        make(map[protocol.RoomID]*storetest.Room),
		encodedViews: make(map[protocol.ViewVersion]string),
		removed:      make(map[protocol.Incarnation]bool),
	}
	for _, id := range listIDs(protocol.RoleController, controllerCount) {
		c.config.Controllers = append(c.config.Controllers, string(id)+":1")
	}
	c.client = &admin.Client{Loop: c.NewProcess("operator"), Controllers: c.config.Controllers}
	for index := range controllerCount {
		c.startController(index)
		c.RunFor(time.Duration(c.Rand().Int64N(int64(tickInterval))))
	}
	return c
}

// startCluster returns a serving cluster with three controllers, three stores and two gateways.
func startCluster(t testing.TB, seed uint64, hostCount int) *testCluster {
	c := newTestCluster(t, seed, 3, Config{})
	c.startNodes(protocol.RoleStore, 3)
	c.startNodes(protocol.RoleHost, hostCount)
	c.startNodes(protocol.RoleGateway, 2)
	c.initializeStores(3)
	return c
}

func (c *testCluster) initializeStores(storeCount int) {
	require.False(c.t, mustCall(c, admin.Init, admin.InitRequest{StoreCount: storeCount}).AlreadyInitialized)
	c.waitUntilAllJoined(time.Second)
	c.RunFor(time.Second + time.Duration(c.Rand().Int64N(int64(membership.HeartbeatInterval))))
}

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func listIDs(role protocol.Role, count int) (ids []protocol.NodeID) {
	for index := range count {
		ids = append(ids, protocol.NodeID(fmt.Sprintf("%s-%d", role, index)))
	}
	return ids
}

func (c *testCluster) buildNodeConfig(id protocol.NodeID) node.Config {
	return node.Config{
		ID: id, Machine: string(id), ListenAddress: string(id) + ":1", AdvertiseAddress: string(id) + ":1",
		Controllers: c.config.Controllers, Logger: slog.New(slog.DiscardHandler), DisablesRelaying: true,
	}
}

func (c *testCluster) startController(index int) {
	config := c.config
	config.Config = c.buildNodeConfig(listIDs(protocol.RoleController, index+1)[index])
	process := c.NewProcess(config.Machine)
	disk := vfs.NewCrashableMem()
	if previous := c.controllers[index]; previous != nil {
		disk = previous.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	config.FS, config.DataDir = disk, "/data"
	controller, err := Start(process, config)
	require.NoError(c.t, err)
	c.controllers[index] = &testController{controller, process, disk}
}

func (c *testCluster) startNodes(role protocol.Role, count int) {
	for _, id := range listIDs(role, count) {
		c.startNode(role, id)
		c.RunFor(time.Duration(c.Rand().Int64N(int64(membership.HeartbeatInterval))) / time.Duration(count))
	}
}

func (c *testCluster) startNode(role protocol.Role, id protocol.NodeID, options ...func(*membership.Config)) *testNode {
	config := membership.Config{Config: c.buildNodeConfig(id)}
	if role == protocol.RoleHost {
		config.RoomTypes = []protocol.RoomType{{Name: "board", Schema: 1}}
	}
	for _, option := range options {
		option(&config)
	}
	config.AdvertiseAddress = config.Machine + ":1"
	n := &testNode{Process: c.NewProcess(config.Machine), disk: config.InitialView}
	config.OnRemoved = func(protocol.Incarnation) { n.removalCount++ }
	config.OnOrder = func(order *protocol.Order, reply func([]byte, error)) {
		if n.holdOrder != nil {
			n.holdOrder()
		} else {
			reply(n.onOrder(order))
		}
	}
	config.OnView = func(view *membership.View) {
		n.disk = view.View
		c.checkView(view)
	}
	switch role {
	case protocol.RoleHost:
		config.BuildReport = func() protocol.Report { return protocol.Report{Host: &n.host, Turns: &n.turns} }
	case protocol.RoleGateway:
		config.BuildReport = func() protocol.Report { return protocol.Report{Gateway: &n.gateway} }
	default:
		config.BuildReport = func() protocol.Report {
			history := protocol.DiskHistory{Sessions: []uint64{1}, WitnessCount: uint32(len(config.Controllers))}
			report := protocol.Report{Store: c.buildStoreReport(id, n), DiskHistory: history, StoreCPUPermille: n.storeCPUPermille}
			if n.editReport != nil {
				n.editReport(&report)
			}
			return report
		}
		n.onOrder = func(order *protocol.Order) ([]byte, error) {
			return n.executeRecoveryOrder(order), c.executeStoreOrder(id, order)
		}
		var err error
		n.server, err = storetest.Start(n.Process, id, config.AdvertiseAddress)
		require.NoError(c.t, err)
		n.server.Rooms = c.rooms
	}
	identity := protocol.Identity{Node: id, Role: role, Incarnation: protocol.NewIncarnation(n.Rand())}
	endpoint := link.NewEndpoint(n.Process, identity, nil, config.Logger)
	if role != protocol.RoleStore {
		_, err := endpoint.Listen(config.AdvertiseAddress, func(*link.Link) link.Handler { return nil })
		require.NoError(c.t, err)
	}
	n.agent = membership.StartAgent(endpoint, config)
	c.nodes[id] = n
	return n
}

func setMachine(machine string) func(*membership.Config) {
	return func(config *membership.Config) { config.Machine = machine }
}

func setDisk(view *protocol.View) func(*membership.Config) {
	return func(config *membership.Config) { config.InitialView = view }
}

func (c *testCluster) executeStoreOrder(id protocol.NodeID, order *protocol.Order) error {
	switch n := c.nodes[id]; {
	case order.Kind == protocol.OrderPrepareRecovery || order.Kind == protocol.OrderDecideRecovery:
	case order.Kind == protocol.OrderStopReplicas:
	case order.Kind == protocol.OrderCommitRecovery:
		c.shards[order.Recovery.Shard] = protocol.ShardPlacement{Stores: []protocol.NodeID{id}}
	case n.disk == nil:
		n.disk, c.shards = order.View, slices.Clone(order.View.Shards)
		n.bootstrapCount++
	case n.disk.Cluster != order.View.Cluster:
		return errors.New("the store belongs to another cluster")
	}
	return nil
}

func (c *testCluster) buildStoreReport(id protocol.NodeID, n *testNode) *protocol.StoreReport {
	if n.disk == nil {
		return &protocol.StoreReport{}
	}
	report := &protocol.StoreReport{Cluster: n.disk.Cluster}
	for shard, actual := range c.shards {
		if !slices.Contains(actual.Stores, id) {
			continue
		}
		replica := protocol.ReplicaStatus{Shard: protocol.ShardID(shard), State: protocol.ReplicaFollower, Voters: actual.Stores}
		replica.CurrentVoters = slicesx.Filter(actual.Stores, func(id protocol.NodeID) bool { return !c.nodes[id].IsDead() })
		switch {
		case 2*len(replica.CurrentVoters) <= len(actual.Stores):
			replica.WaitReason, replica.LastIndex = "no quorum", uint64(slices.Index(actual.Stores, id))
		case slices.Contains(replica.CurrentVoters, actual.PreferredLeader):
			replica.Leader = actual.PreferredLeader
		default:
			replica.Leader = replica.CurrentVoters[0]
		}
		if replica.Leader == id {
			replica.State = protocol.ReplicaLeader
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}

// checkView asserts that a version has one content, that it was committed before it
// was published, and that no removed incarnation returns.
func (c *testCluster) checkView(view *membership.View) {
	encoded := string(wire.Append(nil, &protocol.ViewSnapshot{View: *view.View}))
	if previous, ok := c.encodedViews[view.Version]; ok && previous != encoded {
		c.t.Fatalf("view %d has two contents", view.Version)
	}
	c.encodedViews[view.Version] = encoded
	if c.view != nil && view.Version <= c.view.Version {
		return
	}
	var stored protocol.View
	require.NoError(c.t, systemroom.DecodeEntries(c.rooms[protocol.SystemRoom].ReadPage(protocol.KeyRange{MaxBytes: 1}).Entries, &stored))
	require.GreaterOrEqual(c.t, stored.Version, view.Version, "a view was published before it was committed")
	for _, member := range view.Members {
		require.False(c.t, c.removed[member.Incarnation], "removed incarnation of %s returned in view %d", member.ID, view.Version)
	}
	if c.view != nil {
		for _, member := range c.view.Members {
			c.removed[member.Incarnation] = view.FindByIncarnation(member.Incarnation) == nil
		}
	}
	c.view = view
	c.AfterFunc(replicaCopyTime, func() {
		previous := c.shards
		c.shards = slices.Clone(view.Shards)
		for index, placement := range view.Shards {
			if slices.Contains(placement.Stores, c.rejectingStore) {
				c.shards[index] = previous[index]
			}
		}
	})
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.Now()
	require.True(c.t, c.RunUntil(timeout, condition), "not within %v: %s", timeout, description)
	return c.Now().Sub(start)
}

func (c *testCluster) waitUntilAllJoined(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, "every running node is a member", func() bool {
		for _, n := range c.nodes {
			if !n.IsDead() && (n.agent.Self() == nil || c.view == nil || c.view.FindByIncarnation(n.agent.Incarnation()) == nil) {
				return false
			}
		}
		return true
	})
}

func (c *testCluster) waitUntilRemoved(timeout time.Duration, ids ...protocol.NodeID) time.Duration {
	c.t.Helper()
	before := c.view
	return c.waitUntil(timeout, fmt.Sprint(ids, " removed"), func() bool {
		return !slices.ContainsFunc(ids, func(id protocol.NodeID) bool { return !c.removed[before.FindByID(id).Incarnation] })
	})
}

func (c *testCluster) assertViewIsStable(duration time.Duration) {
	c.t.Helper()
	before := c.view
	c.RunFor(duration)
	require.Equal(c.t, before.View, c.view.View)
}

// findActive returns the running controller that owns the system room, or nil.
func (c *testCluster) findActive() *testController {
	for _, controller := range c.controllers {
		if !controller.IsDead() && !controller.IsPaused() && controller.IsActive() &&
			c.rooms[protocol.SystemRoom].Header.Owner == controller.agent.Incarnation() {
			return controller
		}
	}
	return nil
}

func (c *testCluster) getEpoch() protocol.Epoch { return c.rooms[protocol.SystemRoom].Header.Epoch }

// partitionMachine blocks both directions between machine and each of others.
func (c *testCluster) partitionMachine(machine string, others ...protocol.NodeID) {
	for _, other := range others {
		c.Network.SetBlocked(machine, string(other), true)
		c.Network.SetBlocked(string(other), machine, true)
	}
}

func callMethod[Request, Result any](c *testCluster, method admin.Method[Request, Result], request Request) (result Result, err error) {
	var isDone bool
	admin.Start(c.client, method, request, 5*time.Second, func(callResult Result, callError error) {
		result, err, isDone = callResult, callError, true
	})
	c.waitUntil(6*time.Second, "the call ends", func() bool { return isDone })
	return result, err
}

func mustCall[Request, Result any](c *testCluster, method admin.Method[Request, Result], request Request) Result {
	c.t.Helper()
	result, err := callMethod(c, method, request)
	require.NoError(c.t, err)
	return result
}
