package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxOpenAttempts bounds how often OpenArchive reads the manifest again, because a merge has just deleted a segment.
const maxOpenAttempts = 5

// Archive reads a continuous backup as it was when it was opened. The backup may continue meanwhile.
type Archive struct {
	manifest *manifest
	segments segmentSet
}

// OpenArchive opens the continuous backup in directory.
func OpenArchive(directory string) (*Archive, error) {
	for attempt := 1; ; attempt++ {
		m, err := readManifest(directory)
		if err != nil {
			return nil, err
		}
		segments, err := openSegments(directory, m.Segments)
		if err == nil {
			return &Archive{m, segments}, nil
		}
		if !errors.Is(err, fs.ErrNotExist) || attempt == maxOpenAttempts {
			return nil, err
		}
	}
}

// Close closes the segments.
func (a *Archive) Close() { a.segments.closeFiles() }

// Coverage says to which times rooms can be restored.
type Coverage struct {
	StartTime time.Time `json:"start_time"`
	// EndTime is the latest time up to which the backup has every acknowledged commit.
	EndTime time.Time `json:"end_time"`
	// Gaps are disjoint and in order.
	Gaps []Gap `json:"gaps,omitempty"`
}

// GetCoverage returns the coverage of room, or of all rooms if that is empty.
func (a *Archive) GetCoverage(room protocol.RoomID) (Coverage, error) {
	shards := a.manifest.Shards
	if room != "" {
		shards = []shardProgress{*a.manifest.getShardProgress(room)}
	}
	coverage := Coverage{StartTime: a.manifest.StartTime, EndTime: shards[0].RequestTime}
	var gaps []Gap
	for _, shard := range shards {
		if shard.Position == nil {
			return Coverage{}, errors.New("the backup has not finished its first copy of the rooms")
		}
		if shard.BaseTimes[0].After(coverage.StartTime) {
			coverage.StartTime = shard.BaseTimes[0]
		}
		if shard.RequestTime.Before(coverage.EndTime) {
			coverage.EndTime = shard.RequestTime
		}
		gaps = append(gaps, shard.Gaps...)
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return a.Start.Compare(b.Start) })
	for _, gap := range gaps {
		switch last := len(coverage.Gaps) - 1; {
		case !gap.End.After(coverage.StartTime):
		case last < 0 || gap.Start.After(coverage.Gaps[last].End):
			coverage.Gaps = append(coverage.Gaps, gap)
		case gap.End.After(coverage.Gaps[last].End):
			coverage.Gaps[last].End = gap.End
		}
	}
	return coverage, nil
}

// FormatTime returns a time as text that parses to the same time.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// CheckTime fails unless the backup has a state of each room that is at most 10 s older than at.
func (c Coverage) CheckTime(at time.Time) error {
	if at.Before(c.StartTime) {
		return fmt.Errorf("the backup starts at %s, after %s", FormatTime(c.StartTime), FormatTime(at))
	}
	if at.After(c.EndTime.Add(maxStateAge)) {
		return fmt.Errorf("the backup ends at %s, more than %s before %s", FormatTime(c.EndTime), maxStateAge, FormatTime(at))
	}
	for _, gap := range c.Gaps {
		if at.After(gap.Start) && at.Before(gap.End) {
			return fmt.Errorf("the backup was interrupted at %s; the nearest times that it has are %s and %s", FormatTime(at), FormatTime(gap.Start), FormatTime(gap.End))
		}
	}
	return nil
}

// ReadRooms returns the state at a time of room, or of all rooms if that is empty, in the format
// of a backup file. The zero time selects the latest state. Close the result before the archive.
func (a *Archive) ReadRooms(ctx context.Context, room protocol.RoomID, at time.Time) io.ReadCloser {
	if at.IsZero() {
		at = slices.MaxFunc(a.manifest.Shards, func(a, b shardProgress) int { return a.VersionTime.Compare(b.VersionTime) }).VersionTime
	}
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		file := newFileWriter(writer)
		rooms := replay{manifest: a.manifest, time: at, onState: func(_ time.Time, part *protocol.IncrementPart) error { return file.writePart(&part.RoomPart) }}
		err := rooms.readSegments(ctx, a.segments, room)
		if err == nil {
			err = file.finishFile()
		}
		writer.CloseWithError(err)
	}()
	return replayReader{reader, finished}
}

// replayReader waits in Close until its replay has stopped reading the segments.
type replayReader struct {
	*io.PipeReader
	finished <-chan struct{}
}

func (r replayReader) Close() error {
	err := r.PipeReader.Close()
	<-r.finished
	return err
}
