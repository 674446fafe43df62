package yjs

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A restore runs no code of the room, so a document replaces its marker when it is next loaded. It has been restored if the
// room's last restore follows the epoch that is stored with the marker. Releases up to 0.4.0 record no restore, and a document
// may not have been loaded since. Their only trace is a gap of [protocol.RestoreEpochGap] in the counter of the epoch.

// markerOrigin says what began a marker's lifetime. It is stored.
type markerOrigin uint8

const (
	originCreation markerOrigin = iota
	originRestore
	// originPossibleRestore follows gaps that either a completed restore or several interrupted ones have left.
	originPossibleRestore
)

// measureEpochGap ignores what a forced recovery raises. The clients' copies must survive that, because only they have the lost edits.
// It is zero unless earlier is a counted epoch.
func measureEpochGap(earlier, later protocol.Epoch, history *protocol.RoomHistory) uint32 {
	if !later.IsCounted() {
		later = max(history.Provenance.LastCountedEpoch, earlier)
	}
	return later.GetCounter() - earlier.GetCounter()
}

// measureAbortedGap returns the least by which the aborted restores that end at history.AbortEpoch have advanced the epoch.
func measureAbortedGap(history *protocol.RoomHistory) uint32 {
	return (1 + history.ExtraAbortedGaps) * protocol.RestoreEpochGap
}

// findRestore returns the origin of the marker that must replace m, or originCreation if m stays. m was stored under storedEpoch.
func (m *marker) findRestore(storedEpoch, epoch protocol.Epoch, history *protocol.RoomHistory) markerOrigin {
	switch {
	case history.RestoreEpoch > storedEpoch, !m.hasAddressLength(m.Length):
		return originRestore
	case measureEpochGap(max(storedEpoch, history.AbortEpoch), epoch, history) >= protocol.RestoreEpochGap:
		return originRestore
	}
	isBeforeRecords := m.timestampLength == 0 && !m.hasPosition() && history.RestoreEpoch == 0
	if isBeforeRecords && measureEpochGap(storedEpoch, epoch, history) >= measureAbortedGap(history)+protocol.RestoreEpochGap {
		return originPossibleRestore
	}
	return originCreation
}

// replaceAfterRestore starts a new lifetime, and makes the backup's marker a part of the content.
func (m *marker) replaceAfterRestore(
	object roomd.Object, store *docstore.Store, origin markerOrigin, client uint32, position protocol.RoomPosition,
) error {
	previous := *m
	m.origin = origin
	if err := m.assignClient(object, client, position); err != nil {
		return err
	}
	if err := m.saveClient(object); err != nil {
		return err
	}
	// A backup from another address can contain a copy of this document, with an earlier marker.
	content, err := store.ReadWithGarbage(object.Storage())
	if err != nil {
		return err
	}
	staleMarkers := m.findStaleMarkers(previous.addTo(previous.omitOwnRanges(content)))
	// The stored copy of an operation outranks a later one, and no deletion can be undone. Either would remove a placeholder.
	isStale := func(operations update.Range) bool { return staleMarkers[operations.Client] != 0 }
	if slices.ContainsFunc(content.Deletions, isStale) {
		if err := store.RemoveRanges(object.Storage(), isStale); err != nil {
			return err
		}
	}
	retired := update.Merge(buildRetiredMarkers(staleMarkers), previous.buildOrderRanges())
	if isFromOtherAddress := !m.hasAddressLength(previous.Length); isFromOtherAddress {
		retired = previous.addTo(retired)
	}
	return store.Append(object.Storage(), retired)
}

// selectRestoredMarker returns the client ID and the position of the marker that replaces that of previousClient. A forced recovery
// can lose the replacement and keep the restore, so the result is the same for each load after one restore, if the room has its record.
func selectRestoredMarker(object roomd.Object, previousClient uint64) (uint32, protocol.RoomPosition) {
	_, history := engine.Object(object).DescribeRoom()
	maxGap := uint32(protocol.RestoreEpochGap)
	if history.AbortEpoch > history.RestoreEpoch {
		maxGap += measureAbortedGap(&history)
	}
	if history.RestoreEpoch == 0 || measureEpochGap(history.RestoreEpoch, protocol.Epoch(object.Epoch()), &history) >= maxGap {
		return rand.Uint32(), engine.Object(object).GetPosition() // A restore without a record may have followed.
	}
	digest := sha256.Sum256(fmt.Appendln(nil, uint64(history.RestoreWriter), uint64(history.RestoreEpoch), previousClient))
	return binary.BigEndian.Uint32(digest[:]), protocol.RoomPosition{Epoch: history.RestoreEpoch}
}
