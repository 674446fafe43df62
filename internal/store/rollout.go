package store

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// countRolloutRooms returns nil unless the rollout tracks rooms. It counts the rooms of removed hosts
// too, so the count does not fall while the rooms of a canary host that has crashed wait for another.
func (s *Store) countRolloutRooms() *protocol.RolloutRooms {
	if s.agent == nil || s.agent.View() == nil || !s.agent.View().Rollout.TracksRooms() {
		return nil
	}
	view := s.agent.View()
	isNoRegularHost := func(owner protocol.Incarnation) bool {
		host := view.FindByIncarnation(owner)
		return host == nil || host.IsCanary
	}
	rooms := &protocol.RolloutRooms{RolloutTime: view.Rollout.Time}
	for _, shard := range slices.Sorted(maps.Keys(s.leaders)) {
		if shard != protocol.SystemShard {
			roomCount := s.rooms.CountOwnedRooms(shard, isNoRegularHost)
			rooms.Shards = append(rooms.Shards, protocol.ShardRoomCount{Shard: shard, RoomCount: uint64(roomCount)})
		}
	}
	return rooms
}
