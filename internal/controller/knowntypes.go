package controller

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// recordRoomTypes completes [protocol.View.KnownTypes]. It includes the current members, which an earlier controller may have admitted.
// No type is ever forgotten, because nothing tells the removal of a type from an outage of its hosts.
func (d *draft) recordRoomTypes() {
	d.KnownTypes = slices.Clip(d.cluster.view.KnownTypes)
	for _, members := range [][]protocol.Member{d.cluster.view.Members, d.Members} {
		for index := range members {
			for _, roomType := range members[index].RoomTypes {
				if !slices.Contains(d.KnownTypes, roomType.Name) {
					d.KnownTypes = append(d.KnownTypes, roomType.Name)
				}
			}
		}
	}
}
