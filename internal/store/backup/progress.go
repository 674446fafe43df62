package backup

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// Progress is the durable state of a continuous backup.
type Progress struct {
	// CopiedShardCount of the ShardCount shards have a base.
	CopiedShardCount, ShardCount int
	// EndTime is the time up to which the backup has every acknowledged commit. While it has no state of some
	// shard or room, it is that of the backup's start. It has a monotonic reading, so its age is right after a step of the clock.
	EndTime time.Time
	// OmittedRooms lack a recent state, because their restore has not finished.
	OmittedRooms []protocol.RoomID
	// ByteCount is the size of the segments.
	ByteCount int64
}

// ReadProgress returns the progress of the backup in files, or that of one which starts now if there is none. It needs no cluster.
func ReadProgress(files location.Directory) (Progress, error) {
	m, err := readManifest(files)
	if errors.Is(err, fs.ErrNotExist) {
		return Progress{EndTime: time.Now()}, nil
	} else if err != nil {
		return Progress{}, err
	}
	m.resumeTimeline(readLocalClocks())
	return m.getProgress(m.LastTime), nil
}

// getProgress takes the current time on the timeline.
func (m *manifest) getProgress(now time.Time) Progress {
	progress := Progress{ShardCount: len(m.Shards)}
	var endTimes []time.Time // zero for a shard or a room without a state
	for _, shard := range m.Shards {
		if shard.Position != nil {
			progress.CopiedShardCount++
		}
		endTimes = append(endTimes, shard.RequestTime)
		for _, omission := range shard.Omissions {
			if !omission.End.IsZero() {
				continue
			}
			endTimes = append(endTimes, omission.Start)
			if omission.containsTime(shard.RequestTime) {
				progress.OmittedRooms = append(progress.OmittedRooms, omission.Room)
			}
		}
	}
	for index, endTime := range endTimes {
		if endTime.IsZero() {
			endTimes[index] = m.StartTime
		}
	}
	progress.EndTime = time.Now().Add(slices.MinFunc(endTimes, time.Time.Compare).Sub(now))
	for _, segment := range m.Segments {
		progress.ByteCount += segment.Size
	}
	return progress
}
