package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// recordingHost counts Activate messages and acts on none.
type recordingHost map[protocol.Activate]int

func (h recordingHost) OnMessage(_ *link.Link, message protocol.Message) {
	h[*message.(*protocol.Activate)]++
}

func (recordingHost) OnClose(*link.Link, error) {}

func (c *cluster) addHost(id string, incarnation protocol.Incarnation) recordingHost {
	host := recordingHost{}
	listener, err := c.newEndpoint(id, incarnation).Listen(id+":1", func(*link.Link) link.Handler { return host })
	require.NoError(c, err)
	c.controller.AddMember(protocol.Member{
		ID: protocol.NodeID(id), Role: protocol.RoleHost, Incarnation: incarnation, Address: listener.Addr(),
		Weight: 1, RoomTypes: []protocol.RoomType{{Name: "board"}},
	})
	return host
}

// newAlarmCommands makes hostA create the room id, set its alarm and release it.
func (c *cluster) newAlarmCommands(id protocol.RoomID, delay time.Duration) []protocol.Command {
	acquire := newAcquire(id, hostA)
	acquire.View = c.controller.View().Version
	metadata := &protocol.RoomMetadata{AlarmTime: c.controllerProcess.WallTime().Add(delay).UnixMilli()}
	return []protocol.Command{
		acquire,
		{Room: id, Epoch: 1, CommitSeq: 1, Batch: protocol.Batch{Metadata: metadata}},
		{Operation: protocol.OpRelease, Room: id, Epoch: 1, CommitSeq: 1},
	}
}

func TestAlarmActivatesAReleasedRoomAlsoAfterAFailover(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	host := c.addHost("host-a", hostA)
	c.executeAll(c.newAlarmCommands(room, 3*time.Second)...)
	c.powerOff(c.nodes[0])
	c.world.RunFor(2900 * time.Millisecond)
	require.Empty(t, host)
	c.world.RunFor(250 * time.Millisecond)
	require.Equal(t, recordingHost{{Room: room}: 1}, host)
	c.world.RunFor(3 * time.Second)
	require.Equal(t, recordingHost{{Room: room}: 2}, host)
}

func TestOverdueAlarmOfAnOwnedRoomGoesToItsOwner(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	owner, other := c.addHost("host-a", hostA), c.addHost("host-b", hostB)
	c.executeAll(c.newAlarmCommands(room, 0)[:2]...)
	c.world.RunFor(900 * time.Millisecond)
	require.Empty(t, owner)
	c.world.RunFor(time.Second)
	require.Equal(t, recordingHost{{Room: room, Owner: hostA}: 1}, owner)
	require.Empty(t, other)
}

func TestRoomOfARemovedOwnerIsActivatedWithoutAGateway(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.addHost("host-a", hostA)
	survivor := c.addHost("host-b", hostB)
	c.executeAll(newAcquire(room, hostA), newAcquire(protocol.SystemRoom, hostA))
	c.executeAll(protocol.Command{Operation: protocol.OpAcquire, Room: "board/owner-of-a-later-view", Owner: 105, View: 1000})
	c.world.RunFor(time.Second)
	require.Empty(t, survivor)

	c.controller.RemoveMember("host-a")
	c.world.RunFor(time.Second)
	c.executeAll(newTakeover(hostB, hostA, c.controller.View().Version))
	c.world.RunFor(5 * time.Second)
	require.Equal(t, recordingHost{{Room: room, Owner: hostA}: 1}, survivor)
}

func TestOverdueAlarmsAreActivatedAtABoundedRate(t *testing.T) {
	const roomCount = 10_000
	c := startCluster(t, 1, store.Config{CheckpointInterval: time.Second})
	var commands []protocol.Command
	for index := range roomCount {
		commands = append(commands, c.newAlarmCommands(formatRoom(index), -time.Hour)...)
	}
	for index := range 500 {
		commands = append(commands, c.newAlarmCommands(protocol.RoomID(fmt.Sprint("unknown-type/", index)), -2*time.Hour)...)
	}
	c.executeAll(commands...)
	host := c.addHost("host-a", hostA)
	c.world.RunFor(2 * time.Second)
	require.LessOrEqual(t, len(host), 2*store.DefaultActivationRate+store.DefaultActivationRate/10)
	c.world.RunFor(10 * time.Second)
	require.Equal(t, roomCount, len(host))
}

func TestRoomOfARemovedOwnerIsNotActivatedDuringABacklog(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.addHost("host-a", hostA)
	survivor := c.addHost("host-b", hostB)
	c.executeAll(newAcquire(room, hostA))
	for _, n := range c.nodes {
		n.process.DiskLatency.Min = 200 * time.Millisecond
	}
	var commands []protocol.Command
	for index := range 10_000 {
		commands = append(commands, newAcquire(formatRoom(index), hostB))
	}
	isComplete := c.submitAll(commands...)
	c.world.RunFor(50 * time.Millisecond)
	c.controller.RemoveMember("host-a")
	c.world.RunFor(900 * time.Millisecond)
	require.Empty(t, survivor)
	c.waitUntil(func() bool { return isComplete() && len(survivor) == 1 })
}

func TestOwnerScanRestartsAfterTheOwnerAtItsCursorHasLostItsLastRoom(t *testing.T) {
	const otherRoom protocol.RoomID = "board/other"
	require.Less(t, hostA, hostB)
	c := startCluster(t, 1, store.Config{ActivationRate: 1}) // The scan pauses for a second after each entry.
	c.addHost("host-a", hostA)
	c.addHost("host-b", hostB)
	c.executeAll(newAcquire(room, hostB), newAcquire(otherRoom, hostA))
	c.controller.RemoveMember("host-b")
	c.world.RunFor(200 * time.Millisecond)
	c.executeAll(newTakeover(hostA, hostB, c.controller.View().Version))

	survivor := c.addHost("host-c", hostB+1)
	c.controller.RemoveMember("host-a")
	c.world.RunFor(5 * time.Second)
	require.Contains(t, survivor, protocol.Activate{Room: otherRoom, Owner: hostA})
}
