package backup

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxShardOmissions bounds a shard's omissions, unless more are unfinished.
const maxShardOmissions = 2 * maxConcurrentRooms

// Omission is a period in which the snapshots of a continuous backup lack a room, because its restore had not finished
// or its versions have been erased.
type Omission struct {
	Room protocol.RoomID `json:"room"`
	// Start is the time up to which the backup has the room's acknowledged commits. It is zero if the backup has no state of the room.
	Start time.Time `json:"start,omitzero"`
	// End is the time of the room's next version, and zero until there is one.
	End      time.Time `json:"end,omitzero"`
	IsErased bool      `json:"erased,omitempty"`
}

// containsTime reports whether the room's state at that time may be more than maxStateAge older.
func (o Omission) containsTime(at time.Time) bool {
	return at.After(o.Start.Add(maxStateAge)) && (o.End.IsZero() || at.Before(o.End))
}

// snapshotRooms describes the rooms of one snapshot.
type snapshotRooms struct {
	isBase         bool
	restoringRooms []protocol.RoomID
	// isStillOmitted has the rooms with an unfinished Omission, of which the snapshot has no version so far.
	isStillOmitted map[protocol.RoomID]bool
}

func (p *shardProgress) newSnapshotRooms(isBase bool) snapshotRooms {
	rooms := snapshotRooms{isBase: isBase, isStillOmitted: map[protocol.RoomID]bool{}}
	for _, omission := range p.Omissions {
		if omission.End.IsZero() {
			rooms.isStillOmitted[omission.Room] = true
		}
	}
	return rooms
}

func (s *snapshotRooms) addReply(reply *protocol.ExportReply) {
	s.restoringRooms = append(s.restoringRooms, reply.RestoringRooms...)
	for index := range reply.Changes.Parts {
		delete(s.isStillOmitted, reply.Changes.Parts[index].Room)
	}
}

// endsOmission relies on a base to name every restoring room. An increment names only those that have changed.
func (s *snapshotRooms) endsOmission(room protocol.RoomID) bool {
	return !s.isStillOmitted[room] || s.isBase && !slices.Contains(s.restoringRooms, room)
}

// updateOmissions must precede the addSnapshot of the same snapshot. It keeps the elements of the list unchanged.
func (p *shardProgress) updateOmissions(rooms snapshotRooms, versionTime time.Time) {
	var omissions []Omission
	for _, omission := range p.Omissions {
		if omission.End.IsZero() && rooms.endsOmission(omission.Room) {
			if !omission.containsTime(versionTime) {
				continue
			}
			omission.End = versionTime
		}
		omissions = append(omissions, omission)
	}
	for _, room := range rooms.restoringRooms {
		if !rooms.isStillOmitted[room] {
			omissions = append(omissions, Omission{Room: room, Start: p.RequestTime})
		}
	}
	p.Omissions = omissions
	p.limitOmissions()
}

// limitOmissions replaces the oldest finished omissions with a gap, which refuses their times for every room of the shard.
// That bounds the manifest during a large restore that the backup does not keep up with.
func (p *shardProgress) limitOmissions() {
	excessCount := slicesx.Count(p.Omissions, func(omission Omission) bool { return !omission.IsErased }) - maxShardOmissions
	if excessCount <= 0 {
		return
	}
	var gaps []Gap
	p.Omissions = slices.DeleteFunc(slices.Clone(p.Omissions), func(omission Omission) bool {
		isReplaced := len(gaps) < excessCount && !omission.End.IsZero() && !omission.IsErased
		if isReplaced {
			gaps = append(gaps, Gap{Start: omission.Start.Add(maxStateAge), End: omission.End})
		}
		return isReplaced
	})
	p.Gaps = joinGaps(append(gaps, p.Gaps...))
}
