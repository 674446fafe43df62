package store_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/membershiptest"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

const (
	room protocol.RoomID = "board/a"

	dataDir        = "/var/roomd"
	dataShardCount = 2

	hostA, hostB protocol.Incarnation = 101, 103
)

// cluster is three stores, a controller without a failure detector, and a client.
// Store 0 is the preferred leader of every shard.
type cluster struct {
	*testing.T
	world             *simenv.World
	controller        *membershiptest.Controller
	controllerProcess *simenv.Process
	nodes             []*storeNode
	client            *storeclient.Client
}

type storeNode struct {
	*store.Store
	config   store.Config
	process  *simenv.Process
	disk     *vfs.MemFS
	fault    *errorfs.Toggle
	registry *prometheus.Registry
}

func startCluster(t *testing.T, seed uint64, config store.Config) *cluster {
	return startClusterWithMemory(t, seed, config, 7, func() continuity.Memory { return &continuity.Buffer{} })
}

func startClusterWithMemory(t *testing.T, seed uint64, config store.Config, clusterID protocol.ClusterID, newMemory func() continuity.Memory) *cluster {
	c := &cluster{T: t, world: simenv.NewWorld(seed)}
	c.controllerProcess = c.world.NewProcess("controller")
	c.controller = membershiptest.Start(c.controllerProcess, "controller:1", nil)
	placement := protocol.ShardPlacement{Stores: []protocol.NodeID{"store-0", "store-1", "store-2"}, PreferredLeader: "store-0"}
	view := &protocol.View{Cluster: clusterID, Version: 1, Shards: slices.Repeat([]protocol.ShardPlacement{placement}, 1+dataShardCount)}
	for _, id := range placement.Stores {
		config.Config = node.Config{ID: id, ListenAddress: string(id) + ":1", Controllers: []string{"controller:1"}}
		config.DataDir, config.CacheBytes = dataDir, 64<<10
		config.Memory = newMemory()
		n := &storeNode{config: config, disk: vfs.NewCrashableMem(), fault: &errorfs.Toggle{}}
		c.nodes = append(c.nodes, n)
		c.startNode(n)
	}
	c.waitUntil(func() bool { return len(c.controller.Registrations) == len(c.nodes) })
	for _, id := range placement.Stores {
		view.Members = append(view.Members, c.controller.Registrations[id])
	}
	for _, id := range placement.Stores {
		require.Empty(t, c.sendOrder(id, protocol.Order{Kind: protocol.OrderBootstrap, View: view}))
	}
	c.controller.SetView(view)
	c.client = c.newClient("client")
	c.waitUntilReady()
	return c
}

func (c *cluster) newEndpoint(machine string, incarnation protocol.Incarnation) *link.Endpoint {
	identity := protocol.Identity{Node: protocol.NodeID(machine), Role: protocol.RoleHost, Incarnation: incarnation}
	return link.NewEndpoint(c.world.NewProcess(machine), identity, nil, slog.New(slog.DiscardHandler))
}

func (c *cluster) newClient(machine string) *storeclient.Client {
	client := storeclient.New(c.newEndpoint(machine, 1))
	client.SetView(c.controller.View().View)
	return client
}

func (c *cluster) startNode(n *storeNode) {
	n.process, n.registry = c.world.NewProcess(string(n.config.ID)), prometheus.NewRegistry()
	n.config.FS, n.config.Metrics = errorfs.Wrap(n.disk, n.fault), n.registry
	var err error
	n.Store, err = store.Start(n.process, n.config)
	require.NoError(c, err)
	c.Cleanup(n.Close)
}

// powerOff stops n and discards its unsynced data.
func (c *cluster) powerOff(n *storeNode) {
	n.process.PowerOff()
	n.config.Memory = &continuity.Buffer{}
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	n.Close()
}

func (c *cluster) setIsolated(n *storeNode, isIsolated bool) {
	for _, other := range c.nodes {
		c.world.Network.SetBlocked(n.process.Machine(), other.process.Machine(), isIsolated)
		c.world.Network.SetBlocked(other.process.Machine(), n.process.Machine(), isIsolated)
	}
}

func (c *cluster) waitUntil(condition func() bool) {
	c.Helper()
	require.True(c, c.world.RunUntil(30*time.Second, condition), "timed out")
}

// waitUntilReady waits until every store has been ready for a second.
func (c *cluster) waitUntilReady() {
	c.Helper()
	deadline := c.world.Now().Add(30 * time.Second)
	for readyCount := 0; readyCount < 10; readyCount++ {
		c.world.RunFor(100 * time.Millisecond)
		for _, n := range c.nodes {
			if err := n.CheckReady(); err != nil {
				require.Less(c, c.world.Now(), deadline, "%s: %v", n.config.ID, err)
				readyCount = 0
			}
		}
	}
}

// sendOrder returns the error text of the reply.
func (c *cluster) sendOrder(id protocol.NodeID, order protocol.Order) string {
	var reply *protocol.OrderReply
	c.controller.SendOrder(id, order, func(received *protocol.OrderReply) { reply = received })
	c.waitUntil(func() bool { return reply != nil })
	return reply.Error
}

func (c *cluster) execute(command protocol.Command) protocol.Result {
	c.Helper()
	var result *protocol.Result
	c.client.Submit(command, func(received protocol.Result) { result = &received })
	c.waitUntil(func() bool { return result != nil })
	return *result
}

// requireStatus executes command and returns its latency.
func (c *cluster) requireStatus(expected protocol.Status, command protocol.Command) time.Duration {
	c.Helper()
	startTime := c.world.Now()
	require.Equal(c, expected, c.execute(command).Status)
	return c.world.Now().Sub(startTime)
}

// submitAll pipelines commands, which must succeed, and returns whether all have completed.
func (c *cluster) submitAll(commands ...protocol.Command) (isComplete func() bool) {
	remainingCount := len(commands)
	for _, command := range commands {
		c.client.Submit(command, func(result protocol.Result) {
			require.Equal(c, protocol.StatusOK, result.Status)
			remainingCount--
		})
	}
	return func() bool { return remainingCount == 0 }
}

func (c *cluster) executeAll(commands ...protocol.Command) {
	c.Helper()
	c.waitUntil(c.submitAll(commands...))
}

// moveLeaders makes n lead every shard.
func (c *cluster) moveLeaders(n *storeNode) {
	c.Helper()
	view := *c.controller.View().View
	view.Version++
	view.Shards = slices.Clone(view.Shards)
	for index := range view.Shards {
		view.Shards[index].PreferredLeader = n.config.ID
	}
	c.controller.SetView(&view)
	for deadline := c.world.Now().Add(30 * time.Second); n.readMetric("roomd_store_led_shards") < len(view.Shards); {
		require.Less(c, c.world.Now(), deadline, "%s does not lead", n.config.ID)
		c.world.RunFor(100 * time.Millisecond)
	}
}

// requireCommits checks that the values of id are exactly those of newCommit for 1 to lastSeq.
func (c *cluster) requireCommits(id protocol.RoomID, lastSeq uint64) {
	c.Helper()
	page := c.execute(newLoad(id, 1, lastSeq)).Page
	require.Equal(c, int(lastSeq), len(page.Entries))
	for index, entry := range page.Entries {
		write := newCommit(id, 1, uint64(index+1)).Batch.Writes[0]
		require.Equal(c, protocol.Entry{Key: write.Key, Value: write.Value}, entry)
	}
}

// readMetric returns the value of a gauge or the sample count of a histogram.
func (n *storeNode) readMetric(name string) int {
	families, _ := n.registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return int(family.Metric[0].GetGauge().GetValue()+family.Metric[0].GetCounter().GetValue()) + int(family.Metric[0].GetHistogram().GetSampleCount())
		}
	}
	panic("no metric is named " + name)
}

func formatRoom(index int) protocol.RoomID { return protocol.RoomID(fmt.Sprint("board/", index)) }

func newAcquire(id protocol.RoomID, owner protocol.Incarnation) protocol.Command {
	return protocol.Command{Operation: protocol.OpAcquire, Room: id, Owner: owner, View: 1, Activation: 1}
}

func newTakeover(owner, replaced protocol.Incarnation, view protocol.ViewVersion) protocol.Command {
	return protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: owner, View: view, Activation: 2, Replace: replaced}
}

// newCommit puts a key of its own, with an incompressible value of 200 bytes.
func newCommit(id protocol.RoomID, epoch protocol.Epoch, seq uint64) protocol.Command {
	value := make([]byte, 200)
	_, _ = rand.NewChaCha8([32]byte{byte(seq), byte(seq >> 8), byte(epoch), byte(id.Hash())}).Read(value)
	writes := []protocol.Write{{Key: fmt.Appendf(nil, "%06d", seq), Value: value}}
	return protocol.Command{Room: id, Epoch: epoch, CommitSeq: seq, Batch: protocol.Batch{Writes: writes}}
}

func newCommits(firstSeq, lastSeq uint64) (commands []protocol.Command) {
	for seq := firstSeq; seq <= lastSeq; seq++ {
		commands = append(commands, newCommit(room, 1, seq))
	}
	return commands
}

func newLoad(id protocol.RoomID, epoch protocol.Epoch, seq uint64) protocol.Command {
	return protocol.Command{Operation: protocol.OpLoad, Room: id, Epoch: epoch, CommitSeq: seq, Range: protocol.KeyRange{MaxBytes: 1 << 30}}
}
