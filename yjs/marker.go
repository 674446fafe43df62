package yjs

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// markerKey holds the marker's client ID, a recent epoch, and the marker's length, which older documents lack.
	markerKey = "m"
	// revocationGuard precedes that value in a document with revocations. Release aa4d36d would ignore them, and this
	// integer above 53 bits makes it fail to open the document instead, as after a restore into a cluster of that release.
	revocationGuard = "\xff\xff\xff\xff\xff\xff\xff\x7f"
	// restoreEpochGap is the least by which a restore from a backup advances the epoch.
	restoreEpochGap = 1_000_000
	// minMarkerLength exceeds the clock of any real client. Twice it fits the 32-bit clocks of Yjs ports.
	minMarkerLength = 1 << 30
	// retiredMarkerRoot names the root type that holds the placeholders of retired markers.
	retiredMarkerRoot = "roomd:retired"
)

// marker identifies one lifetime of a document, which a deletion or a restore ends.
//
// Every copy of the document has it, as garbage-collected operations, which are invisible to applications.
// A client reports it in its state vector. Its Client is random. Its Length is a hash of the
// document's address, so content that was copied from another document is not considered stale.
// Client is zero while the document is empty.
//
// A Y.snapshot also records the marker, and Y.createDocFromSnapshot throws on a document that lacks
// those operations. A document that takes content from an earlier lifetime therefore stores
// that lifetime's marker in a retired form: see buildRetiredMarkers.
type marker update.Range

// loadMarker replaces the marker of a document that has been restored.
func loadMarker(object roomd.Object, store *docstore.Store) (marker, error) {
	addressHash := crc32.ChecksumIEEE([]byte(object.TypeName() + "/" + object.RoomID() + "/" + object.Path()))
	m := marker{Length: minMarkerLength + uint64(addressHash)%minMarkerLength}
	value, err := object.Storage().Get(markerKey)
	if value == nil {
		return m, err
	}
	reader := lib0.Reader{Data: bytes.TrimPrefix(value, []byte(revocationGuard))}
	m.Client = reader.ReadUint()
	// A forced recovery raises the bits above these. The clients' copies must survive it, because only they have the lost edits.
	epochGap := uint32(object.Epoch() - reader.ReadUint())
	stored := m
	if len(reader.Data) > 0 {
		stored.Length = reader.ReadUint()
	}
	switch {
	case reader.Err != nil:
		err = reader.Err
	case epochGap >= restoreEpochGap || stored.Length != m.Length:
		err = m.replaceAfterRestore(object, store, stored)
	case epochGap >= restoreEpochGap/2: // Moves must not add up to a restore.
		err = m.saveClient(object)
	}
	return m, err
}

// replaceAfterRestore starts a new lifetime, and makes the backup's marker a part of the content.
func (m *marker) replaceAfterRestore(object roomd.Object, store *docstore.Store, previous marker) error {
	if err := m.assignClient(object); err != nil {
		return err
	}
	// A backup from another address can contain a copy of this document, with an earlier marker.
	content, err := store.ReadWithGarbage(object.Storage())
	if err != nil {
		return err
	}
	retired := m.buildRetiredMarkers(m.findStaleClients(previous.addTo(content)))
	if isFromOtherAddress := previous.Length != m.Length; isFromOtherAddress {
		retired = previous.addTo(retired)
	}
	return store.Append(object.Storage(), retired)
}

func (m *marker) assignClient(object roomd.Object) error {
	m.Client = uint64(max(rand.Uint32(), 1))
	return m.saveClient(object)
}

func (m *marker) saveClient(object roomd.Object) error {
	var value []byte
	if needsGuard, err := hasRevocation(object); err != nil {
		return err
	} else if needsGuard {
		value = []byte(revocationGuard)
	}
	return object.Storage().Put(markerKey, lib0.AppendUints(value, m.Client, object.Epoch(), m.Length))
}

// checkStoredClient fails if the application has overwritten markerKey, which would make every copy stale.
func (m *marker) checkStoredClient(object roomd.Object) error {
	value, err := object.Storage().Get(markerKey)
	reader := lib0.Reader{Data: bytes.TrimPrefix(value, []byte(revocationGuard))}
	if errors.Is(err, roomd.ErrStaleHandle) || reader.ReadUint() == m.Client {
		return nil
	}
	return errors.Join(err, fmt.Errorf("yjs: OnUpdate changed the storage key %q, which is reserved", markerKey))
}

func (m *marker) addTo(u update.Update) update.Update {
	if m.Client == 0 {
		return u
	}
	return update.Merge(u, newCollectedUpdate(update.Range(*m)))
}

func newCollectedUpdate(operations update.Range) update.Update {
	return update.Update{Runs: []update.Run{update.NewCollectedRun(operations)}, Deletions: []update.Range{operations}}
}

// buildRetiredMarkers returns the retired form of the markers of clients, which differs in two ways.
// It is one operation longer, so that a state vector tells it from a stale marker. Also, the marker's last
// operation is a placeholder that is not deleted. A client that loads a stale copy after its handshake
// gains no operation of the marker, but it deletes the placeholder, and sends that deletion.
func (m *marker) buildRetiredMarkers(clients []uint64) update.Update {
	var parts []update.Update
	for _, client := range clients {
		placeholder := update.NewPlaceholderRun(update.ID{Client: client, Clock: m.Length - 1}, retiredMarkerRoot)
		parts = append(parts,
			newCollectedUpdate(update.Range{ID: update.ID{Client: client}, Length: m.Length - 1}),
			update.Update{Runs: []update.Run{placeholder}},
			newCollectedUpdate(update.Range{ID: update.ID{Client: client, Clock: m.Length}, Length: 1}),
		)
	}
	return update.Merge(parts...)
}

// findStaleClients returns the sorted client IDs of the markers of earlier lifetimes in u, except retired ones.
func (m *marker) findStaleClients(u update.Update) []uint64 {
	var clients []uint64
	for _, run := range u.Runs {
		if m.isStale(run.Client, run.End()) {
			clients = append(clients, run.Client)
		}
	}
	for _, deletion := range u.Deletions {
		deletesPlaceholder := deletion.Clock < m.Length && deletion.End() == m.Length+1
		if deletesPlaceholder || m.isStale(deletion.Client, deletion.End()) {
			clients = append(clients, deletion.Client)
		}
	}
	slices.Sort(clients)
	return slices.Compact(clients)
}

// removeFrom removes the markers of every lifetime, and reports whether one was of an earlier lifetime.
func (m *marker) removeFrom(u *update.Update) (isStale bool) {
	staleClients := m.findStaleClients(*u)
	isMarker := func(operations update.Range) bool {
		_, isStaleClient := slices.BinarySearch(staleClients, operations.Client)
		return isStaleClient || operations.End() == m.Length
	}
	u.Runs = slices.DeleteFunc(u.Runs, func(run update.Run) bool { return isMarker(run.Range) })
	u.Deletions = slices.DeleteFunc(u.Deletions, isMarker)
	return len(staleClients) > 0
}

// isCopy reports whether u has the marker of any lifetime, as a copy of the whole document does.
func (m *marker) isCopy(u update.Update) bool {
	return slices.ContainsFunc(u.Runs, func(run update.Run) bool { return run.End() == m.Length })
}

// isStale reports whether an entry of a state vector is the marker of an earlier lifetime.
func (m *marker) isStale(client, clock uint64) bool { return clock == m.Length && client != m.Client }
