package whiteboard

import (
	"fmt"
	"strings"

	"github.com/mabrook-studio/roomd"
)

// versionDigits is the width of the version in a generated key.
const versionDigits = 20

// document is a map of JSON values: the board itself, its chat log, or an embedded document.
type document struct {
	roomd.BaseHandler
	snapshot snapshotCache
	// highestKey is at least as high as every key. It is empty until an append needs it.
	highestKey string
}

func newDocument(roomd.Object) (roomd.Handler, error) { return &document{}, nil }

// applyEdit stores the edit that has the given version. For an append it sets command.key.
func (d *document) applyEdit(object roomd.Object, command *command, version uint64) (err error) {
	if command.op == opAppend {
		if command.key, err = d.generateKey(object, version); err != nil {
			return err
		}
	}
	d.snapshot.invalidateKey(command.key)
	if command.op == opDelete {
		return object.Storage().Delete(entryPrefix + command.key)
	}
	if d.highestKey != "" && command.key > d.highestKey {
		d.highestKey = strings.Clone(command.key)
	}
	return object.Storage().Put(entryPrefix+command.key, command.value)
}

// generateKey returns a key above all others: the zero-padded version, behind as
// much of the highest key as is needed if a client has put a higher one.
func (d *document) generateKey(object roomd.Object, version uint64) (string, error) {
	if d.highestKey == "" {
		for entry, err := range object.Storage().List(roomd.Range{Prefix: entryPrefix, Reverse: true, Limit: 1}) {
			if err != nil {
				return "", err
			}
			d.highestKey = entry.Key[len(entryPrefix):]
		}
	}
	digits := fmt.Sprintf("%0*d", versionDigits, version)
	key := d.highestKey[:max(0, len(d.highestKey)-versionDigits)] + digits
	if key <= d.highestKey {
		key = d.highestKey + digits
	}
	d.highestKey = key
	return key, nil
}
