package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

// openVerifiedFile reads all of path, and returns it positioned at the start.
func openVerifiedFile(ctx context.Context, path string) (*os.File, backup.Contents, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, backup.Contents{}, err
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	contents, err := backup.VerifyFile(file)
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		file.Close()
		return nil, contents, fmt.Errorf("%s: %w", path, err)
	}
	return file, contents, nil
}

func newCheckBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "check-backup FILE", Short: "Verify a backup or an export, without a cluster", Args: requireArgs}
	output := addOutputFlags(command)
	command.RunE = func(_ *cobra.Command, args []string) error {
		file, contents, err := openVerifiedFile(command.Context(), args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return output.printSummary(contents, "%s is intact, and has %s.", args[0], describeContents(contents))
	}
	return command
}

func runRestore(c *backupCommand, args []string) error {
	file, _, err := openVerifiedFile(c.Context(), args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	if c.abort {
		return c.abortRestore(file, backup.RestoreOptions{})
	}
	report, err := c.restoreRooms(file, backup.RestoreOptions{Overwrite: c.overwrite})
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("Restored %s.", formatRoomCount(report.RestoredCount))
	if count := report.PreviouslyRestoredCount; count > 0 {
		summary += fmt.Sprintf(" Skipped %s that an earlier restore wrote.", formatRoomCount(count))
	}
	err = c.printSummary(report, "%s", summary)
	if report.ExistingCount > 0 {
		return fmt.Errorf("skipped %s that the cluster already has, including %q; pass --overwrite to replace them",
			formatRoomCount(report.ExistingCount), report.ExistingRooms[0])
	}
	return err
}

func runImport(c *backupCommand, application app.Application, args []string) error {
	room, err := parseRoom(application, args[0])
	if err != nil {
		return err
	}
	if err := backup.ValidateRoomID(room); err != nil {
		return usageError{err}
	}
	file, contents, err := openVerifiedFile(c.Context(), args[1])
	if err != nil {
		return err
	}
	defer file.Close()
	options := backup.RestoreOptions{Overwrite: c.overwrite, Source: room, Target: room}
	if contents.RoomCount == 1 {
		options.Source = contents.LastRoom
	}
	if options.Source.Type() != room.Type() {
		return fmt.Errorf("%s has room %q, whose type is not %q", args[1], options.Source, room.Type())
	}
	if c.abort {
		return c.abortRestore(file, options)
	}
	switch report, err := c.restoreRooms(file, options); {
	case err != nil:
		return err
	case report.ExistingCount+report.PreviouslyRestoredCount > 0:
		return fmt.Errorf("room %q exists; pass --overwrite to replace it", room)
	case report.RestoredCount == 0:
		return fmt.Errorf("%s does not have room %q", args[1], room)
	default:
		return c.printSummary(report, "Imported %s as %s.", options.Source, room)
	}
}

func (c *backupCommand) restoreRooms(file io.Reader, options backup.RestoreOptions) (backup.RestoreReport, error) {
	client, err := c.connectClient()
	if err != nil {
		return backup.RestoreReport{}, err
	}
	defer client.Close()
	report, err := client.RestoreRooms(c.Context(), file, options)
	if err != nil {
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
	if len(report.IncompleteRooms) > 0 {
		return fmt.Errorf("these rooms had no previous content, and stay unavailable until you restore or delete them: %q", report.IncompleteRooms)
	}
	return err
}
