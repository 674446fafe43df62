package membership

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// View is a [protocol.View] with indexes. It is immutable, so loops may share it.
// Callers must not modify the members and slices that its methods return.
type View struct {
	*protocol.View
	byID          map[protocol.NodeID]*protocol.Member
	byIncarnation map[protocol.Incarnation]*protocol.Member
	byRole        map[protocol.Role][]*protocol.Member
	// byRoomType has the active regular hosts, and canariesByRoomType the active canary hosts of the running rollout.
	byRoomType, canariesByRoomType map[string]*hostPool
	schemas                        schemaIndex
	typeSettings                   map[string]protocol.TypeSettings
}

// NewView indexes view, which must not be modified afterwards.
func NewView(view *protocol.View) *View {
	v := &View{
		View:          view,
		byID:          make(map[protocol.NodeID]*protocol.Member, len(view.Members)),
		byIncarnation: make(map[protocol.Incarnation]*protocol.Member, len(view.Members)),
		byRole:        make(map[protocol.Role][]*protocol.Member),
	}
	for index := range view.Members {
		member := &view.Members[index]
		v.byID[member.ID] = member
		v.byIncarnation[member.Incarnation] = member
		v.byRole[member.Role] = append(v.byRole[member.Role], member)
	}
	regularHosts := slicesx.Filter(v.byRole[protocol.RoleHost], func(host *protocol.Member) bool { return !host.IsCanary })
	v.byRoomType = indexHosts(regularHosts, view.HasHostWindows)
	v.canariesByRoomType = indexHosts(slicesx.Filter(v.byRole[protocol.RoleHost], func(host *protocol.Member) bool {
		return host.IsCanary && view.Rollout.HasState(host.Build, protocol.RolloutRunning)
	}), view.HasHostWindows)
	v.schemas = indexSchemas(v.byRole[protocol.RoleHost])
	v.typeSettings = indexTypeSettings(v.byRole[protocol.RoleHost])
	maps.Copy(v.typeSettings, indexTypeSettings(regularHosts))
	return v
}

func indexTypeSettings(hosts []*protocol.Member) map[string]protocol.TypeSettings {
	byName := make(map[string]protocol.TypeSettings)
	for _, host := range slices.SortedStableFunc(slices.Values(hosts), func(a, b *protocol.Member) int { return cmp.Compare(b.JoinedView, a.JoinedView) }) {
		for _, roomType := range host.RoomTypes {
			if _, exists := byName[roomType.Name]; !exists {
				byName[roomType.Name] = roomType.Settings.Decode()
			}
		}
	}
	return byName
}

// IterateTypeSettings yields each room type with its settings on the regular host that joined last, or on such a canary if only those have it.
func (v *View) IterateTypeSettings() iter.Seq2[string, protocol.TypeSettings] {
	return maps.All(v.typeSettings)
}

// FindByID returns the member with id, or nil.
func (v *View) FindByID(id protocol.NodeID) *protocol.Member { return v.byID[id] }

// FindByIncarnation returns the member with incarnation, or nil.
func (v *View) FindByIncarnation(incarnation protocol.Incarnation) *protocol.Member {
	return v.byIncarnation[incarnation]
}

// ListMembers returns the members with role, in any state, in the order of the view.
func (v *View) ListMembers(role protocol.Role) []*protocol.Member { return v.byRole[role] }

func (v *View) hasSystemReplica(id protocol.NodeID) bool {
	return len(v.Shards) > 0 && slices.Contains(v.Shards[protocol.SystemShard].Stores, id)
}

// IsRemoved reports whether v proves the removal of an incarnation that view listedIn listed.
func (v *View) IsRemoved(incarnation protocol.Incarnation, listedIn protocol.ViewVersion) bool {
	return v.Version > listedIn && v.byIncarnation[incarnation] == nil
}
