package replication

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

const logDirectory = "/log"

// testCluster is a set of stores in virtual time.
type testCluster struct {
	t         testing.TB
	world     *simenv.World
	stores    []*testStore
	view      *protocol.View
	witnesses []*testWitness
	// rollBackWitnesses restarts every witness from a copy of its disk as of the bootstrap, which has no later commit.
	rollBackWitnesses func()
	// history holds, for each shard, every value that any replica has applied.
	history         map[protocol.ShardID][]uint64
	lastValue       uint64
	checkpointBytes int
	// omitsReplicatedCommits makes the witnesses answer like release 0.6.0, so that two old disks must be caught by the other rules.
	omitsReplicatedCommits bool
}

type testStore struct {
	cluster    *testCluster
	id         protocol.NodeID
	disk       testDisk
	memory     *continuity.Buffer
	isDiskFull bool
	// hasAmbiguousErrors omits ErrStateUnchanged from the errors of snapshots.
	hasAmbiguousErrors bool
	restoreCount       int
	// installationError, unless it is nil, is the result of each commit of a snapshot.
	installationError error
	// checkChunk, unless it is nil, returns the result of writing a chunk of a snapshot.
	checkChunk func() error
	// initialDiskLatency, unless it is zero, applies to each new process from its first write.
	initialDiskLatency time.Duration
	// savedView, unless it is nil, is the view with which each new process starts, as if from an old disk.
	savedView *protocol.View
	// growthRecord is [Config.KnownCommits]. It is not part of the disk.
	growthRecord          protocol.CommitPositions
	isCutOffFromWitnesses bool
	// machineName, unless it is empty, replaces id as the name of the machine.
	machineName string
	clockOffset time.Duration

	process *simenv.Process
	machine *testMachine
	node    *Node
}

// newCluster creates stopped stores with empty disks. Shard i is placed on replicaCount
// consecutive stores, and prefers the first of them, which is store i.
func newCluster(t testing.TB, seed uint64, storeCount, shardCount, replicaCount int) *testCluster {
	c := &testCluster{
		t: t, world: simenv.NewWorld(seed), view: &protocol.View{Version: 1, Format: protocol.Format6},
		history: map[protocol.ShardID][]uint64{}, checkpointBytes: 16 << 10,
	}
	for range witnessAddresses {
		c.addWitness(seed)
	}
	for index := range storeCount {
		s := &testStore{cluster: c, id: protocol.NodeID(fmt.Sprintf("store-%d", index)), disk: newTestDisk()}
		s.memory = &continuity.Buffer{}
		c.stores = append(c.stores, s)
		c.view.Members = append(c.view.Members, protocol.Member{ID: s.id, Role: protocol.RoleStore, Address: s.getAddress()})
	}
	for shard := range shardCount {
		first := shard % storeCount
		c.view.Shards = append(c.view.Shards, newPlacement(slices.Concat(c.stores, c.stores)[first:first+replicaCount]))
	}
	return c
}

// startCluster returns a running cluster that has applied a value in each shard.
func startCluster(t testing.TB, storeCount, shardCount, replicaCount int) *testCluster {
	c := newCluster(t, 1, storeCount, shardCount, replicaCount)
	c.bootstrap()
	return c
}

// startTriple returns a running cluster with one shard on three stores, the first of which leads.
func startTriple(t testing.TB) (cluster *testCluster, a, b, c *testStore) {
	cluster = startCluster(t, 3, 1, 3)
	return cluster, cluster.stores[0], cluster.stores[1], cluster.stores[2]
}

func newPlacement(stores []*testStore) protocol.ShardPlacement {
	placement := protocol.ShardPlacement{PreferredLeader: stores[0].id}
	for _, s := range stores {
		placement.Stores = append(placement.Stores, s.id)
	}
	return placement
}

func (c *testCluster) bootstrap() {
	for _, s := range c.stores {
		s.start()
		s.node.Bootstrap(c.view, func(err error) { require.NoError(c.t, err) })
	}
	c.waitUntilSettled()
	for _, s := range c.stores {
		s.reportToWitnesses()
	}
	c.rollBackWitnesses = c.saveWitnessImages()
}

// changePlacement makes the next view, which prefers the first of stores, without publishing it.
func (c *testCluster) changePlacement(shard protocol.ShardID, stores ...*testStore) {
	view := *c.view
	view.Version, view.Shards = view.Version+1, slices.Clone(view.Shards)
	view.Shards[shard] = newPlacement(stores)
	c.view = &view
}

func (c *testCluster) publishView() {
	for _, s := range c.stores {
		s.deliverView()
	}
}

func (c *testCluster) setPlacement(shard protocol.ShardID, stores ...*testStore) {
	c.changePlacement(shard, stores...)
	c.publishView()
}

// findLeader returns the running store that leads shard in the highest term, or nil.
func (c *testCluster) findLeader(shard protocol.ShardID) (leader *testStore) {
	for _, s := range c.stores {
		if s.isRunning() && s.node.IsLeader(shard) && (leader == nil || s.node.GetTerm(shard) > leader.node.GetTerm(shard)) {
			leader = s
		}
	}
	return leader
}

// waitUntil polls condition every few milliseconds of virtual time.
func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.world.Elapsed() + timeout; !condition(); c.world.RunFor(5 * time.Millisecond) {
		if c.world.Elapsed() >= deadline {
			c.t.Fatalf("timeout of %v while waiting until %s\n%s", timeout, description, c.formatStatus())
		}
	}
}

func (c *testCluster) formatStatus() string {
	var text strings.Builder
	fmt.Fprintf(&text, "placement: %v\n", c.view.Shards)
	for _, s := range c.stores {
		for _, status := range s.node.GetStatus() {
			fmt.Fprintf(&text, "%s, replica %d: %+v %v\n", s.id, s.getReplicaID(status.Shard), status, s.node.groups[status.Shard].configuration)
		}
	}
	return text.String()
}

// commitValues proposes until count values have been acknowledged.
func (c *testCluster) commitValues(shard protocol.ShardID, count int) {
	c.t.Helper()
	for range count {
		proposal := &testProposal{err: ErrNotLeader}
		c.waitUntil(10*time.Second, "a value commits", func() bool {
			if leader := c.findLeader(shard); leader != nil && proposal.err != nil {
				proposal = leader.propose(shard)
			}
			return proposal.isApplied
		})
	}
}

// waitUntilSettled waits until every shard matches its placement, accepts writes, and
// has its whole history on exactly its stores.
func (c *testCluster) waitUntilSettled() {
	c.t.Helper()
	isSettled := func() bool {
		for shard := range c.view.Shards {
			if slices.ContainsFunc(c.stores, func(s *testStore) bool { return s.isRunning() && !s.isSettled(protocol.ShardID(shard)) }) {
				return false
			}
		}
		return true
	}
	c.waitUntil(30*time.Second, "the cluster settles", isSettled)
	for shard := range c.view.Shards {
		c.commitValues(protocol.ShardID(shard), 1)
	}
	c.waitUntil(30*time.Second, "the cluster settles", isSettled)
}

func (s *testStore) isSettled(shard protocol.ShardID) bool {
	placement, g := s.cluster.view.Shards[shard], s.node.groups[shard]
	if !slices.Contains(placement.Stores, s.id) {
		return g == nil && len(s.machine.values[shard]) == 0
	}
	if g == nil || len(s.machine.values[shard]) != len(s.cluster.history[shard]) || s.node.GetLeader(shard) != placement.PreferredLeader {
		return false
	}
	status := g.getStatus()
	return status.WaitReason == "" && len(g.configuration.Replicas) == len(placement.Stores) && !g.configuration.isJoint() &&
		s.machine.readerCount == 0 && len(s.machine.hasWriter) == 0 && slices.Equal(s.machine.values[shard], s.cluster.history[shard]) &&
		(s.id != placement.PreferredLeader || len(status.CurrentVoters) == len(placement.Stores))
}

// requireUnavailable checks that shard gets no leader and applies nothing new.
func (c *testCluster) requireUnavailable(shard protocol.ShardID) {
	c.t.Helper()
	valueCount := len(c.history[shard])
	c.world.RunFor(time.Second)
	require.False(c.t, c.world.RunUntil(5*time.Second, func() bool { return c.findLeader(shard) != nil }), c.formatStatus())
	require.Len(c.t, c.history[shard], valueCount)
}

func (c *testCluster) blockRoute(from, to *testStore) {
	c.world.Network.SetBlocked(from.getMachineName(), to.getMachineName(), true)
}

func (c *testCluster) isolate(s *testStore) {
	for _, other := range c.stores {
		c.blockRoute(s, other)
		c.blockRoute(other, s)
	}
}

func (s *testStore) getMachineName() string { return cmp.Or(s.machineName, string(s.id)) }

func (s *testStore) getAddress() string { return s.getMachineName() + ":7000" }

func (s *testStore) isRunning() bool { return !s.process.IsDead() && !s.process.IsPaused() }

func (s *testStore) getReplicaID(shard protocol.ShardID) protocol.ReplicaID {
	return s.node.groups[shard].id
}

func (s *testStore) getStatus(shard protocol.ShardID) protocol.ReplicaStatus {
	return s.node.groups[shard].getStatus()
}

func (s *testStore) start() {
	c := s.cluster
	s.process = c.world.NewProcess(s.getMachineName())
	s.process.ClockOffset = s.clockOffset
	if s.initialDiskLatency != 0 {
		s.process.DiskLatency = simenv.Latency{Min: s.initialDiskLatency, Max: s.initialDiskLatency}
	}
	s.machine = &testMachine{
		testStore: s, values: map[protocol.ShardID][]uint64{},
		isLeader: map[protocol.ShardID]bool{}, hasWriter: map[protocol.ShardID]bool{},
	}
	identity := protocol.Identity{Node: s.id, Role: protocol.RoleStore, Incarnation: protocol.NewIncarnation(s.process.Rand())}
	config := Config{
		Endpoint:         link.NewEndpoint(s.process, identity, nil, slog.New(slog.DiscardHandler)),
		AdvertiseAddress: s.getAddress(),
		FS:               errorfs.Wrap(s.disk.log, errorfs.InjectorFunc(s.injectDiskError)),
		Directory:        logDirectory,
		Memory:           s.memory,
		Witnesses:        c.listWitnessAddresses(),
		OnGrowth:         func(commits protocol.CommitPositions) { s.growthRecord = commits },
		KnownCommits:     s.growthRecord,
		StateMachine:     s.machine,
		SegmentSize:      4 << 10,
		CheckpointBytes:  c.checkpointBytes,
	}
	for _, shard := range slices.Sorted(maps.Keys(s.disk.shards)) {
		config.Positions = append(config.Positions, s.disk.shards[shard].position)
		s.machine.values[shard] = s.disk.shards[shard].values
	}
	var err error
	s.node, err = Open(config)
	require.NoError(c.t, err)
	_, err = config.Endpoint.Listen(s.getAddress(), s.node.AcceptLink)
	require.NoError(c.t, err)
	s.node.SetView(cmp.Or(s.savedView, c.view))
	s.startReporting()
}

func (s *testStore) injectDiskError(operation errorfs.Op) error {
	if s.isDiskFull && (operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileWriteAt && operation.Offset%2 == 0) {
		return syscall.ENOSPC
	}
	return nil
}

func (s *testStore) deliverView() {
	node, view := s.node, s.cluster.view
	s.process.Post(func() { node.SetView(view) })
}

// kill ends the process and keeps its unsynced writes.
func (s *testStore) kill() {
	if !s.process.IsDead() {
		s.process.Kill()
		s.node.Close()
	}
}

// powerOff ends the process silently and loses its unsynced writes and its shared memory.
func (s *testStore) powerOff() {
	if !s.process.IsDead() {
		s.process.PowerOff()
		s.node.Close()
	}
	s.disk, s.memory = s.disk.clone(), &continuity.Buffer{}
}

// restart starts a process that has no evidence from the last one, as in a new container.
func (s *testStore) restart() {
	s.kill()
	s.memory = &continuity.Buffer{}
	s.start()
}

func (s *testStore) restartWithDisk(disk testDisk) {
	s.powerOff()
	s.disk = disk.clone()
	s.start()
}

// flipLogBit inverts one random bit in a random file of the log.
func (s *testStore) flipLogBit() {
	t, random := s.cluster.t, s.cluster.world.Rand()
	names, _ := s.disk.log.List(logDirectory)
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	file, err := s.disk.log.OpenReadWrite(logDirectory+"/"+names[random.IntN(len(names))], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	offset, data := random.Int64N(info.Size()+1), []byte{0}
	_, _ = file.ReadAt(data, offset) // at the end of the file, the byte is appended
	data[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func (s *testStore) propose(shard protocol.ShardID) *testProposal {
	s.cluster.lastValue++
	proposal := &testProposal{value: s.cluster.lastValue}
	proposal.err = s.node.Propose(shard, binary.LittleEndian.AppendUint64(nil, proposal.value), proposal)
	return proposal
}

type testRead struct {
	isDone bool
	err    error
}

// read starts a read barrier, and checks that it is linearizable if it succeeds.
func (s *testStore) read(shard protocol.ShardID) *testRead {
	read, machine, minCount := &testRead{}, s.machine, len(s.cluster.history[shard])
	s.node.ReadBarrier(shard, func(err error) {
		machine.check(!read.isDone, shard, "a read barrier completed twice")
		machine.check(err != nil || len(machine.values[shard]) >= minCount, shard, "a read was stale")
		*read = testRead{isDone: true, err: err}
	})
	return read
}
