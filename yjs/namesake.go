package yjs

import (
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A child's marker from before stored format 5 has the same Length as that of its namesake: the child with the same room ID and path in
// another root type. From that format on, such a document adds a root tag to its content. That is a range of collected operations with the
// client ID of the absent timestamp, whose length is a hash that includes the root's type. A marker with another document's tag is not stale.
//
// The namesake stores neither that marker nor its tag. Passing on a longer form would keep a deletion from making the copy stale.

// minRootTagLength is half of minMarkerLength, which every root tag is below.
const minRootTagLength = minMarkerLength / 2

func (m *marker) computeRootTagLength() uint64 {
	return minRootTagLength + m.addressLengths[1]%(minRootTagLength-1)
}

// ensureRootTag stores the root tag of a marker that needs one.
func (m *marker) ensureRootTag(object roomd.Object, store *docstore.Store) error {
	if m.hasRootTag || m.Length == m.addressLengths[1] {
		return nil
	}
	if format, err := object.StoredFormat(); err != nil || format < int(protocol.FormatEpochPrefixes) {
		return err
	}
	m.hasRootTag = true
	return engine.Object(object).WriteAsMigration(func() error {
		tag := update.Range{ID: update.ID{Client: getTimestampClient(m.Client)}, Length: m.computeRootTagLength()}
		if err := store.Append(object.Storage(), newCollectedUpdate(tag)); err != nil {
			return err
		}
		return m.saveClient(object)
	})
}

// mayBeFromNamesake reports whether a marker with length can be that of a namesake, because it lacks this document's root tag.
func (m *marker) mayBeFromNamesake(length, tagLength uint64) bool {
	return length != m.addressLengths[1] && tagLength != m.computeRootTagLength()
}

// isFromNamesake reports whether the entry of client in vector is the marker of a namesake, or the root tag of that marker.
func (m *marker) isFromNamesake(vector update.StateVector, client uint64) bool {
	markerLength, tagLength := vector[client], vector[getTimestampClient(client)]
	if markerLength < tagLength {
		markerLength, tagLength = tagLength, markerLength
	}
	isRootTag := minRootTagLength <= tagLength && tagLength < minMarkerLength
	return markerLength == m.addressLengths[0] && markerLength != m.addressLengths[1] && isRootTag && tagLength != m.computeRootTagLength()
}

// removeNamesakeMarkers removes the markers of namesakes from u, with their root tags.
func (m *marker) removeNamesakeMarkers(u *update.Update) {
	if len(m.findStaleMarkers(*u)) == 0 {
		return
	}
	vector := computeEndClocks(*u)
	u.Runs = slices.DeleteFunc(u.Runs, func(run update.Run) bool { return m.isFromNamesake(vector, run.Client) })
	u.Deletions = slices.DeleteFunc(u.Deletions, func(deletion update.Range) bool { return m.isFromNamesake(vector, deletion.Client) })
}
