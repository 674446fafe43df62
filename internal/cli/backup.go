package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/store/backup"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

const (
	defaultBackupRate      = 32 << 20
	defaultBackupTimeout   = 30 * time.Second
	backupProgressInterval = 2 * time.Second
)

// backupCommand is a command that copies rooms to or from a file.
type backupCommand struct {
	*adminCommand
	overwrite bool
	abort     bool
	maxRate   int
	// restoreTime is the text of --at.
	restoreTime string
	// allowsOldFormat is --allow-old-format.
	allowsOldFormat bool
}

func newBackupCommands(application app.Application) []*cobra.Command {
	var sourceRoom string
	importCommand := newRestoreCommand("import ROOM PATH", "Create the room TYPE/ID from an export or a backup", "replace ROOM if it exists, and close its sockets",
		func(c *backupCommand, args []string) error { return runImport(c, application, sourceRoom, args) })
	importCommand.Flags().StringVar(&sourceRoom, "from", "", "`room` of the backup to import (default ROOM, or the only room of a file)")
	return []*cobra.Command{
		newClusterBackupCommand("replace the file PATH if it exists"),
		newRestoreCommand("restore PATH", "Create the rooms of a backup", "replace the rooms that exist, and close their sockets", runRestore),
		newBackupCommand("export ROOM FILE", "Write the room TYPE/ID to a file", "replace FILE if it exists",
			func(c *backupCommand, args []string) error { return runExport(c, application, args) }).Command,
		importCommand,
		newCheckBackupCommand(),
	}
}

func newBackupCommand(use, description, overwriteUsage string, run func(*backupCommand, []string) error) *backupCommand {
	c := &backupCommand{maxRate: defaultBackupRate}
	c.adminCommand = newAdminCommand(use, description, func(_ *adminCommand, args []string) error { return run(c, args) })
	c.timeout, c.Flag("timeout").DefValue = defaultBackupTimeout, defaultBackupTimeout.String()
	c.Flags().BoolVar(&c.overwrite, "overwrite", false, overwriteUsage)
	c.Flags().Var(newSizeValue(&c.maxRate), "max-rate", "most keys and values per second, in bytes; 0 means unlimited")
	return c
}

func newRestoreCommand(use, description, overwriteUsage string, run func(*backupCommand, []string) error) *cobra.Command {
	c := newBackupCommand(use, description, overwriteUsage, run)
	c.Flags().BoolVar(&c.abort, "abort", false, "give the rooms that an interrupted run left incomplete their previous content")
	c.Flags().StringVar(&c.restoreTime, "at", "", "`time` to which a continuous backup is restored, in RFC 3339 or as in \"10m ago\" (default the latest)")
	c.Flags().BoolVar(&c.allowsOldFormat, "allow-old-format", false,
		"run before an upgraded cluster has stored format 6, although a force-recover until then can lower task IDs")
	c.MarkFlagsMutuallyExclusive("abort", "overwrite")
	return c.Command
}

func (c *backupCommand) connectClient() (*backup.Client, error) {
	progressTime := time.Now()
	return backup.Connect(c.Context(), backup.Config{Admin: &c.client, Timeout: c.timeout, MaxRate: c.maxRate, OnProgress: func(roomCount int) {
		if time.Since(progressTime) >= backupProgressInterval {
			progressTime = time.Now()
			c.printProgress("%d rooms finished", roomCount)
		}
	}})
}

func runBackup(c *backupCommand, args []string) error {
	return c.writeFile(args[0], func(client *backup.Client, file io.Writer) (backup.Report, error) {
		return client.WriteBackup(c.Context(), file)
	})
}

func runExport(c *backupCommand, application app.Application, args []string) error {
	room, err := parseRoom(application, args[0])
	if err != nil {
		return err
	}
	return c.writeFile(args[1], func(client *backup.Client, file io.Writer) (backup.Report, error) {
		return client.ExportRoom(c.Context(), room, file)
	})
}

// writeFile creates path only once its content is complete and durable.
func (c *backupCommand) writeFile(path string, write func(*backup.Client, io.Writer) (backup.Report, error)) error {
	output, err := parseBackupPath(c.Context(), path, c.timeout)
	if err != nil {
		return err
	}
	if err := output.CheckOutput(c.overwrite); err != nil {
		return addOverwriteHint(err)
	}
	client, err := c.connectClient()
	if err != nil {
		return err
	}
	defer client.Close()
	file, err := output.Create(c.overwrite)
	if err != nil {
		return err
	}
	defer file.Discard()
	report, err := write(client, file)
	if err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return addOverwriteHint(err)
	}
	err = c.printSummary(report, "Wrote %s to %s.", describeContents(report.Contents), path)
	if len(report.RestoringRooms) > 0 {
		return fmt.Errorf("the file omits these rooms, whose restore has not finished: %q", report.RestoringRooms)
	}
	return err
}

func addOverwriteHint(err error) error {
	if errors.Is(err, location.ErrExists) {
		return fmt.Errorf("%w; pass --overwrite to replace it", err)
	}
	return err
}

func describeContents(contents backup.Contents) string {
	return fmt.Sprintf("%s with %d bytes of keys and values", formatRoomCount(contents.RoomCount), contents.ByteCount)
}

func formatRoomCount(count int) string {
	if count == 1 {
		return "1 room"
	}
	return fmt.Sprintf("%d rooms", count)
}
