package proberoom

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/mabrook-studio/roomd"
)

const (
	versionedEntryCount = 12
	// VersionedChild is the name of the child that has a room's entries from schema 1 on.
	VersionedChild = "body"
)

// VersionedCommand is the body of a request to a room of [NewVersionedType]. The zero value only checks the room.
type VersionedCommand struct {
	// EntrySize, unless it is zero, writes all entries with that size.
	EntrySize int
	// CopyAddress is for the root's CopyTo, and RestoreAddress for the child's RestoreFrom.
	CopyAddress, RestoreAddress string
}

// VersionedObserver gets what the handlers see, even in turns that do not commit.
type VersionedObserver interface {
	ReportDefect(defect error)
	ReportResult(result roomd.CopyResult)
}

// NewVersionedType returns the room type "versioned", whose rooms are empty or have a fixed number of entries.
// Schema 0 keeps those in the root, and the migration to schema 1 moves one per step into the child.
func NewVersionedType(schema uint32, observer VersionedObserver) *roomd.Type {
	newHandler := func(roomd.Object) (roomd.Handler, error) { return versioned{schema: schema, observer: observer}, nil }
	return &roomd.Type{
		Name: "versioned", Schema: schema, New: newHandler, MigrateStep: moveEntry,
		ChildTypes: []*roomd.Type{{Name: VersionedChild, New: newHandler}},
	}
}

func moveEntry(root roomd.Object, _ roomd.Step) (nextCursor string, _ error) {
	for entry, listError := range root.Storage().List(roomd.Range{Limit: 1}) {
		child, err := root.EnsureChild(VersionedChild, VersionedChild)
		if err = errors.Join(listError, err); err != nil {
			return "", err
		}
		return entry.Key, errors.Join(child.Storage().Put(entry.Key, entry.Value), root.Storage().Delete(entry.Key))
	}
	return "", nil
}

type versioned struct {
	roomd.BaseHandler
	schema   uint32
	observer VersionedObserver
}

func (v versioned) OnRequest(root roomd.Object, request *roomd.Request) (_ roomd.Response, err error) {
	var command VersionedCommand
	object := root
	if v.schema > 0 {
		object, err = root.EnsureChild(VersionedChild, VersionedChild)
	}
	if err = errors.Join(err, json.Unmarshal(request.Body, &command)); err != nil {
		return roomd.Response{}, err
	}
	for index := 0; index < versionedEntryCount && command.EntrySize > 0; index++ {
		err = errors.Join(err, object.Storage().Put(strconv.Itoa(index), make([]byte, command.EntrySize)))
	}
	if command.CopyAddress != "" {
		err = errors.Join(err, root.CopyTo(command.CopyAddress))
	}
	if command.RestoreAddress != "" {
		err = errors.Join(err, object.RestoreFrom(command.RestoreAddress))
	}
	return roomd.Response{Body: []byte("{}")}, errors.Join(err, v.checkEntries(object))
}

func (v versioned) OnCopyResult(object roomd.Object, result roomd.CopyResult) error {
	v.observer.ReportResult(result)
	return v.checkEntries(object)
}

func (v versioned) checkEntries(object roomd.Object) error {
	entryCount := 0
	for _, err := range object.Storage().List(roomd.Range{}) {
		if entryCount++; err != nil {
			return err
		}
	}
	if entryCount != 0 && entryCount != versionedEntryCount {
		v.observer.ReportDefect(fmt.Errorf("object %q of room %s has %d of %d entries", object.Path(), object.RoomID(), entryCount, versionedEntryCount))
	}
	return nil
}
