package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// backupSource is a verified file, or a verified state of a continuous backup, positioned at its start.
type backupSource struct {
	io.Reader
	contents backup.Contents
	// coverage is nil for a file.
	coverage *backup.Coverage
	// omittedRooms lack a recent state. With --at, they are also excludedRooms, since an older state was not asked for.
	omittedRooms, excludedRooms []protocol.RoomID
	close                       func()
}

// checkOmittedRooms fails if the source lacks a recent state of any room.
func (s *backupSource) checkOmittedRooms() error {
	if len(s.excludedRooms) > 0 {
		return newRoomListError(s.excludedRooms, "were not restored, because an unfinished restore or an erase keeps their state at that time out of the backup; see check-backup")
	}
	return newRoomListError(s.omittedRooms, "are missing from the backup or may lack their last edits in it, because their restore had not finished")
}

// parseRestoreTime accepts RFC 3339, and a duration before now, such as "10m", "-10m" or "10m ago".
func parseRestoreTime(text string, now time.Time) (time.Time, error) {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		age, err := parseDuration(strings.TrimPrefix(strings.TrimSuffix(text, "ago"), "-"))
		if err != nil {
			return time.Time{}, errors.New(`expected a time such as 2027-01-09T14:30:00Z, or an age such as "10m ago"`)
		}
		at = now.Add(-age)
	}
	if at.After(now) || at.Unix() <= 0 {
		return time.Time{}, errors.New("expected a time between 1970 and now")
	}
	return at.Round(0), nil
}

// openBackupSource reads all that it selects before it returns. For a directory, room, unless it
// is empty, selects one room, and at, unless it is zero, selects an earlier state than the latest.
func openBackupSource(ctx context.Context, path string, timeout time.Duration, room protocol.RoomID, at time.Time) (source backupSource, err error) {
	input, err := parseBackupPath(ctx, path, timeout)
	if err != nil {
		return source, err
	}
	isDirectory, err := input.IsDirectory()
	switch {
	case err != nil:
		return source, err
	case isDirectory:
		source, err = openVerifiedDirectory(ctx, input.GetDirectory(), room, at)
	case at.IsZero():
		source, err = openVerifiedFile(ctx, input)
	default:
		return source, newUsageError("--at needs the directory of a continuous backup, and %s is a file", path)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return source, err
}

func openVerifiedFile(ctx context.Context, path location.Path) (backupSource, error) {
	file, err := path.Open()
	if err != nil {
		return backupSource{}, err
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	contents, err := backup.VerifyFile(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		file.Close()
		return backupSource{}, err
	}
	return backupSource{Reader: io.NewSectionReader(file, 0, math.MaxInt64), contents: contents, close: func() { file.Close() }}, nil
}

func openVerifiedDirectory(ctx context.Context, directory location.Directory, room protocol.RoomID, at time.Time) (source backupSource, err error) {
	archive, err := backup.OpenArchive(directory)
	if err != nil {
		return source, err
	}
	coverage, err := archive.GetCoverage(room)
	if err == nil && !at.IsZero() {
		err = coverage.CheckTime(at)
	}
	if err == nil {
		rooms := archive.ReadRooms(ctx, room, at)
		source.contents, err = backup.VerifyFile(rooms)
		rooms.Close()
	}
	if err != nil {
		archive.Close()
		return source, err
	}
	// After an interrupt, a restore still reads the rest of the room that it has started.
	rooms := archive.ReadRooms(context.WithoutCancel(ctx), room, at)
	source.Reader, source.coverage = rooms, new(coverage.ConvertToWallTimes())
	source.omittedRooms = coverage.ListOmittedRooms(at)
	if !at.IsZero() {
		source.excludedRooms = source.omittedRooms
	}
	source.close = func() {
		rooms.Close()
		archive.Close()
	}
	return source, nil
}
