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
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// maxOpenAttempts bounds how often OpenArchive reads the manifest again, because a merge has just deleted a segment.
const maxOpenAttempts = 5

// Archive reads a continuous backup as it was when it was opened. The backup may continue meanwhile.
type Archive struct {
	manifest *manifest
	segments segmentSet
}

// OpenArchive opens the continuous backup in files.
func OpenArchive(files location.Directory) (*Archive, error) {
	for attempt := 1; ; attempt++ {
		m, err := readManifest(files)
		if err != nil {
			return nil, err
		}
		segments, err := openSegments(files, m.Segments)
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

// Coverage says to which times rooms can be restored. Its times are on the backup's timeline; see [Coverage.ConvertToWallTimes].
type Coverage struct {
	StartTime time.Time `json:"start_time"`
	// EndTime is the latest time up to which the backup has every acknowledged commit, except in Omissions.
	EndTime time.Time `json:"end_time"`
	// Gaps are disjoint and in order.
	Gaps      []Gap      `json:"gaps,omitempty"`
	Omissions []Omission `json:"omissions,omitempty"`

	steps clockSteps
}

// GetCoverage returns the coverage of room, or of all rooms if that is empty.
func (a *Archive) GetCoverage(room protocol.RoomID) (Coverage, error) {
	shards := a.manifest.Shards
	if room != "" {
		shards = []shardProgress{*a.manifest.getShardProgress(room)}
	}
	coverage := Coverage{StartTime: a.manifest.StartTime, EndTime: shards[0].RequestTime, steps: a.manifest.Steps}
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
		coverage.Omissions = append(coverage.Omissions, shard.Omissions...)
	}
	coverage.Gaps = joinGaps(slices.DeleteFunc(gaps, func(gap Gap) bool { return !gap.End.After(coverage.StartTime) }))
	coverage.Omissions = slices.DeleteFunc(coverage.Omissions, func(omission Omission) bool { return room != "" && omission.Room != room })
	return coverage, nil
}

// joinGaps sorts gaps, and returns their union as disjoint gaps.
func joinGaps(gaps []Gap) (joined []Gap) {
	slices.SortFunc(gaps, func(a, b Gap) int { return a.Start.Compare(b.Start) })
	for _, gap := range gaps {
		switch last := len(joined) - 1; {
		case last < 0 || gap.Start.After(joined[last].End):
			joined = append(joined, gap)
		case gap.End.After(joined[last].End):
			joined[last].End = gap.End
		}
	}
	return joined
}

// ConvertToWallTimes returns a copy for display, with the times that the backup's clock showed.
func (c Coverage) ConvertToWallTimes() Coverage {
	convertTime := c.steps.convertToWallTime
	converted := Coverage{StartTime: convertTime(c.StartTime), EndTime: convertTime(c.EndTime)}
	for _, gap := range c.Gaps {
		converted.Gaps = append(converted.Gaps, Gap{Start: convertTime(gap.Start), End: convertTime(gap.End)})
	}
	for _, omission := range c.Omissions {
		omission.Start, omission.End = convertTime(omission.Start), convertTime(omission.End)
		converted.Omissions = append(converted.Omissions, omission)
	}
	return converted
}

// FormatTime returns a time as text that parses to the same time.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func (c Coverage) formatWallTime(t time.Time) string { return FormatTime(c.steps.convertToWallTime(t)) }

// CheckTime fails unless the backup has a state of each room that is at most 10 s older than wallTime, except for [Coverage.ListOmittedRooms].
func (c Coverage) CheckTime(wallTime time.Time) error {
	at, err := c.steps.convertToTimeline(wallTime)
	if err != nil {
		return err
	}
	if at.Before(c.StartTime) {
		return fmt.Errorf("the backup starts at %s, after %s", c.formatWallTime(c.StartTime), FormatTime(wallTime))
	}
	if at.After(c.EndTime.Add(maxStateAge)) {
		return fmt.Errorf("the backup ends at %s, more than %s before %s", c.formatWallTime(c.EndTime), maxStateAge, FormatTime(wallTime))
	}
	for _, gap := range c.Gaps {
		if at.After(gap.Start) && at.Before(gap.End) {
			return fmt.Errorf("the backup was interrupted at %s; the nearest times that it has are %s and %s",
				FormatTime(wallTime), c.formatWallTime(gap.Start), c.formatWallTime(gap.End))
		}
	}
	return nil
}

// ListOmittedRooms returns the rooms whose state at wallTime is missing, or may be more than 10 s older,
// because their restore had not finished. wallTime has passed CheckTime, or is zero for the latest state.
func (c Coverage) ListOmittedRooms(wallTime time.Time) (rooms []protocol.RoomID) {
	at := c.EndTime
	if !wallTime.IsZero() {
		at, _ = c.steps.convertToTimeline(wallTime)
	}
	for _, omission := range c.Omissions {
		hasLatestState := wallTime.IsZero() && !omission.End.IsZero()
		if omission.containsTime(at) && !hasLatestState {
			rooms = append(rooms, omission.Room)
		}
	}
	slices.Sort(rooms)
	return slices.Compact(rooms)
}

// ReadRooms returns the state at a time of room, or of all rooms if that is empty, in the format
// of a backup file. The zero time selects the latest state. Close the result before the archive.
func (a *Archive) ReadRooms(ctx context.Context, room protocol.RoomID, wallTime time.Time) io.ReadCloser {
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		writer.CloseWithError(a.writeRooms(ctx, room, wallTime, newFileWriter(writer)))
	}()
	return replayReader{reader, finished}
}

func (a *Archive) writeRooms(ctx context.Context, room protocol.RoomID, wallTime time.Time, file *fileWriter) (err error) {
	at := a.manifest.findLastVersionTime()
	if !wallTime.IsZero() {
		if at, err = a.manifest.Steps.convertToTimeline(wallTime); err != nil {
			return err
		}
	}
	rooms := replay{manifest: a.manifest, time: at, onState: func(_ time.Time, part *protocol.IncrementPart) error { return file.writePart(&part.RoomPart) }}
	if err := rooms.readSegments(ctx, a.segments, room); err != nil {
		return err
	}
	return file.finishFile()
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
