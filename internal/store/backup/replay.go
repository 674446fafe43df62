package backup

import (
	"context"
	"time"

	"github.com/tidwall/btree"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// partBytes is the size of keys and values at which a part of a replayed room ends.
const partBytes = 256 << 10

// replay computes the state of rooms at one time, from their versions. It holds one room in memory.
type replay struct {
	manifest *manifest
	time     time.Time
	// getRoomTime, unless it is nil, replaces time for each room.
	getRoomTime func(protocol.RoomID) time.Time
	// onState gets the parts of each room that exists at time, with the time of its last version.
	onState func(time.Time, *protocol.IncrementPart) error
	// onLater, unless it is nil, gets the parts of the room's later versions after that.
	onLater func(time.Time, *protocol.IncrementPart) error

	// header has the fields of the current room. Its Epoch is zero while the room does not exist.
	header      protocol.RoomPart
	values      btree.Map[string, []byte]
	versionTime time.Time
}

func (r *replay) readSegments(ctx context.Context, segments segmentSet, room protocol.RoomID) error {
	if err := segments.readVersions(ctx, room, r.addPart); err != nil {
		return err
	}
	return r.finishRoom()
}

func (r *replay) getTime(room protocol.RoomID) time.Time {
	if r.getRoomTime != nil {
		return r.getRoomTime(room)
	}
	return r.time
}

func (r *replay) addPart(versionTime time.Time, part *protocol.IncrementPart) error {
	isLater := versionTime.After(r.getTime(part.Room))
	if isLater || part.Room != r.header.Room {
		if err := r.finishRoom(); err != nil {
			return err
		}
	}
	switch {
	case !isLater:
		r.applyPart(versionTime, part)
	case r.onLater != nil:
		return r.onLater(versionTime, part)
	}
	return nil
}

func (r *replay) applyPart(versionTime time.Time, part *protocol.IncrementPart) {
	if part.Index == 0 && (!part.IsDelta || r.manifest.getShardProgress(part.Room).hasBaseBetween(r.versionTime, versionTime)) {
		r.clearRoom()
	}
	r.header.Room, r.versionTime = part.Room, versionTime
	if part.IsDelta && part.Epoch == 0 {
		return
	}
	r.header = part.RoomPart
	for _, entry := range part.Page.Entries {
		r.values.Set(string(entry.Key), entry.Value)
	}
	for _, write := range part.Writes {
		switch write.Kind {
		case protocol.WritePut:
			r.values.Set(string(write.Key), write.Value)
		case protocol.WriteDelete:
			r.values.Delete(string(write.Key))
		case protocol.WriteDeleteRange:
			r.deleteRange(string(write.Key), string(write.Value))
		}
	}
}

func (r *replay) deleteRange(start, end string) {
	var keys []string
	r.values.Ascend(start, func(key string, _ []byte) bool {
		isInRange := end == "" || key < end
		if isInRange {
			keys = append(keys, key)
		}
		return isInRange
	})
	for _, key := range keys {
		r.values.Delete(key)
	}
}

func (r *replay) clearRoom() {
	r.header = protocol.RoomPart{}
	r.values.Clear()
}

// finishRoom passes the current room to onState, unless it was pruned or a later base lacks it.
func (r *replay) finishRoom() (err error) {
	defer r.clearRoom()
	room := r.header.Room
	if r.header.Epoch == 0 || r.manifest.getShardProgress(room).hasBaseBetween(r.versionTime, r.getTime(room).Add(time.Nanosecond)) {
		return nil
	}
	part, size := protocol.IncrementPart{RoomPart: r.header}, 0
	part.Index, part.Page = 0, protocol.Page{}
	r.values.Scan(func(key string, value []byte) bool {
		if size >= partBytes {
			part.Page.More = true
			err = r.onState(r.versionTime, &part)
			part.Index++
			part.Page, size = protocol.Page{}, 0
		}
		part.Page.Entries = append(part.Page.Entries, protocol.Entry{Key: []byte(key), Value: value})
		size += len(key) + len(value)
		return err == nil
	})
	if err != nil {
		return err
	}
	return r.onState(r.versionTime, &part)
}
