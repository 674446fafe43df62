package cli

import (
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

const (
	defaultPageRows    = 100
	defaultRankingRows = 20
	maxPageRows        = 100_000
)

// listCommand prints at most limit rows, whose name starts with prefix.
type listCommand struct {
	*adminCommand
	prefix string
	limit  int
}

func newRoomCommands(application app.Application) []*cobra.Command {
	const roomPrefix = "only rooms whose TYPE/ID starts with this `text`"
	var after string
	list := newListCommand("list", "List rooms in the order of their IDs", roomPrefix, defaultPageRows, maxPageRows,
		func(c *listCommand, _ []string) error { return runList(c, protocol.RoomID(after)) })
	list.Flags().StringVar(&after, "after", "", "start after this `room`, which was the last of the previous page")
	return []*cobra.Command{
		list,
		newListCommand("largest", "List the rooms that store the most bytes", roomPrefix, defaultRankingRows, protocol.MaxSurveyRooms, runLargest),
		newListCommand("busiest", "List the rooms that use the most CPU time", roomPrefix, defaultRankingRows, protocol.MaxSurveyRooms, runBusiest),
		newListCommand("errors", "List the last errors of rooms, newest first", roomPrefix, defaultRankingRows, protocol.MaxSurveyRooms, runErrors),
		newListCommand("keys ROOM", "List the keys of the room TYPE/ID", "only keys that start with this `text`", defaultPageRows, maxPageRows,
			func(c *listCommand, args []string) error { return runKeys(c, application, args[0]) }),
		newListCommand("sockets ROOM", "List the sockets of the room TYPE/ID", "only subjects that start with this `text`", defaultPageRows, maxPageRows,
			func(c *listCommand, args []string) error { return runSockets(c, application, args[0]) }),
		newChangesCommand(),
		newDeleteCommand(application),
		newEraseCommand(application),
	}
}

func newListCommand(use, description, prefixUsage string, defaultLimit, maxLimit int, run func(*listCommand, []string) error) *cobra.Command {
	c := &listCommand{}
	c.adminCommand = newAdminCommand(use, description, func(_ *adminCommand, args []string) error {
		if c.limit < 1 || c.limit > maxLimit {
			return newUsageError("invalid --limit %d: expected 1 to %d", c.limit, maxLimit)
		}
		return run(c, args)
	})
	c.Flags().StringVar(&c.prefix, "prefix", "", prefixUsage)
	c.Flags().IntVar(&c.limit, "limit", defaultLimit, "most `rows` to print")
	return c.Command
}

// callStores runs call with a client of the cluster's stores.
func callStores[Result any](c *adminCommand, call func(*backup.Client) (Result, error)) (result Result, err error) {
	client, err := (&backupCommand{adminCommand: c}).connectClient()
	if err != nil {
		return result, err
	}
	defer client.Close()
	return call(client)
}

// needsShellEscape reports whether a terminal, or a common shell between single quotes, would interpret character.
func needsShellEscape(character rune) bool {
	return !unicode.IsPrint(character) || character == utf8.RuneError || strings.ContainsRune(`'\!`, character)
}

// formatListHint quotes next for a shell, because a client chose that ID and the operator pastes it.
func formatListHint(next protocol.RoomID) string {
	const prefix = "More rooms follow; continue with --after "
	id := string(next)
	switch {
	case strings.Contains(id, "\x00") || strings.HasSuffix(id, "\n"): // No command substitution can produce these.
		return "More rooms follow; pass a higher --limit."
	case !strings.ContainsFunc(id, needsShellEscape):
		return prefix + "'" + id + "'"
	}
	var escapes strings.Builder
	for _, value := range []byte(id) {
		fmt.Fprintf(&escapes, `\%03o`, value)
	}
	return prefix + `"$(printf '` + escapes.String() + `')"`
}

func runList(c *listCommand, after protocol.RoomID) error {
	page, err := callStores(c.adminCommand, func(client *backup.Client) (backup.RoomList, error) {
		return client.ListRooms(c.Context(), protocol.RoomID(c.prefix), after, c.limit)
	})
	if err != nil {
		return err
	}
	if page.Next != "" && !c.isJSON {
		defer c.printProgress("%s", formatListHint(page.Next))
	}
	return c.printResult(page, func(w io.Writer) {
		for _, room := range page.Rooms {
			writeRow(w, room)
		}
	})
}

func runLargest(c *listCommand, _ []string) error {
	rooms, err := callStores(c.adminCommand, func(client *backup.Client) ([]protocol.RoomSummary, error) {
		return client.ListLargestRooms(c.Context(), protocol.RoomID(c.prefix), c.limit)
	})
	if err != nil {
		return err
	}
	return printRows(c.printer, rooms, []any{"ROOM", "BYTES", "KEYS"}, func(room protocol.RoomSummary) []any {
		return []any{room.Room, room.ByteCount, room.KeyCount}
	})
}

func (c *listCommand) surveyHosts() (protocol.Survey, error) {
	result, err := callMethod(c.adminCommand, admin.Survey, admin.SurveyRequest{Prefix: protocol.RoomID(c.prefix)})
	for _, failure := range result.HostErrors {
		c.printProgress("The list is incomplete: %s.", failure)
	}
	result.KeepFirst(c.limit)
	return result.Survey, err
}

func runBusiest(c *listCommand, _ []string) error {
	survey, err := c.surveyHosts()
	if err != nil {
		return err
	}
	return printRows(c.printer, survey.Busiest, []any{"ROOM", "HOST", "CPU", "QUEUED_EVENTS", "CACHE_BYTES"}, func(room protocol.RoomLoad) []any {
		cpu := fmt.Sprintf("%.2f%%", room.CPUPercent)
		if room.IsCPUUpperBound {
			cpu = "<=" + cpu
		}
		return []any{room.Room, room.Host, cpu, room.QueuedEventCount, room.CacheBytes}
	})
}

func runErrors(c *listCommand, _ []string) error {
	survey, err := c.surveyHosts()
	if err != nil {
		return err
	}
	return printRows(c.printer, survey.Errors, []any{"ROOM", "HOST", "TIME", "ERROR"}, func(failure protocol.RoomError) []any {
		return []any{failure.Room, failure.Host, failure.Time.Format(time.RFC3339), failure.Error}
	})
}

// printRows prints rows as a JSON array, or else as a table.
func printRows[Row any](p *printer, rows []Row, headings []any, getCells func(Row) []any) error {
	return p.printResult(append([]Row{}, rows...), func(w io.Writer) {
		writeRow(w, headings...)
		for _, row := range rows {
			writeRow(w, getCells(row)...)
		}
	})
}

func newDeleteCommand(application app.Application) *cobra.Command {
	c := newAdminCommand("delete ROOM", "Delete the room TYPE/ID without running its code, and close its sockets", func(c *adminCommand, args []string) error {
		room, err := parseRoom(application, args[0])
		if err != nil {
			return err
		}
		deletion, err := callStores(c, func(client *backup.Client) (backup.Deletion, error) { return client.DeleteRoom(c.Context(), room) })
		if err != nil {
			return err
		}
		return c.printSummary(deletion, "Deleted %s, at epoch %d.", room, deletion.Epoch)
	})
	return c.Command
}

func newEraseCommand(application app.Application) *cobra.Command {
	return newAdminCommand("erase ROOM", "Remove the deleted data of the room TYPE/ID from the stores and the continuous backups", func(c *adminCommand, args []string) error {
		room, err := parseRoom(application, args[0])
		if err != nil {
			return err
		}
		var exists bool
		erasure, err := callStores(c, func(client *backup.Client) (none backup.Erasure, err error) {
			if exists, err = checkErasable(c.Context(), client, application, room); err != nil {
				return none, err
			}
			if inspector, isInspector := application.(app.Inspector); isInspector {
				if err := awaitCleanups(c, client, inspector, room); err != nil {
					return none, err
				}
			}
			return client.EraseRoom(c.Context(), room, func(reason string) { c.printProgress("Waiting for %s.", reason) })
		})
		if err != nil {
			return err
		}
		return printErasure(c, room, exists, erasure)
	}).Command
}
