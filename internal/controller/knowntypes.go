package controller

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// absentTypes has the time since which each known room type has had no host. It is
// not stored, so a new term extends a type's retention and never shortens it.
type absentTypes map[string]env.Instant

// recordRoomTypes completes [protocol.View.KnownTypes]. It includes the current members, which an earlier controller may have admitted.
// It drops a type after [protocol.TypeRetention] without a host. That time restarts while there is no host at all, which is an outage.
func (d *draft) recordRoomTypes(previous absentTypes, now env.Instant) absentTypes {
	hostedTypes := listRoomTypes(d.cluster.view.Members, d.Members)
	absent := absentTypes{}
	d.KnownTypes = slices.Clip(hostedTypes)
	for _, name := range d.cluster.view.KnownTypes {
		if slices.Contains(hostedTypes, name) {
			continue
		}
		startTime, isFound := previous[name]
		if !isFound || len(hostedTypes) == 0 {
			startTime = now
		}
		absent[name] = startTime
		if now.Sub(startTime) < protocol.TypeRetention {
			d.KnownTypes = append(d.KnownTypes, name)
		} else {
			d.hasExpiredType = true
		}
	}
	return absent
}

// listRoomTypes returns each name once.
func listRoomTypes(memberLists ...[]protocol.Member) (names []string) {
	for _, members := range memberLists {
		for index := range members {
			for _, roomType := range members[index].RoomTypes {
				if !slices.Contains(names, roomType.Name) {
					names = append(names, roomType.Name)
				}
			}
		}
	}
	return names
}
