package membership

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// schemaIndex finds the hosts for a room whose schema a canary host has raised.
type schemaIndex struct {
	// regular has the highest schema of each room type among the regular hosts, in any state.
	regular map[string]uint32
	// revertingCanaries has the active canary hosts that can revert each room type. They can have any
	// build, so a corrected one can revert the rooms on which the build of the rollout has failed.
	revertingCanaries map[string]*hostPool
}

func indexSchemas(hosts []*protocol.Member) schemaIndex {
	index := schemaIndex{regular: map[string]uint32{}, revertingCanaries: map[string]*hostPool{}}
	canariesByType := map[string][]*protocol.Member{}
	for _, host := range hosts {
		for _, roomType := range host.RoomTypes {
			if !host.IsCanary {
				index.regular[roomType.Name] = max(index.regular[roomType.Name], roomType.Schema)
			} else if host.State == protocol.MemberActive && roomType.Settings.Decode().CanRevert {
				canariesByType[roomType.Name] = append(canariesByType[roomType.Name], host)
			}
		}
	}
	for typeName, canaries := range canariesByType {
		index.revertingCanaries[typeName] = newHostPool(typeName, canaries, false)
	}
	return index
}

// GetRegularSchema returns the highest schema of room's type that a regular host reads, or zero.
func (v *View) GetRegularSchema(room protocol.RoomID) uint32 { return v.schemas.regular[room.Type()] }

// GetRegularSchemas is like GetRegularSchema, for each room type. The result is immutable.
func (v *View) GetRegularSchemas() map[string]uint32 { return v.schemas.regular }

// NeedsCanary reports whether an unfinished rollout has raised a schema, regular hosts run the type of room, and none of them reads schema.
// After a finish or a rolling restart, the application may have written what no revert can convert, so the room waits for a regular host.
func (v *View) NeedsCanary(room protocol.RoomID, schema uint32) bool {
	if schema == 0 || !v.Rollout.TracksRooms() {
		return false
	}
	regularSchema, isKnown := v.schemas.regular[room.Type()]
	return isKnown && schema > regularSchema
}

// MayRevert reports whether host may acquire room, which has schema, in order to return it to the regular hosts.
func (v *View) MayRevert(host *protocol.Member, room protocol.RoomID, schema uint32) bool {
	return host.IsCanary && v.NeedsCanary(room, schema) && slices.ContainsFunc(host.RoomTypes, func(t protocol.RoomType) bool {
		return t.Name == room.Type() && t.Schema >= schema && t.Settings.Decode().CanRevert
	})
}

// TracksRoom reports whether room, which has schema, must go to [protocol.RolloutOwner] instead of being released.
func (v *View) TracksRoom(room protocol.RoomID, schema uint32) bool {
	return v.Rollout.TracksRooms() && schema > v.GetRegularSchema(room)
}
