package cli

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

// maxValueCellBytes is how much of a value a table shows.
const maxValueCellBytes = 60

var errLimitReached = errors.New("more rows follow; raise --limit or pass --prefix")

// readStoredRows returns the first entries of a room that are of type Row and that isSelected accepts.
func readStoredRows[Row any](c *listCommand, application app.Application, argument string, isSelected func(Row) bool) ([]Row, error) {
	room, err := parseRoom(application, argument)
	if err != nil {
		return nil, err
	}
	inspector, isInspector := application.(app.Inspector)
	if !isInspector {
		return nil, errors.ErrUnsupported
	}
	return callStores(c.adminCommand, func(client *backup.Client) (rows []Row, err error) {
		var decoder app.EntryDecoder
		err = client.ReadRoom(c.Context(), room, func(part *protocol.RoomPart) error {
			if part.Index == 0 {
				rows, decoder = nil, inspector.NewEntryDecoder(room.Type())
			}
			for _, entry := range part.Page.Entries {
				decoded, err := decoder.DecodeEntry(entry)
				switch row, isRow := decoded.(Row); {
				case err != nil:
					return err
				case !isRow || !isSelected(row):
				case len(rows) == c.limit:
					return errLimitReached
				default:
					rows = append(rows, row)
				}
			}
			return nil
		})
		if errors.Is(err, errLimitReached) {
			c.printProgress("The list is incomplete: %v.", err)
			return rows, nil
		}
		return rows, err
	})
}

// keyRow also has the key as bytes, because a JSON string cannot hold a key that is not UTF-8.
type keyRow struct {
	Object   string `json:"object"`
	Key      string `json:"key"`
	KeyBytes []byte `json:"key_base64"`
	Value    []byte `json:"value_base64"`
}

func runKeys(c *listCommand, application app.Application, room string) error {
	keys, err := readStoredRows(c, application, room, func(key app.StoredKey) bool { return bytes.HasPrefix(key.Key, []byte(c.prefix)) })
	if err != nil {
		return err
	}
	var rows []keyRow
	for _, key := range keys {
		rows = append(rows, keyRow{key.Object, string(key.Key), key.Key, key.Value})
	}
	return printRows(c.printer, rows, []any{"OBJECT", "KEY", "BYTES", "VALUE"}, func(row keyRow) []any {
		return []any{row.Object, row.Key, len(row.Value), string(row.Value[:min(len(row.Value), maxValueCellBytes)])}
	})
}

type socketRow struct {
	Gateway    protocol.NodeID `json:"gateway"`
	Subject    string          `json:"subject"`
	HasSession bool            `json:"session"`
	Tags       []string        `json:"tags,omitempty"`
}

func runSockets(c *listCommand, application app.Application, room string) error {
	sockets, err := readStoredRows(c, application, room, func(socket app.StoredSocket) bool { return strings.HasPrefix(socket.Subject, c.prefix) })
	if err != nil {
		return err
	}
	status, err := callMethod(c.adminCommand, admin.GetClusterStatus, struct{}{})
	if err != nil {
		return err
	}
	nodeIDs := map[string]protocol.NodeID{}
	for _, node := range status.Nodes {
		nodeIDs[node.Incarnation] = node.ID
	}
	var rows []socketRow
	for _, socket := range sockets {
		rows = append(rows, socketRow{cmp.Or(nodeIDs[socket.Gateway.String()], "(removed)"), socket.Subject, socket.HasSession, socket.Tags})
	}
	return printRows(c.printer, rows, []any{"GATEWAY", "SUBJECT", "SESSION", "TAGS"}, func(row socketRow) []any {
		return []any{row.Gateway, row.Subject, row.HasSession, strings.Join(row.Tags, ",")}
	})
}
