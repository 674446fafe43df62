package yjs

import (
	"slices"

	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A forced recovery can make a marker current again after a lost period has retired or adopted it. The copies from that period
// are current, but have the marker in a longer form. Yjs cannot shorten it, and no deletion would make that form stale.
//
// The document therefore never stores or passes on the ranges of its own marker, whatever their length. It gives such a copy
// a substitute: a marker with the same length and position, whose client ID is derived from the original's. A substitute is
// current exactly as long as the original. If another lost period extends it too, the copy gets the next one.
const (
	// maxMarkerIndex bounds the substitutes of one marker. The original has index 0.
	maxMarkerIndex = 15
	// substituteStride separates their client IDs.
	substituteStride = 0x9e3779b9
)

func (m *marker) computeClient(index int) uint64 {
	return uint64(uint32(m.Client) + uint32(index)*substituteStride)
}

// findIndex returns the index of m or of its substitute with that client ID, or -1.
func (m *marker) findIndex(client uint64) int {
	for index := 0; m.Client != 0 && index <= maxMarkerIndex; index++ {
		if client == m.computeClient(index) {
			return index
		}
	}
	return -1
}

// isOwnRange reports whether operations belong to any form of m, of a substitute, or of their order ranges.
func (m *marker) isOwnRange(operations update.Range) bool {
	if operations.End() < minMarkerLength-1 { // The first range of a retired form ends before its placeholder.
		return false
	}
	for index := 0; m.hasPosition() && index < positionRangeCount; index++ {
		if m.findIndex(getPositionClient(operations.Client, index)) >= 0 {
			return true
		}
	}
	return m.findIndex(operations.Client) >= 0 || m.timestampLength != 0 && m.findIndex(getTimestampClient(operations.Client)) >= 0
}

// omitOwnRanges returns content without the forms of m that an earlier release has stored. It does not modify content.
func (m *marker) omitOwnRanges(content update.Update) update.Update {
	isOwnRun := func(run update.Run) bool { return m.isOwnRange(run.Range) }
	if !slices.ContainsFunc(content.Runs, isOwnRun) {
		return content
	}
	return update.Update{
		Runs:      slices.DeleteFunc(slices.Clone(content.Runs), isOwnRun),
		Deletions: slices.DeleteFunc(slices.Clone(content.Deletions), m.isOwnRange),
	}
}

// isStoredEntry is false for the entries of vector that belong to m, to its substitutes, to their order ranges, or to namesakes.
func (m *marker) isStoredEntry(vector update.StateVector, client, clock uint64) bool {
	isOwn := m.isOwnRange(update.Range{ID: update.ID{Client: client}, Length: clock})
	return clock < minRootTagLength || !isOwn && !m.isFromNamesake(vector, client)
}

// buildSubstitute returns the substitute for a copy with vector, or an empty update if that copy has no longer form.
// It also turns the longer forms into adopted ones, because a retired form with a deleted placeholder would count as stale
// if a forced recovery lost m.
func (m *marker) buildSubstitute(vector update.StateVector) update.Update {
	var parts []update.Update
	substitute := *m
	for index := 0; m.Client != 0 && index <= maxMarkerIndex; index++ {
		if client := m.computeClient(index); vector[client] > m.Length {
			parts = append(parts, newCollectedUpdate(update.Range{ID: update.ID{Client: client}, Length: m.Length + adoptedMarkerExcess}))
			substitute.Client = m.computeClient(index + 1)
		}
	}
	if len(parts) == 0 {
		return update.Update{}
	}
	return substitute.addTo(update.Merge(parts...))
}

// lacksSubstitute reports whether a copy with vector has extended the last substitute. No marker is left by which a deletion could make it stale.
func (m *marker) lacksSubstitute(vector update.StateVector) bool {
	return m.Client != 0 && vector[m.computeClient(maxMarkerIndex)] > m.Length
}

// extendsMarker reports whether c needs a substitute for its changes, as when it loads a stored copy after its handshake.
func (d *document) extendsMarker(c client, changes update.Update) bool {
	return c.phase != phaseOpen && slices.ContainsFunc(changes.Runs, func(run update.Run) bool {
		return run.End() > d.marker.Length && d.marker.findIndex(run.Client) >= 0
	})
}

// addSubstitute returns missing, which answers vector, together with the substitute that such a copy needs.
func (m *marker) addSubstitute(missing update.Update, vector update.StateVector) update.Update {
	if substitute := m.buildSubstitute(vector); !substitute.IsEmpty() {
		return update.Merge(missing, substitute.Diff(vector))
	}
	return missing
}
