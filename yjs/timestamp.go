package yjs

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A forced recovery can lose a document together with its marker. The
// clients then have the only copies. From stored format 5 on, a marker therefore has a timestamp: a second range of collected
// operations, whose length encodes the marker's creation time. A marker from a [protocol.LostPeriod] is lost, and not stale,
// unless the room has the record of a later deletion or restore.
//
// The document accepts such a copy and stores its marker in an adopted form, which is two operations longer. That form is
// ordinary content. The client also gets the document's new marker, so a later deletion or restore makes its copy stale.
//
// A marker that exists after a recovery was not lost by it. Its copies therefore get a timestamp after that period, whatever the clocks say.
const (
	// timestampModulus is the period of the encoded time, in seconds. It is 34 years.
	timestampModulus = minMarkerLength
	// lostPeriodMargin extends a lost period at both ends. It allows for the time from a turn to its commit, and for a difference of clocks.
	lostPeriodMargin = time.Second
	// adoptedMarkerExcess distinguishes an adopted marker from a stale and a retired one.
	adoptedMarkerExcess = 2
)

func getTimestampClient(markerClient uint64) uint64 { return markerClient ^ 1<<31 }

// encodeTimestamp returns a timestampLength that cannot be taken for the length of any form of a marker.
func (m *marker) encodeTimestamp(unixTime int64) uint64 {
	length := minMarkerLength + uint64(unixTime)%timestampModulus
	for m.hasAddressLength(length) || m.hasAddressLength(length-1) {
		length++
	}
	return length
}

// decodeTimestamp returns the Unix time with that length which is nearest to referenceTime.
func decodeTimestamp(length uint64, referenceTime int64) int64 {
	offset := (length - uint64(referenceTime) + timestampModulus/2) % timestampModulus
	return referenceTime + int64(offset) - timestampModulus/2
}

// computePeriodBounds returns the Unix times of the markers that period may have lost. endTime is exclusive.
func computePeriodBounds(period protocol.LostPeriod) (startTime, endTime int64) {
	return time.UnixMilli(period.StartTime).Add(-lostPeriodMargin).Unix(), time.UnixMilli(period.EndTime).Add(lostPeriodMargin).Unix()
}

// assignTimestamp sets the creation time of a new marker, which follows every recovery so far.
func (m *marker) assignTimestamp(object roomd.Object) {
	creationTime := object.Now().Unix()
	_, history := engine.Object(object).DescribeRoom()
	for _, period := range history.LostPeriods {
		_, endTime := computePeriodBounds(period)
		creationTime = max(creationTime, endTime)
	}
	m.timestampLength = m.encodeTimestamp(creationTime)
}

// extendTimestamp sets survivalLength. A copy with the creation time alone would count as lost after a deletion.
func (m *marker) extendTimestamp(object roomd.Object) {
	if m.timestampLength == 0 {
		return
	}
	_, history := engine.Object(object).DescribeRoom()
	for _, period := range history.LostPeriods {
		startTime, endTime := computePeriodBounds(period)
		if unixTime := decodeTimestamp(max(m.timestampLength, m.survivalLength), endTime); startTime <= unixTime && unixTime < endTime {
			m.survivalLength = m.encodeTimestamp(endTime)
		}
	}
}

func (m *marker) buildTimestamp() update.Update {
	if m.timestampLength == 0 {
		return update.Update{}
	}
	return newCollectedUpdate(update.Range{ID: update.ID{Client: getTimestampClient(m.Client)}, Length: max(m.timestampLength, m.survivalLength)})
}

// isLost reports whether a forced recovery has lost the marker whose timestamp has length, and no known deletion or restore follows that marker.
func (m *marker) isLost(object roomd.Object, length uint64) bool {
	if length < minMarkerLength {
		return false
	}
	_, history := engine.Object(object).DescribeRoom()
	for index, period := range history.LostPeriods {
		startTime, endTime := computePeriodBounds(period)
		creationTime := decodeTimestamp(length, endTime)
		if creationTime < startTime || creationTime >= endTime || !m.allowsLostMarker(creationTime, endTime) {
			continue
		}
		deletionTime := max(engine.Object(object).FindDeletionTime(), estimateReplacementTime(history, index, protocol.Epoch(object.Epoch())))
		if creationTime > time.UnixMilli(deletionTime).Add(lostPeriodMargin).Unix() {
			return true
		}
	}
	return false
}

// allowsLostMarker reports whether a marker from creationTime, in a lost period that ends at endTime, can be without a successor in m.
// That is so if m began after the period and without a restore, or clearly before that marker, when the period lost the end of m too.
func (m *marker) allowsLostMarker(creationTime, endTime int64) bool {
	if m.Client == 0 || m.timestampLength == 0 {
		return true
	}
	ownTime := decodeTimestamp(m.timestampLength, endTime)
	return ownTime >= endTime && !m.followsRestore || creationTime > time.Unix(ownTime, 0).Add(lostPeriodMargin).Unix()
}

// estimateReplacementTime places the last command that deleted or restored the room at one end of the lost period with periodIndex.
// It returns Unix milliseconds, or zero without such a command. The command has recorded only its epoch. If that leaves the order unknown, the command is later.
func estimateReplacementTime(history protocol.RoomHistory, periodIndex int, epoch protocol.Epoch) int64 {
	period, prefix := history.LostPeriods[periodIndex], history.RestoreEpoch.GetPrefix()
	// An imported prefix can exceed that of a later recovery. The command then precedes period if the following recoveries
	// alone cannot have raised prefix to the current one, and all together can. An aborted import may have raised it too.
	hasPassedPeriod := raisePrefix(prefix, history.LostPeriods[periodIndex+1:]) < epoch.GetPrefix() &&
		raisePrefix(prefix, history.LostPeriods) >= epoch.GetPrefix() && history.AbortEpoch.GetPrefix() <= prefix
	switch {
	case history.RestoreEpoch == 0:
		return 0
	case prefix < min(period.EpochPrefix, epoch.GetPrefix()), hasPassedPeriod:
		return period.StartTime
	}
	return period.EndTime
}

// raisePrefix returns the epoch prefix of a room with prefix after the recoveries that ended periods.
func raisePrefix(prefix uint32, periods []protocol.LostPeriod) uint32 {
	epoch := protocol.NewEpoch(prefix, 0)
	for _, period := range periods {
		epoch = protocol.ShardFence{EpochPrefix: max(period.EpochPrefix, 1)}.FenceHeader(protocol.RoomHeader{Epoch: epoch}).Epoch
	}
	return epoch.GetPrefix()
}

// hasStaleEntry reports whether a client's state vector shows a copy from before a deletion or a restore.
func (m *marker) hasStaleEntry(object roomd.Object, vector update.StateVector) bool {
	for client, clock := range vector {
		if m.isStale(client, clock) && !m.isFromNamesake(vector, client) && !m.isLost(object, vector[getTimestampClient(client)]) {
			return true
		}
	}
	return false
}

// computeEndClocks returns the end of each client's last run or deletion in u. An answer to a state vector can omit
// the runs of a marker and of its timestamp, but it has all deletions of its copy, which include both.
func computeEndClocks(u update.Update) update.StateVector {
	endClocks := update.StateVector{}
	for _, run := range u.Runs {
		endClocks[run.Client] = max(endClocks[run.Client], run.End())
	}
	for _, deletion := range u.Deletions {
		endClocks[deletion.Client] = max(endClocks[deletion.Client], deletion.End())
	}
	return endClocks
}

// adoptLostMarkers returns u with each lost marker in its adopted form.
func (m *marker) adoptLostMarkers(object roomd.Object, u update.Update) update.Update {
	if len(m.findStaleMarkers(u)) == 0 {
		return u
	}
	vector, adoptedEnds := computeEndClocks(u), update.StateVector{}
	var adopted []update.Update
	for client, clock := range vector {
		if m.isStale(client, clock) && m.isLost(object, vector[getTimestampClient(client)]) {
			adoptedEnds[client] = clock + adoptedMarkerExcess
			adopted = append(adopted, newCollectedUpdate(update.Range{ID: update.ID{Client: client}, Length: adoptedEnds[client]}))
		}
	}
	if len(adopted) == 0 {
		return u
	}
	u.Runs = slices.DeleteFunc(slices.Clone(u.Runs), func(run update.Run) bool { return adoptedEnds[run.Client] != 0 })
	return update.Merge(append(adopted, u)...)
}
