package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

func TestRetryOfASupersededEpochIsFenced(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA), newTakeover(hostB, hostA, 2), newCommit(room, 2, 1))
	c.requireStatus(protocol.StatusFenced, newCommit(room, 1, 1))
	c.requireStatus(protocol.StatusFenced, newCommit(room, 1, 2))
	c.requireStatus(protocol.StatusFenced, newLoad(room, 1, 0))
	c.requireStatus(protocol.StatusFenced, protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: 1, CommitSeq: 1})
	// The room reached hostB by a takeover, so this transfer is not a retry.
	c.requireStatus(protocol.StatusFenced, protocol.Command{Operation: protocol.OpTransfer, Room: room, Epoch: 1, Owner: hostB, Activation: 1})
}

func TestRetriesHaveNoEffect(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	for _, command := range []protocol.Command{
		newAcquire(room, hostA),
		newCommit(room, 1, 1),
		{Operation: protocol.OpTransfer, Room: room, Epoch: 1, CommitSeq: 1, Owner: hostB, View: 1, Activation: 5},
		{Operation: protocol.OpRelease, Room: room, Epoch: 2, CommitSeq: 1},
	} {
		c.executeAll(command, command)
	}
	expected := &protocol.RoomHeader{Epoch: 2, OwnerView: 1, Activation: 5, CommitSeq: 1}
	require.Equal(t, expected, c.execute(protocol.Command{Operation: protocol.OpInspect, Room: room}).Header)
	c.requireStatus(protocol.StatusFenced, newCommit(room, 2, 2))
}

func TestOnlyANewerViewReplacesAnOwner(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	roundCount := c.nodes[0].readMetric("roomd_store_round_commands")
	result := c.execute(newAcquire(room, hostB))
	require.Equal(t, protocol.StatusOwned, result.Status)
	require.Equal(t, hostA, result.Header.Owner)
	c.requireStatus(protocol.StatusOwned, newTakeover(hostB, hostA, 1))
	require.Equal(t, roundCount, c.nodes[0].readMetric("roomd_store_round_commands"), "a refusal is not logged")

	require.Equal(t, hostB, c.execute(newTakeover(hostB, hostA, 3)).Header.Owner)
	c.requireStatus(protocol.StatusOwned, newTakeover(hostA, hostB, 2))
}

func TestEndedStreamOutlivesDeletionAndRelease(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointBytes: 1000})
	streams := []protocol.StreamState{{Gateway: 9, ID: 4, Ended: true, Watermark: 3}}
	deletion := protocol.Batch{Writes: []protocol.Write{{Kind: protocol.WriteDeleteRange}}, Streams: streams}
	c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1), protocol.Command{Room: room, Epoch: 1, CommitSeq: 2, Batch: deletion})
	c.executeAll(protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: 1, CommitSeq: 2})
	header := c.execute(newAcquire(room, hostB)).Header
	require.EqualValues(t, 2, header.Epoch)
	require.Equal(t, streams, header.Streams)
	require.Equal(t, protocol.Result{}, c.execute(newLoad(room, 2, 2)))
}

func TestCommandsOfARoomKeepTheirOrderAcrossQueues(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	var statuses []protocol.Status
	recordStatus := func(result protocol.Result) { statuses = append(statuses, result.Status) }
	c.client.SubmitBackground(protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: 1}, recordStatus)
	c.client.Submit(newAcquire(room, hostB), recordStatus)
	c.client.Submit(newCommit(room, 2, 1), recordStatus)
	load := newLoad(room, 2, 1)
	load.Range.MaxBytes = storeclient.MaxDataLinkLoadBytes // order holds only within a link
	require.Len(t, c.execute(load).Page.Entries, 1, "a load waits for its commit")
	require.Equal(t, []protocol.Status{protocol.StatusOK, protocol.StatusOK, protocol.StatusOK}, statuses)
}

func TestMassAcquisitionDoesNotStarveCommits(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	var acquires []protocol.Command
	for index := range 20_000 {
		acquires = append(acquires, newAcquire(formatRoom(index), hostB))
	}
	isComplete := c.submitAll(acquires...)
	c.client = c.newClient("other")
	for seq := uint64(1); !isComplete(); seq++ {
		require.Less(t, c.requireStatus(protocol.StatusOK, newCommit(room, 1, seq)), 8*time.Millisecond)
	}
	require.Less(t, c.nodes[0].readMetric("roomd_store_round_commands"), len(acquires)/50, "commands share entries")
}

func TestStaleLeaderDoesNotConfirmAnEpoch(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	staleClient := c.client
	c.client = c.newClient("other")
	c.nodes[0].process.Pause()
	c.setIsolated(c.nodes[0], true)
	c.executeAll(newTakeover(hostB, hostA, 2))
	c.nodes[0].process.Resume()
	c.client = staleClient
	require.Equal(t, hostB, c.execute(protocol.Command{Operation: protocol.OpInspect, Room: room}).Header.Owner)
}
