package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
)

func newIsolateCommand(application app.Application) *cobra.Command {
	return newAdminCommand("isolate ROOM", "Run the room TYPE/ID in a child process of its host", func(c *adminCommand, args []string) error {
		room, err := parseAddressableRoom(application, args[0])
		if err != nil {
			return err
		}
		request := admin.IsolateRequest{Room: room, Cause: "an operator isolated it"}
		if _, err := callMethod(c, admin.Isolate, request); err != nil {
			return err
		}
		return c.printSummary(request, "%s is isolated until it is released.", room)
	}).Command
}

func newReleaseCommand(application app.Application) *cobra.Command {
	return newAdminCommand("release ROOM", "End the isolation of the room TYPE/ID", func(c *adminCommand, args []string) error {
		room, err := parseRoom(application, args[0])
		if err != nil {
			return err
		}
		result, err := callMethod(c, admin.Release, admin.ReleaseRequest{Room: room})
		if err != nil {
			return err
		}
		if !result.WasIsolated {
			return c.printSummary(result, "%s is not isolated. Nothing changed.", room)
		}
		return c.printSummary(result, "Released %s.", room)
	}).Command
}

func writeIsolatedRooms(w io.Writer, rooms []admin.IsolatedRoom) {
	if len(rooms) == 0 {
		return
	}
	fmt.Fprintln(w)
	writeRow(w, "ISOLATED ROOM", "STATE", "SINCE", "CAUSE")
	for _, room := range rooms {
		state := "suspected"
		if room.IsConfirmed {
			state = "confirmed"
		}
		writeRow(w, room.Room, state, room.Time.Format(time.RFC3339), room.Cause)
	}
}
