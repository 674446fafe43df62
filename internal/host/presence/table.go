// Package presence holds the presence values of a room, and decides which may be sent before their commit.
package presence

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Table has the current value of each socket, by [protocol.PresenceValue.GetSocket]. The zero value is empty.
type Table struct {
	entries map[protocol.SocketKey]*entry
	// scopeSizes counts the entries of each scope other than the empty one.
	scopeSizes map[string]int
	// Activity times the values' broadcasts.
	Activity Activity
}

type entry struct {
	protocol.PresenceValue
	// isPending says that the entry is in Uncommitted.entries.
	isPending bool
	// isWithheld says that a value was not sent, because the socket's open had not committed.
	isWithheld bool
}

// Len returns the number of sockets that have a value.
func (t *Table) Len() int { return len(t.entries) }

// FindValue returns nil if socket has no value.
func (t *Table) FindValue(socket protocol.SocketKey) *protocol.PresenceValue {
	if e := t.entries[socket]; e != nil {
		return &e.PresenceValue
	}
	return nil
}

// TakeValue clears the value of socket, and returns it or nil.
func (t *Table) TakeValue(socket protocol.SocketKey) *protocol.PresenceValue {
	value := t.FindValue(socket)
	if value != nil {
		delete(t.entries, socket)
		t.addToScope(value.Scope, -1)
	}
	return value
}

func (t *Table) addToScope(scope string, count int) {
	if scope == "" {
		return
	}
	if t.scopeSizes == nil {
		t.scopeSizes = make(map[string]int)
	}
	if t.scopeSizes[scope] += count; t.scopeSizes[scope] == 0 {
		delete(t.scopeSizes, scope)
	}
}

// ListScope returns the values of scope, which must not be empty. It takes constant time if there are none.
func (t *Table) ListScope(scope string) []protocol.PresenceValue {
	if t.scopeSizes[scope] == 0 {
		return nil
	}
	return slices.DeleteFunc(t.ListValues(nil), func(value protocol.PresenceValue) bool { return value.Scope != scope })
}

// storeValue returns nil if a newer value is known.
func (t *Table) storeValue(value protocol.PresenceValue) *entry {
	e := t.entries[value.GetSocket()]
	if e == nil {
		if t.entries == nil {
			t.entries = make(map[protocol.SocketKey]*entry)
		}
		e = &entry{}
		t.entries[value.GetSocket()] = e
	} else if e.GetRank() > value.GetRank() {
		return nil
	}
	if e.Scope != value.Scope {
		t.addToScope(e.Scope, -1)
		t.addToScope(value.Scope, 1)
	}
	e.PresenceValue = value
	return e
}

// MergeValues copies and appends to merged those of a gateway's values that are new, except for the sockets in isCleared.
func (t *Table) MergeValues(merged, values []protocol.PresenceValue, isCleared map[protocol.SocketKey]bool) []protocol.PresenceValue {
	for _, value := range values {
		socket := value.GetSocket()
		if known := t.entries[socket]; !isCleared[socket] && (known == nil || known.GetRank() < value.GetRank()) {
			value.Payload = bytes.Clone(value.Payload)
			t.storeValue(value)
			merged = append(merged, value)
		}
	}
	return merged
}

// ListValues returns the values in ascending version, so that a PresenceAck covers every lower version even if
// the link fails midway. It omits the sockets whose open is in uncommitted, which is nil for a hibernated room.
func (t *Table) ListValues(uncommitted *Uncommitted) []protocol.PresenceValue {
	values := make([]protocol.PresenceValue, 0, len(t.entries))
	for source, e := range t.entries {
		if uncommitted == nil || !uncommitted.isOpening[source] {
			values = append(values, e.PresenceValue)
		}
	}
	slices.SortFunc(values, func(a, b protocol.PresenceValue) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Source.Gateway, b.Source.Gateway), cmp.Compare(a.Source.ID, b.Source.ID))
	})
	return values
}

// ReplayOutput applies an output that an earlier owner committed.
func (t *Table) ReplayOutput(output *protocol.Output) {
	switch output.Kind {
	case protocol.OutputPresence:
		value := output.DecodePresence()
		value.Payload = bytes.Clone(value.Payload)
		t.storeValue(value)
	case protocol.OutputClearPresence:
		t.TakeValue(output.Socket)
	}
}
