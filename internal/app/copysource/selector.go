// Package copysource selects the keys of one object and its descendants from the export of a room.
//
// The invariant is that its parts have nothing that belongs to the source room: no key of a socket, a session,
// a task, a timer or a message, and none of its IDs. Each object's children are numbered from 1 instead.
//
// It follows a path as a handler does, through the record of each ancestor. Keys below an object without a record belong to no one.
//
// For example, the path is "notes". The selector reads the records of the room and the root, and then asks for the key with that name,
// which has the ID 7. It asks for the prefix of child 7, returns the keys below that, and ends at the first other key.
package copysource

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Selector reads one snapshot.
type Selector struct {
	// prefix is that of the deepest object of the path that has been found, and names has the rest of the path.
	prefix []byte
	names  []string
	// hasRecord says that the record of that object has been read.
	hasRecord bool
	// nextPart has the fields that the next part shares with the previous one.
	nextPart app.CopyPart

	// newPrefixes has the renumbered prefix of each descendant whose name has been read, and whose record has not.
	newPrefixes map[string][]byte
	// oldPrefix and newPrefix are those of the current object, which has had childCount names.
	oldPrefix, newPrefix []byte
	childCount           uint64
}

// NewSelector returns a selector of the object at path, which is empty for the root.
func NewSelector(path string) *Selector {
	s := &Selector{prefix: []byte(app.RootPrefix), newPrefixes: map[string][]byte{}}
	if path != "" {
		s.names = strings.Split(path, "/")
	}
	return s
}

// GetMinKey returns a key below which the later pages need no entry, once the first page has been read.
func (s *Selector) GetMinKey() []byte {
	switch {
	case len(s.names) == 0:
		return s.prefix
	case !s.hasRecord:
		return slices.Concat(s.prefix, []byte(app.ObjectRecordInfix))
	}
	return slices.Concat(s.prefix, []byte(app.ChildNameInfix+s.names[0]))
}

// SelectPart takes the snapshot's next page, which is empty if the room does not exist.
// It returns nil if the page has no selected key and is not the last one needed.
func (s *Selector) SelectPart(source *protocol.RoomPart) *app.CopyPart {
	part := s.nextPart
	part.Schema, part.IsLast = source.Schema, !source.Page.More
	minKey := s.GetMinKey()
	for _, entry := range source.Page.Entries {
		if string(entry.Key) == app.RoomRecordKey {
			part.RoomRecord = bytes.Clone(entry.Value)
		} else if bytes.Compare(entry.Key, minKey) < 0 {
			continue
		} else if len(s.names) > 0 && bytes.Equal(entry.Key, minKey) {
			s.followPath(&part, entry.Value)
			minKey = s.GetMinKey()
		} else if len(s.names) == 0 && bytes.HasPrefix(entry.Key, s.prefix) {
			part.Entries = s.appendEntry(part.Entries, entry.Key[len(s.prefix):], entry.Value)
		} else {
			part.IsLast = true
			break
		}
	}
	if len(part.Entries) == 0 && !part.IsLast {
		s.nextPart = part
		return nil
	}
	s.nextPart = app.CopyPart{Index: part.Index + 1, RoomRecord: part.RoomRecord}
	return &part
}

// followPath takes the value at GetMinKey, which is an ancestor's record or the ID of its child.
func (s *Selector) followPath(part *app.CopyPart, value []byte) {
	if s.hasRecord {
		s.prefix, s.names = slices.Concat(s.prefix, []byte(app.DescendantInfix), value), s.names[1:]
	} else {
		part.AncestorRecords = append(part.AncestorRecords, bytes.Clone(value))
	}
	s.hasRecord = !s.hasRecord
}

// appendEntry renumbers the children in key and value. It relies on the order of keys: names precede descendants.
func (s *Selector) appendEntry(entries []protocol.Entry, key, value []byte) []protocol.Entry {
	prefixSize := app.ParseObjectKey(key).PrefixSize
	if oldPrefix := key[:prefixSize]; !bytes.Equal(oldPrefix, s.oldPrefix) {
		s.oldPrefix, s.newPrefix, s.childCount = bytes.Clone(oldPrefix), s.newPrefixes[string(oldPrefix)], 0
		delete(s.newPrefixes, string(oldPrefix))
	}
	suffix := key[prefixSize:]
	switch {
	case bytes.HasPrefix(suffix, []byte(app.TagInfix)):
		return entries
	case bytes.HasPrefix(suffix, []byte(app.ChildNameInfix)):
		s.childCount++
		newID := binary.AppendUvarint(nil, s.childCount)
		s.newPrefixes[string(s.oldPrefix)+app.DescendantInfix+string(value)] = slices.Concat(s.newPrefix, []byte(app.DescendantInfix), newID)
		value = newID
	}
	if prefixSize > 0 {
		key = slices.Concat(s.newPrefix, suffix)
	}
	return append(entries, protocol.Entry{Key: key, Value: value})
}
