package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

const currentCursor = "now"

func newChangesCommand() *cobra.Command {
	var since string
	var follow bool
	c := newAdminCommand("changes", "Print the changed and deleted rooms as JSON lines", func(c *adminCommand, _ []string) error {
		return runChanges(c, since, follow)
	})
	c.timeout, c.Flag("timeout").DefValue = defaultBackupTimeout, defaultBackupTimeout.String()
	c.Flags().StringVar(&since, "since", "", "start at this `cursor` of an earlier run, or \"now\" (default: first print every room)")
	c.Flags().BoolVar(&follow, "follow", false, "keep printing changes until interrupted")
	return c.Command
}

func runChanges(c *adminCommand, since string, follow bool) (err error) {
	output := bufio.NewWriter(c.OutOrStdout())
	encoder := json.NewEncoder(output)
	options := backup.ChangeOptions{
		Follow: follow,
		OnChanges: func(rooms []protocol.RoomChange) error {
			for _, room := range rooms {
				if err := encoder.Encode(room); err != nil {
					return err
				}
			}
			return output.Flush()
		},
		OnCursor: func(cursor backup.Cursor) error {
			return errors.Join(encoder.Encode(map[string]string{"cursor": cursor.String()}), output.Flush())
		},
		OnFailure: func(err error) { c.printProgress("Retrying: %v.", err) },
	}
	if since != "" && since != currentCursor {
		if options.Since, err = backup.ParseCursor(since); err != nil {
			return newUsageError("invalid --since: %v", err)
		}
	}
	client, err := (&backupCommand{adminCommand: c}).connectClient()
	if err != nil {
		return err
	}
	defer client.Close()
	if since == currentCursor {
		options.Since, err = client.GetCursor(c.Context(), options)
	}
	if err == nil {
		err = client.ReadChanges(c.Context(), options)
	}
	switch {
	case errors.Is(err, backup.ErrExpiredCursor):
		_ = errors.Join(encoder.Encode(map[string]bool{"expired": true}), output.Flush()) // the exit status says it too
		return fmt.Errorf("%w; discard what you have derived from the rooms, and start again without --since", err)
	case follow && c.Context().Err() != nil:
		return nil
	default:
		return err
	}
}
