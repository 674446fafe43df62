package host

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// tombstoneTable has the latest tombstone that came with a room of each shard.
type tombstoneTable map[protocol.ShardID]*protocol.Tombstone

// addTombstone ignores a tombstone that is nil or superseded.
func (t tombstoneTable) addTombstone(shard protocol.ShardID, tombstone *protocol.Tombstone) {
	if tombstone != nil && tombstone.Revision > t.getTombstone(shard).Revision {
		t[shard] = tombstone
	}
}

// getTombstone returns a tombstone that covers every pruned predecessor of the host's rooms in shard.
func (t tombstoneTable) getTombstone(shard protocol.ShardID) protocol.Tombstone {
	if tombstone := t[shard]; tombstone != nil {
		return *tombstone
	}
	return protocol.Tombstone{}
}

func checkHostState(metadata *protocol.RoomMetadata) error {
	if _, err := metadata.DecodeHostState(); err != nil {
		return fmt.Errorf("the room's host state is not in format %d", protocol.HostStateFormat)
	}
	return nil
}

func (r *room) getHostState() protocol.HostState {
	state, _ := r.getMetadata().DecodeHostState() // startServing has checked it
	return state
}

func (r *room) getShard() protocol.ShardID {
	return r.id.Shard(max(r.host.agent.View().DataShardCount(), 1))
}

// getPrunedView returns the oldest view under which the room can accept a new stream.
func (r *room) getPrunedView() protocol.ViewVersion {
	return max(r.getHostState().PrunedView, r.host.tombstones.getTombstone(r.getShard()).PrunedView)
}

// editHostState applies edit to the state that the next commit writes.
func (r *room) editHostState(edit func(*protocol.HostState)) {
	state := r.getHostState()
	edit(&state)
	r.ensureActivity().pipeline.EditMetadata(&r.header).HostState = wire.Append(nil, &state)
}

// saveLostPeriods takes the periods that came with the room. A late message from before a recovery cannot remove that one's.
func (r *room) saveLostPeriods(periods []protocol.LostPeriod) {
	known := r.host.lostPeriods[r.getShard()]
	for _, period := range periods {
		if !slices.Contains(known, period) {
			known = append(slices.Clip(known), period)
			r.host.lostPeriods[r.getShard()] = known
		}
	}
}

// getHistory allocates nothing if the room has had no restore or abort of one, no provenance, and its shard no lost period.
func (r *room) getHistory() *protocol.RoomHistory {
	state, periods := r.getHostState(), r.host.lostPeriods[r.getShard()]
	if state.LastRestore.Epoch == 0 && state.AbortEpoch == 0 && len(periods) == 0 && state.Provenance == (protocol.Provenance{}) {
		return r.host.emptyHistory
	}
	history := state.GetHistory(periods)
	history.Cluster = r.host.emptyHistory.Cluster
	return &history
}
