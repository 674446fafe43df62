package yjs

import (
	"cmp"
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
// With flushDelay, it counts a batch of edits at the first, so one more update can be uncounted, even after the SyncStep2.
type counting uint8

const (
	countingIncluded counting = iota
	countingExcluded
	countingUnknown
	countingUnknownBatch        // it is included, unless it is a batch that began with a deletion before the reset: see recount.go
	countingUnknownRepetition   // it is like countingUnknownBatch, and may repeat what the document has
	countingUnknownAfterRecount // it is unknown, and its client cannot be closed again yet
	countingSyncStep2           // it is included, and is no batch
)

// classifyMessage determines whether the provider of c counts the message with changes, which are not stored yet.
func (d *document) classifyMessage(object roomd.Object, c client, messageType message.Type, changes update.Update) (counting, error) {
	var err error
	result := countingSyncStep2
	switch {
	case messageType == message.SyncStep2:
	case c.awaitsSyncStep2 && c.awaitsToken(): // The token function has failed, and a retry resets the count again.
		result = countingUnknown
	case c.awaitsBatch:
		result, err = d.classifyLateBatch(object, c, changes)
	default:
		result = c.classifyUpdate(changes, d.vector)
	}
	if err != nil || result != countingUnknown && !result.needsRecount() {
		return result, err
	}
	switch isRecounted, err := d.isRecentlyRecounted(object, c); {
	case !isRecounted:
		return result, err
	case result == countingUnknownBatch && changes.DeletesOnlyReplacedValues():
		return countingIncluded, nil
	}
	return countingUnknownAfterRecount, nil
}

func (c counting) needsRecount() bool {
	return c == countingUnknownBatch || c == countingUnknownRepetition || c == countingUnknownAfterRecount
}

// coversAheadVector reports whether the document and the changes of a SyncStep2 have all that c had at its first state vector.
// Otherwise the provider has queued that message while an earlier socket was closing, and its real answer follows.
func (d *document) coversAheadVector(object roomd.Object, c client, changes update.Update) (bool, error) {
	var missingIDs []update.ID
	for _, clientID := range slices.Sorted(maps.Keys(c.aheadVector)) {
		lastID := update.ID{Client: clientID, Clock: c.aheadVector[clientID] - 1}
		if lastID.Clock >= d.vector[clientID] && !changes.HasOperations([]update.ID{lastID}) {
			missingIDs = append(missingIDs, lastID)
		}
	}
	if len(missingIDs) == 0 {
		return true, nil
	}
	stored, err := d.store.ReadAround(object.Storage(), missingIDs)
	return stored.HasOperations(missingIDs), err
}

// classifyLateBatch is like classifyUpdate, for the first update after the SyncStep2.
func (d *document) classifyLateBatch(object roomd.Object, c client, changes update.Update) (counting, error) {
	if slices.ContainsFunc(changes.Runs, func(run update.Run) bool { return run.Clock < c.aheadVector[run.Client] }) {
		return countingExcluded, nil
	}
	if len(c.aheadVector) < maxAheadEntries {
		changes.Runs = nil // They follow the reset.
	}
	if changes.IsEmpty() {
		return countingIncluded, nil
	}
	// The SyncStep2 had all edits from before the reset, so a batch that began then repeats a stored one.
	stored, err := d.store.ReadAround(object.Storage(), changes.ListBoundaries())
	if stored.OverlapsUpdate(changes) {
		return countingUnknownRepetition, err
	}
	return countingIncluded, err
}

// selectAheadEntries returns the entries of clientVector that exceed those of d.vector, for the lowest maxAheadEntries clients that the document would store.
func (d *document) selectAheadEntries(clientVector update.StateVector) update.StateVector {
	var clientIDs []uint64
	for clientID, clock := range clientVector {
		if clock > d.vector[clientID] && d.marker.isStoredEntry(clientVector, clientID, clock) {
			clientIDs = append(clientIDs, clientID)
		}
	}
	slices.Sort(clientIDs)
	entries := update.StateVector{}
	for _, clientID := range clientIDs[:min(len(clientIDs), maxAheadEntries)] {
		entries[clientID] = clientVector[clientID]
	}
	return entries
}

// classifyUpdate determines whether c made changes after its first state vector. documentVector precedes
// the storing of changes, and may be nil. A deletion advances no clock, so its time is unknown.
func (c client) classifyUpdate(changes update.Update, documentVector update.StateVector) counting {
	if !c.awaitsSyncStep2 {
		return countingIncluded
	}
	if len(changes.Runs) == 0 { // That includes a copy which had only the marker.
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
	switch {
	case len(changes.Deletions) == 0:
		return result
	case result == countingUnknown:
		return countingUnknownRepetition
	}
	return countingUnknownBatch
}

// mayConfirmOfflineEdits reports whether the acknowledgment of the stored changes must wait for the SyncStep2 of c.
// Changes by a client outside its aheadVector can be from the queue of a destroyed provider. c has then counted only that
// SyncStep2, so the acknowledgment would confirm the operations of aheadVector, which the document may lack.
func (d *document) mayConfirmOfflineEdits(object roomd.Object, c client, changes update.Update) (bool, error) {
	isByOtherClient := func(run update.Run) bool { return c.aheadVector[run.Client] == 0 }
	if !c.awaitsSyncStep2 || c.counting != countingIncluded || !slices.ContainsFunc(changes.Runs, isByOtherClient) {
		return false, nil
	}
	isCovered, err := d.coversAheadVector(object, c, update.Update{})
	return !isCovered && err == nil, err
}

// acknowledgeUpdate answers a stored update. After an update with countingUnknown, the provider's number
// is unknown too, so the stored SyncStep2 closes the socket, and the next handshake resets the number.
// If isPremature is set, the answer follows the storing of the offline edits.
func (c client) acknowledgeUpdate(isPremature bool) error {
	if c.awaitsBatch && c.counting != countingSyncStep2 {
		c.awaitsBatch = false
		if err := ignoreClosedSocket(c.saveAttachment()); err != nil {
			return err
		}
	}
	switch {
	case c.counting == countingExcluded, c.counting.needsRecount():
		return nil
	case c.counting == countingUnknown:
		c.ambiguousCount++
		return ignoreClosedSocket(c.saveAttachment())
	case c.ambiguousCount > 0 && !c.awaitsSyncStep2:
		return ignoreClosedSocket(c.Close(roomd.CloseTryAgainLater, recountReason))
	case c.isDeferring(), isPremature:
		c.deferredCount++
		return ignoreClosedSocket(c.saveAttachment())
	case c.deferredCount > 0:
		count := c.deferredCount + 1
		c.deferredCount = 0
		return ignoreClosedSocket(cmp.Or(c.saveAttachment(), c.sendAcknowledgments(count)))
	}
	return ignoreClosedSocket(c.sendStatus(message.UpdateStored))
}
