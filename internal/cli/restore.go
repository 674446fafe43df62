package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

func newCheckBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "check-backup PATH", Short: "Verify a backup or an export, without a cluster", Args: requireArgs}
	output := addOutputFlags(command)
	command.RunE = func(_ *cobra.Command, args []string) error {
		source, err := openBackupSource(command.Context(), args[0], defaultBackupTimeout, "", time.Time{})
		if err != nil {
			return err
		}
		defer source.close()
		result := struct {
			backup.Contents
			*backup.Coverage
		}{source.contents, source.coverage}
		err = output.printResult(result, func(w io.Writer) {
			writeRow(w, fmt.Sprintf("%s is intact, and has %s.", args[0], describeContents(source.contents)))
			if source.coverage == nil {
				return
			}
			writeRow(w, fmt.Sprintf("It covers %s to %s.", backup.FormatTime(result.StartTime), backup.FormatTime(result.EndTime)))
			for _, gap := range result.Gaps {
				writeRow(w, fmt.Sprintf("It has a gap from %s to %s.", backup.FormatTime(gap.Start), backup.FormatTime(gap.End)))
			}
			for _, omission := range result.Omissions {
				writeRow(w, describeOmission(omission))
			}
		})
		return errors.Join(err, source.checkOmittedRooms())
	}
	return command
}

func describeOmission(omission backup.Omission) string {
	start, end := "its start", "its end"
	if !omission.Start.IsZero() {
		start = backup.FormatTime(omission.Start)
	}
	if !omission.End.IsZero() {
		end = backup.FormatTime(omission.End)
	}
	return fmt.Sprintf("It omits room %q from %s to %s.", omission.Room, start, end)
}

// openSource is like openBackupSource, for the time of --at.
func (c *backupCommand) openSource(path string, room protocol.RoomID) (source backupSource, err error) {
	var at time.Time
	if c.Flag("at").Changed {
		if at, err = parseRestoreTime(c.restoreTime, time.Now()); err != nil {
			return source, newUsageError("invalid --at %q: %v", c.restoreTime, err)
		}
		c.printProgress("Reading the state at %s.", backup.FormatTime(at))
	}
	return openBackupSource(c.Context(), path, c.timeout, room, at)
}

func runRestore(c *backupCommand, args []string) error {
	file, err := c.openSource(args[0], "")
	if err != nil {
		return err
	}
	defer file.close()
	if c.abort {
		return c.abortRestore(file, backup.RestoreOptions{})
	}
	report, err := c.restoreRooms(file, backup.RestoreOptions{Overwrite: c.overwrite, ExcludedRooms: file.excludedRooms})
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("Restored %s.", formatRoomCount(report.RestoredCount))
	if count := report.PreviouslyRestoredCount; count > 0 {
		summary += fmt.Sprintf(" Skipped %s that an earlier restore wrote.", formatRoomCount(count))
	}
	err = c.printSummary(report, "%s", summary)
	if report.ExistingCount > 0 {
		err = fmt.Errorf("skipped %s that the cluster already has, including %q; pass --overwrite to replace them",
			formatRoomCount(report.ExistingCount), report.ExistingRooms[0])
	}
	return errors.Join(err, file.checkOmittedRooms())
}

func runImport(c *backupCommand, application app.Application, sourceText string, args []string) error {
	room, err := parseRoom(application, args[0])
	if err != nil {
		return err
	}
	if err := backup.ValidateRoomID(room); err != nil {
		return usageError{err}
	}
	if err := checkAddressable(room); err != nil && !c.abort {
		return err
	}
	var sourceRoom protocol.RoomID
	if sourceText != "" {
		if sourceRoom, err = parseRoom(application, sourceText); err != nil {
			return err
		}
	}
	options := backup.RestoreOptions{Overwrite: c.overwrite, Source: cmp.Or(sourceRoom, room), Target: room}
	file, err := c.openSource(args[1], options.Source)
	if err != nil {
		return err
	}
	defer file.close()
	if sourceRoom == "" && file.contents.RoomCount == 1 {
		options.Source = file.contents.LastRoom
	}
	if options.Source.Type() != room.Type() {
		return fmt.Errorf("%s has room %q, whose type is not %q", args[1], options.Source, room.Type())
	}
	if c.abort {
		return c.abortRestore(file, options)
	}
	options.ExcludedRooms = file.excludedRooms
	switch report, err := c.restoreRooms(file, options); {
	case err != nil:
		return err
	case report.ExistingCount+report.PreviouslyRestoredCount > 0:
		return fmt.Errorf("room %q exists; pass --overwrite to replace it", room)
	case report.RestoredCount == 0:
		return cmp.Or(file.checkOmittedRooms(), fmt.Errorf("%s does not have room %q", args[1], options.Source))
	default:
		return errors.Join(c.printSummary(report, "Imported %s as %s.", options.Source, room), file.checkOmittedRooms())
	}
}

func (c *backupCommand) restoreRooms(file io.Reader, options backup.RestoreOptions) (backup.RestoreReport, error) {
	client, err := c.connectClient()
	if err != nil {
		return backup.RestoreReport{}, err
	}
	defer client.Close()
	options.AllowsCountedEpochs = c.allowsOldFormat
	report, err := client.RestoreRooms(c.Context(), file, options)
	if errors.Is(err, backup.ErrUpgradeInProgress) {
		err = fmt.Errorf("%w; wait for that, or pass --allow-old-format and accept that a force-recover until then can lower task IDs", err)
	} else if err != nil {
		err = fmt.Errorf("stopped after %s: %w; incomplete rooms are unavailable until you repeat the command, or run it with --abort", formatRoomCount(report.RestoredCount), err)
	}
	return report, err
}

func (c *backupCommand) abortRestore(file io.Reader, options backup.RestoreOptions) error {
	client, err := c.connectClient()
	if err != nil {
		return err
	}
	defer client.Close()
	report, err := client.AbortRestore(c.Context(), file, options)
	if err != nil {
		return fmt.Errorf("stopped after %s: %w; repeat the command", formatRoomCount(report.ReleasedCount), err)
	}
	err = c.printSummary(report, "Made %s available again.", formatRoomCount(report.ReleasedCount))
	return errors.Join(err,
		newRoomListError(report.IncompleteRooms, "had no previous content, and stay unavailable until you restore or delete them"),
		newRoomListError(report.ReplacedRooms, "had already been replaced, and do not have their previous content"),
		newRoomListError(report.UnverifiedRooms, "may be partial, because an earlier release began their restore, and stay unavailable until you restore or delete them"))
}

// newRoomListError returns nil if rooms is empty.
func newRoomListError(rooms []protocol.RoomID, predicate string) error {
	if len(rooms) == 0 {
		return nil
	}
	return fmt.Errorf("these rooms %s: %q", predicate, rooms)
}
