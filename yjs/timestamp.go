package yjs

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A marker from before stored format 6 has no position, and offline copies keep such markers for ever. One from format 5
// has a timestamp instead: a second range of collected operations, whose length encodes the marker's creation time.
// That can show that a forced recovery of format 5 has lost the marker. It never shows that a copy is stale.
const (
	// timestampModulus is the period of the encoded time, in seconds. It is 34 years.
	timestampModulus = minMarkerLength
	// lostPeriodMargin extends a lost period at both ends. It allows for the time from a turn to its commit, and for a difference of clocks.
	lostPeriodMargin = time.Second
)

func getTimestampClient(markerClient uint64) uint64 { return markerClient ^ 1<<31 }

// decodeTimestamp returns the Unix time with that length which is nearest to referenceTime.
func decodeTimestamp(length uint64, referenceTime int64) int64 {
	offset := (length - uint64(referenceTime) + timestampModulus/2) % timestampModulus
	return referenceTime + int64(offset) - timestampModulus/2
}

// addMargin returns the Unix time that is lostPeriodMargin after unixMilli.
func addMargin(unixMilli int64) int64 { return time.UnixMilli(unixMilli).Add(lostPeriodMargin).Unix() }

// assignTimestamp sets the creation time of a new marker, which follows every recovery so far.
func (m *marker) assignTimestamp(object roomd.Object) {
	creationTime := object.Now().Unix()
	_, history := engine.Object(object).DescribeRoom()
	for _, period := range history.LostPeriods {
		creationTime = max(creationTime, addMargin(period.EndTime))
	}
	m.timestampLength = m.skipMarkerLengths(minMarkerLength + uint64(creationTime)%timestampModulus)
}

func (m *marker) buildTimestamp() update.Update {
	if m.timestampLength == 0 {
		return update.Update{}
	}
	return newCollectedUpdate(update.Range{ID: update.ID{Client: getTimestampClient(m.Client)}, Length: m.timestampLength})
}

// examineLegacyMarker is like examinePosition, for a marker with length whose timestamp or root tag has tagLength.
// Such a marker does not name its cluster. It precedes whatever this cluster has done at format 6.
func (m *marker) examineLegacyMarker(past *documentPast, length, tagLength uint64) markerEvidence {
	if m.mayBeFromNamesake(length, tagLength) {
		return markerEvidence{}
	}
	deletion, isOwn := past.record.Deletion, past.hasLegacyMarkers
	// The marker names no cluster, so its absence alone does not show that this one has ended it.
	hasEndedLifetime := past.hasKnownDeletion || deletion.Epoch != 0 || m.origin == originRestore
	return markerEvidence{
		hasRecordedEnd:   isOwn && deletion.DeletionCount > 0 || !deletion.Epoch.IsCounted(),
		mayBeForeign:     !isOwn || past.Provenance.ClusterRestoreEpoch != 0,
		isLost:           slices.ContainsFunc(past.LostPeriods, func(period protocol.LostPeriod) bool { return m.isLostIn(period, past, tagLength) }),
		mayHavePrunedEnd: past.Provenance.Pruned.LastDeletion != protocol.RoomPosition{},
		wasStored:        hasEndedLifetime && !past.HasForcedRecovery() && m.origin != originPossibleRestore,
	}
}

// isLostIn reports whether the marker with timestampLength is from period, and no deletion or restore can have followed it.
func (m *marker) isLostIn(period protocol.LostPeriod, past *documentPast, timestampLength uint64) bool {
	startTime, endTime := time.UnixMilli(period.StartTime).Add(-lostPeriodMargin).Unix(), addMargin(period.EndTime)
	creationTime := decodeTimestamp(timestampLength, endTime)
	if timestampLength < minMarkerLength || creationTime < startTime || creationTime >= endTime {
		return false
	}
	deletionTime := past.record.LegacyDeletionTime
	if commandEpoch := past.record.Deletion.Epoch; commandEpoch != 0 { // A restore or "roomd delete" records only its epoch.
		if commandEpoch.GetPrefix() >= period.EpochPrefix {
			return false
		}
		deletionTime = max(deletionTime, period.StartTime)
	}
	return creationTime > addMargin(deletionTime) && m.allowsLostMarker(creationTime, endTime)
}

// allowsLostMarker reports whether a marker from creationTime, in a lost period that ends at endTime, can be without a successor in m.
// That is so if m began after the period and without a restore, or clearly before that marker, when the period lost the end of m too.
func (m *marker) allowsLostMarker(creationTime, endTime int64) bool {
	if m.timestampLength == 0 {
		return true
	}
	ownTime := decodeTimestamp(m.timestampLength, endTime)
	return ownTime >= endTime && m.origin == originCreation || creationTime > time.Unix(ownTime, 0).Add(lostPeriodMargin).Unix()
}
