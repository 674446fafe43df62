package store_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/membershiptest"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func startOnDisk(id protocol.NodeID, directory string) (*store.Store, error) {
	config := store.Config{Config: node.Config{ID: id, ListenAddress: "store:1"}, DataDir: directory}
	return store.Start(simenv.NewWorld(1).NewProcess("store"), config)
}

func TestUnusableDataDirectoryIsRefused(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "data")
	first, err := startOnDisk("store-0", directory)
	require.NoError(t, err)
	_, err = startOnDisk("store-0", directory)
	require.ErrorContains(t, err, directory+": it is in use")
	first.Close()

	_, err = startOnDisk("store-1", directory)
	require.ErrorContains(t, err, `it belongs to node "store-0", not to "store-1"`)
	_, err = startOnDisk("store-0", filepath.Join(directory, "IDENTITY"))
	require.ErrorContains(t, err, "not a directory")

	content := []byte{99, 1, 2, 3}
	content = append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(content)), content...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "IDENTITY"), content, 0o600))
	_, err = startOnDisk("store-0", directory)
	require.ErrorContains(t, err, "format version 99")
}

func TestStoreRefusesAnotherClusterEvenWithOneCorruptIdentity(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	n := c.nodes[0]
	c.powerOff(n)
	flipByte(t, n.disk, dataDir+"/IDENTITY", 20)
	c.startNode(n)
	c.waitUntilReady()
	_, err := n.disk.Stat(dataDir + "/room-state.corrupt-1")
	require.ErrorIs(t, err, os.ErrNotExist)
	order := protocol.Order{Kind: protocol.OrderBootstrap, View: &protocol.View{Cluster: 8, Version: 1}}
	require.Contains(t, c.sendOrder(n.config.ID, order), "belongs to cluster 0000000000000007")
}

// A controller takes view 1 for an unfinished initialization, and would make voters of emptied stores.
func TestStoreRemembersThatInitializationFinished(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.controller.AddMember(protocol.Member{ID: "host-0", Role: protocol.RoleHost, Incarnation: hostA})
	c.world.RunFor(time.Second)
	c.controllerProcess.PowerOff()
	n := c.nodes[0]
	c.powerOff(n)
	c.startNode(n)
	require.EqualValues(t, 2, n.GetViewVersion())
}

// readFormatVersion returns the byte after the checksum of n's identity file.
func readFormatVersion(t *testing.T, n *storeNode) int {
	file, err := n.disk.Open(dataDir + "/IDENTITY")
	require.NoError(t, err)
	var version [1]byte
	_, err = file.ReadAt(version[:], 8)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return int(version[0])
}

// Releases up to 0.3.0 skip the cluster's format, and open every directory of version 1 or 2.
func TestDirectoryVersionRisesWithTheClusterFormat(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	n := c.nodes[0]
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatRollouts})
	c.world.RunFor(time.Second)
	require.Equal(t, 1, readFormatVersion(t, n))

	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatEpochPrefixes})
	c.world.RunFor(time.Second)
	c.powerOff(n)
	require.Equal(t, 3, readFormatVersion(t, n))
	c.startNode(n)
	c.waitUntilReady()
}

// "roomd dev" and deployment scripts run init at every start.
func TestStoreJoinsNoNewClusterBesideRenamedFiles(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	n := c.nodes[0]
	for _, stopped := range c.nodes {
		c.powerOff(stopped)
	}
	c.controllerProcess.Kill()
	c.controller = membershiptest.Start(c.world.NewProcess("controller"), "controller:1", nil)
	flipByte(t, n.disk, dataDir+"/IDENTITY", 20)
	flipByte(t, n.disk, dataDir+"/IDENTITY.copy", 20)
	c.startNode(n)
	c.waitUntil(func() bool { return len(c.controller.Registrations) == 1 })
	order := protocol.Order{Kind: protocol.OrderBootstrap, View: &protocol.View{
		Cluster: 8, Version: 1, Members: []protocol.Member{c.controller.Registrations[n.config.ID]},
		Shards: []protocol.ShardPlacement{{Stores: []protocol.NodeID{n.config.ID}}},
	}}
	require.Contains(t, c.sendOrder(n.config.ID, order), dataDir+"/room-state.corrupt-1")

	require.NoError(t, n.disk.RemoveAll(dataDir+"/room-state.corrupt-1"))
	require.NoError(t, n.disk.RemoveAll(dataDir+"/raft-log.corrupt-1"))
	require.Empty(t, c.sendOrder(n.config.ID, order))
}

func TestIdentityFileLosesTheIDOfAnIsolatedRoom(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	n := c.nodes[2]
	updateView := func(update func(*protocol.View)) {
		view := *c.controller.View().View
		view.Version++
		update(&view)
		c.controller.SetView(&view)
		c.world.RunFor(5 * time.Second)
	}
	hasRoomID := func() bool {
		data, err := n.disk.UnsafeGetFileDataBuffer(dataDir + "/IDENTITY")
		require.NoError(t, err)
		return bytes.Contains(data, []byte(room))
	}
	isolated := []protocol.IsolatedRoom{{Room: room}}
	updateView(func(view *protocol.View) { view.IsolatedRooms = isolated })
	require.True(t, hasRoomID())
	updateView(func(view *protocol.View) { view.IsolatedRooms = nil })
	require.False(t, hasRoomID(), "after the release")

	updateView(func(view *protocol.View) {
		view.IsolatedRooms = isolated
		view.Shards = slices.Repeat([]protocol.ShardPlacement{{Stores: []protocol.NodeID{"store-0", "store-1"}, PreferredLeader: "store-0"}}, len(view.Shards))
	})
	require.True(t, hasRoomID())
	require.Empty(t, c.sendOrder(n.config.ID, protocol.Order{Kind: protocol.OrderEraseStore}))
	require.False(t, hasRoomID(), "after the erasure of the store")
}
