package cli

import (
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// parseRoom accepts TYPE/ID, or only ID for the application's first room type.
func parseRoom(application app.Application, argument string) (protocol.RoomID, error) {
	room := protocol.RoomID(argument)
	if !strings.Contains(argument, "/") {
		room = protocol.RoomID(application.RoomTypes()[0].Name + "/" + argument)
	}
	if room.Type() == "" || room.Name() == "" {
		return "", newUsageError("invalid ROOM %q: expected TYPE/ID", argument)
	}
	return room, nil
}

// checkAddressable fails unless a client's URL can name room. An import of an earlier release may have stored
// a room with such an ID, so the commands that fail for a missing room, such as export and delete, do not call it.
func checkAddressable(room protocol.RoomID) error {
	target := url.URL{RawPath: "/rooms/" + url.PathEscape(room.Type()) + "/" + url.PathEscape(room.Name())}
	if _, err := httpwire.ParseTarget(&target, false); err != nil {
		return newUsageError("invalid ROOM %q: expected TYPE/ID, without a child's path: %s", room, err.Message)
	}
	return nil
}

// parseAddressableRoom is parseRoom for a command that also succeeds for a missing room.
func parseAddressableRoom(application app.Application, argument string) (protocol.RoomID, error) {
	room, err := parseRoom(application, argument)
	if err != nil {
		return "", err
	}
	return room, checkAddressable(room)
}

func newMoveCommand(application app.Application) *cobra.Command {
	var target string
	c := newAdminCommand("move ROOM", "Move the room TYPE/ID to another host", func(c *adminCommand, args []string) error {
		room, err := parseAddressableRoom(application, args[0])
		if err != nil {
			return err
		}
		result, err := callMethod(c, admin.Move, admin.MoveRequest{Room: room, Target: protocol.NodeID(target)})
		if err != nil {
			return err
		}
		if result.Source == result.Target {
			return c.printSummary(result, "%s is already on %s, at epoch %d.", room, result.Target, result.Epoch)
		}
		return c.printSummary(result, "Moved %s from %s to %s, at epoch %d.", room, result.Source, result.Target, result.Epoch)
	})
	c.Flags().StringVar(&target, "to", "", "target `host` (default any other host)")
	return c.Command
}

type roomInspection struct {
	admin.RoomDescription
	PendingMessages *pendingMessages `json:"pending_messages,omitempty"`
}

func newInspectCommand(application app.Application) *cobra.Command {
	return newAdminCommand("inspect ROOM", "Show the owner and the state of the room TYPE/ID", func(c *adminCommand, args []string) error {
		room, err := parseRoom(application, args[0])
		if err != nil {
			return err
		}
		description, err := callMethod(c, admin.Inspect, admin.InspectRequest{Room: room})
		if err != nil {
			return err
		}
		result := roomInspection{RoomDescription: description}
		if description.HasPendingMessages {
			result.PendingMessages = readPendingMessages(c, application, room)
		}
		return c.printResult(result, func(w io.Writer) {
			writeRoomDescription(w, description)
			result.PendingMessages.writeRows(w)
		})
	}).Command
}

func writeRoomDescription(w io.Writer, room admin.RoomDescription) {
	writeRow(w, "room", room.Room)
	writeRow(w, "owner", room.Owner)
	writeRow(w, "epoch", room.Epoch)
	writeRow(w, "shard", room.Shard)
	writeRow(w, "gateways", joinNodeIDs(room.Gateways))
	writeRow(w, "commit_seq", room.CommitSeq)
	writeRow(w, "output_seq", room.OutputSeq)
	writeRow(w, "schema", room.Schema)
	if room.IsRestoring {
		writeRow(w, "restoring", "the room is unavailable until a restore or an import of it finishes")
	}
	if !room.AlarmTime.IsZero() {
		writeRow(w, "alarm_time", room.AlarmTime.Format(time.RFC3339))
	}
	if room.RuntimeError != "" {
		writeRow(w, "runtime_error", room.RuntimeError)
	}
	for key, value := range gjson.ParseBytes(room.Runtime).ForEach {
		writeRow(w, "runtime."+key.String(), value)
	}
}
