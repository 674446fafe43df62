package controller

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/roomisolation"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// updateIsolation completes the delta once its changes to the members are final.
func (d *draft) updateIsolation(wallTime time.Time) {
	d.cluster.evidence.AddEvidence(&d.ViewDelta, d.cluster.view, wallTime)
	roomisolation.CompleteDelta(&d.ViewDelta, d.cluster.view.IsolatedRooms, wallTime)
	for _, entry := range d.IsolatedRooms {
		d.config.Logger.Warn("isolating a room", "room", entry.Room, "confirmed", entry.IsConfirmed, "cause", entry.Cause)
	}
}

func (d *draft) isolateRoom(request admin.IsolateRequest) (struct{}, error) {
	if err := checkRoomID(request.Room); err != nil {
		return struct{}{}, err
	}
	d.IsolatedRooms = append(d.IsolatedRooms, protocol.IsolatedRoom{Room: request.Room, IsConfirmed: true, Cause: request.Cause})
	return struct{}{}, nil
}

func (d *draft) releaseRoom(request admin.ReleaseRequest) (admin.ReleaseResult, error) {
	d.ReleasedRooms = append(d.ReleasedRooms, request.Room)
	return admin.ReleaseResult{Room: request.Room, WasIsolated: d.cluster.view.FindIsolatedRoom(request.Room) != nil}, nil
}

// describeIsolation adds rooms to status. Suspects are no problem, because any killed host leaves some.
func describeIsolation(status *admin.Status, rooms []protocol.IsolatedRoom) {
	for _, entry := range rooms {
		status.IsolatedRooms = append(status.IsolatedRooms, admin.IsolatedRoom{
			Room: entry.Room, IsConfirmed: entry.IsConfirmed, Cause: entry.Cause, Time: time.UnixMilli(entry.Time).UTC(),
		})
	}
	confirmed := slicesx.Filter(rooms, func(entry protocol.IsolatedRoom) bool { return entry.IsConfirmed })
	if len(confirmed) > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("room %q is isolated until it is released (%d in total): %s",
			confirmed[0].Room, len(confirmed), confirmed[0].Cause))
	}
}
