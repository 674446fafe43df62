package yjs

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// maxAheadEntries bounds a client's aheadVector to about 128 bytes of its attachment.
const maxAheadEntries = 8

// counting says whether an update is included in its Hocuspocus provider's number of unsynced changes.
//
// The provider resets that number to 1, for its SyncStep2, when it sends its state vector. It adds 1 for each later
// edit, and subtracts 1 for each acknowledgment. It also sends the edits that it queued before the reset, between the
// vector and the SyncStep2. An acknowledgment of one of those would confirm another update, which may be in flight.
type counting uint8

const (
	countingIncluded counting = iota
	countingExcluded
	countingUnknown
)

// selectAheadEntries returns up to maxAheadEntries entries of clientVector that exceed those of documentVector.
func selectAheadEntries(clientVector, documentVector update.StateVector) update.StateVector {
	entries := update.StateVector{}
	for _, clientID := range slices.Sorted(maps.Keys(clientVector)) {
		if clientVector[clientID] > documentVector[clientID] && len(entries) < maxAheadEntries {
			entries[clientID] = clientVector[clientID]
		}
	}
	return entries
}

// classifyUpdate determines whether c made changes after its first state vector. documentVector precedes
// the storing of changes, and may be nil. A deletion advances no clock, so its time is unknown.
func (c client) classifyUpdate(changes update.Update, documentVector update.StateVector) counting {
	if !c.awaitsSyncStep2 || changes.IsEmpty() {
		return countingIncluded
	}
	if len(changes.Runs) == 0 {
		return countingUnknown
	}
	// documentVector bounds the omitted entries, unless aheadVector was truncated.
	hasUpperBound := documentVector != nil && len(c.aheadVector) < maxAheadEntries
	result := countingIncluded
	for _, run := range changes.Runs {
		clock, isAhead := c.aheadVector[run.Client]
		if run.Clock < clock {
			return countingExcluded
		}
		if !isAhead && (!hasUpperBound || run.Clock < documentVector[run.Client]) {
			result = countingUnknown
		}
	}
	return result
}

// acknowledgeUpdate answers a stored update. After an update with countingUnknown, the provider's number
// is unknown too, so the stored SyncStep2 closes the socket, and the next handshake resets the number.
func (c client) acknowledgeUpdate() error {
	switch {
	case c.counting == countingExcluded:
		return nil
	case c.counting == countingUnknown:
		c.ambiguousCount++
		return ignoreClosedSocket(c.saveAttachment())
	case c.ambiguousCount > 0 && !c.awaitsSyncStep2:
		return ignoreClosedSocket(c.Close(roomd.CloseTryAgainLater, "yjs: reconnect to reset the count of unsynced changes"))
	}
	return c.sendStatus(message.UpdateStored)
}
