package yjs

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// markerKey holds the marker's client ID, a recent epoch, and then its Length, timestampLength, origin, position and clusterTag, which older documents lack.
	markerKey = "m"
	// revocationGuard precedes that value in a document with revocations. Release 0.3.0 would ignore them, and this
	// integer above 53 bits makes it fail to open the document instead, as after a restore into a cluster of that release.
	revocationGuard = "\xff\xff\xff\xff\xff\xff\xff\x7f"
	// minMarkerLength exceeds the clock of any real client. Twice it fits the 32-bit clocks of Yjs ports.
	minMarkerLength = 1 << 30
	// retiredMarkerRoot names the root type that holds the placeholders of retired markers.
	retiredMarkerRoot = "roomd:retired"
)

// marker identifies one lifetime of a document, which a deletion or a restore ends.
//
// Every copy of the document has it, as garbage-collected operations, which are invisible to applications.
// A client reports it in its state vector. Its Client is random, or derived from a restore's random ID. Its Length is a hash of the
// document's address, so content that was copied from another document is not considered stale.
// Client is zero until an editor has opened the document.
//
// A Y.snapshot also records the marker, and Y.createDocFromSnapshot throws on a document that lacks
// those operations. A document that takes content from an earlier lifetime therefore stores
// that lifetime's marker in a retired form: see buildRetiredMarkers.
type marker struct {
	update.Range
	// addressLengths has the Length of a marker from before stored format 5, and that of a later one. Only a child's
	// differ, because the earlier hash omits the type of its root. Copies with either can be stale.
	addressLengths [2]uint64
	// position and clusterTag are zero before stored format 6: see position.go.
	position   protocol.RoomPosition
	clusterTag uint64
	// timestampLength is zero unless the marker is from stored format 5: see timestamp.go.
	timestampLength uint64
	origin          markerOrigin
	// isVisit says that the document has no content, and that the marker is a [protocol.Visit] instead of markerKey.
	isVisit bool
	// hasRootTag says that the content has the marker's root tag: see namesake.go. It is stored as a timestampLength of zero.
	hasRootTag bool
}

func computeMarkerLength(address string) uint64 {
	return minMarkerLength + uint64(crc32.ChecksumIEEE([]byte(address)))%minMarkerLength
}

// loadMarker replaces the marker of a document that has been restored or copied.
func loadMarker(object roomd.Object, store *docstore.Store) (m marker, err error) {
	roomID, history := engine.Object(object).DescribeRoom()
	address := object.TypeName() + "/" + object.RoomID() + "/" + object.Path()
	m.Length = computeMarkerLength(address)
	m.addressLengths = [2]uint64{m.Length, m.Length}
	if object.Path() != "" {
		m.addressLengths[1] = computeMarkerLength(roomID.Type() + "/" + address)
	}
	var isCopy bool
	_ = engine.Object(object).WriteAsMigration(func() error {
		isCopy = engine.Object(object).TakeCopyMark()
		return nil
	})
	value, err := object.Storage().Get(markerKey)
	if value == nil {
		err = errors.Join(err, m.loadVisit(object))
		return m, err
	}
	reader := lib0.Reader{Data: bytes.TrimPrefix(value, []byte(revocationGuard))}
	m.Client = reader.ReadUint()
	storedEpoch, epoch := protocol.Epoch(reader.ReadUint()), protocol.Epoch(object.Epoch())
	if len(reader.Data) > 0 {
		m.Length = reader.ReadUint()
	}
	if len(reader.Data) > 0 {
		m.timestampLength = reader.ReadUint()
		m.origin = markerOrigin(reader.ReadUint8())
		m.hasRootTag = m.timestampLength == 0 && len(reader.Data) == 0
	}
	if len(reader.Data) > 0 {
		m.position = protocol.RoomPosition{Epoch: protocol.Epoch(reader.ReadUint()), DeletionCount: reader.ReadUint()}
		m.clusterTag = reader.ReadUint()
	}
	switch origin := m.findRestore(storedEpoch, epoch, &history); {
	case reader.Err != nil:
		err = reader.Err
	case isCopy:
		err = engine.Object(object).WriteAsMigration(func() error {
			return m.replaceAfterRestore(object, store, originRestore, rand.Uint32(), engine.Object(object).GetPosition())
		})
	case origin != originCreation:
		client, position := selectRestoredMarker(object, m.Client)
		err = engine.Object(object).WriteAsMigration(func() error { return m.replaceAfterRestore(object, store, origin, client, position) })
	case measureEpochGap(storedEpoch, epoch, &history) >= protocol.RestoreEpochGap/2: // Moves must not add up to a restore.
		err = engine.Object(object).WriteAsMigration(func() error { return m.saveClient(object) })
	}
	if err == nil {
		err = m.ensureRootTag(object, store)
	}
	return m, err
}

// loadVisit takes the marker of a root that editors have opened and not changed.
func (m *marker) loadVisit(object roomd.Object) error {
	if object.Path() != "" {
		return nil
	}
	if record, _ := engine.Object(object).FindLifetimeRecord(); record.Visit.Client != 0 {
		m.Client, m.position, m.isVisit = uint64(record.Visit.Client), record.Visit.Position, true
		m.clusterTag = getClusterTag(object)
	}
	return engine.Object(object).CheckHistory() // That has the visit of a pruned predecessor.
}

// createClient starts the lifetime of an empty document. A root stores no key for that, so its room can be pruned.
func (m *marker) createClient(object roomd.Object) error {
	if err := m.assignClient(object, rand.Uint32(), engine.Object(object).GetPosition()); err != nil {
		return err
	}
	if object.Path() != "" || !m.hasPosition() {
		return m.saveClient(object)
	}
	m.isVisit = true
	engine.Object(object).SaveVisit(protocol.Visit{Position: m.position, Client: uint32(m.Client)})
	return nil
}

// assignClient uses the newest kind of marker that every host knows.
func (m *marker) assignClient(object roomd.Object, client uint32, position protocol.RoomPosition) error {
	format, err := object.StoredFormat()
	if err != nil {
		return err
	}
	*m = marker{addressLengths: m.addressLengths, origin: m.origin}
	m.Client, m.Length = uint64(max(client, 1)), m.addressLengths[1]
	switch {
	case format >= int(protocol.Format6):
		m.position, m.clusterTag = position, getClusterTag(object)
	case format >= int(protocol.FormatEpochPrefixes):
		m.assignTimestamp(object)
	default:
		m.Length = m.addressLengths[0]
	}
	return nil
}

func (m *marker) saveClient(object roomd.Object) error {
	var value []byte
	if needsGuard, err := hasRevocation(object); err != nil {
		return err
	} else if needsGuard {
		value = []byte(revocationGuard)
	}
	value = lib0.AppendUints(value, m.Client, object.Epoch(), m.Length)
	if m.timestampLength != 0 || m.hasRootTag || m.hasPosition() || m.origin == originPossibleRestore {
		value = append(lib0.AppendUints(value, m.timestampLength), byte(m.origin))
	}
	if m.hasPosition() {
		value = lib0.AppendUints(value, uint64(m.position.Epoch), m.position.DeletionCount, m.clusterTag)
	}
	m.isVisit = false
	return object.Storage().Put(markerKey, value)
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
	return update.Merge(u, newCollectedUpdate(m.Range), m.buildOrderRanges())
}

// buildOrderRanges returns the ranges from which another lifetime of the document orders m.
func (m *marker) buildOrderRanges() update.Update {
	if m.hasPosition() {
		return m.buildPositionRanges()
	}
	return m.buildTimestamp()
}

func newCollectedUpdate(operations update.Range) update.Update {
	return update.Update{Runs: []update.Run{update.NewCollectedRun(operations)}, Deletions: []update.Range{operations}}
}

// buildRetiredMarkers returns the retired form of markers, which differs in two ways.
// It is one operation longer, so that a state vector tells it from a stale marker. Also, the marker's last
// operation is a placeholder that is not deleted. A client that loads a stale copy after its handshake
// gains no operation of the marker, but it deletes the placeholder, and sends that deletion.
func buildRetiredMarkers(markers update.StateVector) update.Update {
	var parts []update.Update
	for client, length := range markers {
		placeholder := update.NewPlaceholderRun(update.ID{Client: client, Clock: length - 1}, retiredMarkerRoot)
		parts = append(parts,
			newCollectedUpdate(update.Range{ID: update.ID{Client: client}, Length: length - 1}),
			update.Update{Runs: []update.Run{placeholder}},
			newCollectedUpdate(update.Range{ID: update.ID{Client: client, Clock: length}, Length: 1}),
		)
	}
	return update.Merge(parts...)
}

// findStaleMarkers returns the client ID and the length of each marker of an earlier lifetime in u, except retired ones.
func (m *marker) findStaleMarkers(u update.Update) (markers update.StateVector) {
	markers = update.StateVector{}
	for _, run := range u.Runs {
		if m.isStale(run.Client, run.End()) {
			markers[run.Client] = run.End()
		}
	}
	for _, deletion := range u.Deletions {
		if m.isStale(deletion.Client, deletion.End()) {
			markers[deletion.Client] = deletion.End()
		} else if deletesPlaceholder := deletion.Length > 1 && m.isStale(deletion.Client, deletion.End()-1); deletesPlaceholder {
			markers[deletion.Client] = deletion.End() - 1
		}
	}
	return markers
}

// removeFrom removes the markers of every lifetime, and every form of the current one and its order ranges.
func (m *marker) removeFrom(u *update.Update) {
	staleMarkers := m.findStaleMarkers(*u)
	isMarker := func(operations update.Range) bool {
		return staleMarkers[operations.Client] != 0 || m.hasAddressLength(operations.End()) || m.isOwnRange(operations)
	}
	u.Runs = slices.DeleteFunc(u.Runs, func(run update.Run) bool { return isMarker(run.Range) })
	u.Deletions = slices.DeleteFunc(u.Deletions, isMarker)
}

// isCopy reports whether u has the marker of any lifetime, as a copy of the whole document does.
func (m *marker) isCopy(u update.Update) bool {
	return slices.ContainsFunc(u.Runs, func(run update.Run) bool { return m.hasAddressLength(run.End()) })
}

func (m *marker) hasAddressLength(length uint64) bool {
	return length == m.addressLengths[0] || length == m.addressLengths[1]
}

// isStale reports whether an entry of a state vector is the marker of another lifetime.
func (m *marker) isStale(client, clock uint64) bool {
	return m.hasAddressLength(clock) && m.findIndex(client) < 0
}
