package yjs

import (
	"errors"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// vectorEntrySize is about the memory that one client takes in an [update.StateVector].
const vectorEntrySize = 32

// maxVerifiedClocks bounds the verifiedClocks of a document.
const maxVerifiedClocks = 1 << 10

var errDependenciesMissing = &roomd.CloseError{
	Code:   roomd.CloseTryAgainLater,
	Reason: "yjs: an update depends on operations that the document lacks; reconnect to send them",
}

// resyncState is the progress of a state vector that the document has sent after a socket's handshake.
//
// Tabs of one browser exchange their copies directly, and a provider does not forward what it gets that way. Its next
// edit can therefore depend on operations that the document lacks, and no reader can integrate that edit. The answer
// to the state vector either brings those operations, or shows that they are from a stale copy.
type resyncState uint8

const (
	resyncIdle resyncState = iota
	resyncRequested
	resyncAnswered // the answer is being stored
)

// requestDependencies follows the storing of changes, and asks their author for missing operations on which they depend.
func (d *document) requestDependencies(object roomd.Object, author roomd.Socket, changes update.Update) error {
	c, err := loadClient(author)
	// An outstanding SyncStep2 will have everything that the author had when it sent changes.
	if err != nil || c.phase != phaseSynced || c.resync != resyncIdle || d.vector.CoversUpdate(changes) {
		return err
	}
	if d.vector == nil {
		if isComplete, err := d.lookUpDependencies(object, changes); isComplete || err != nil {
			return err
		}
	}
	content, err := d.readContent(object)
	if err != nil {
		return err
	}
	if d.vector = content.ComputeStateVector(); d.vector.CoversUpdate(changes) {
		return nil
	}
	c.resync = resyncRequested
	// An answer with the whole marker would match the challenge of a later socket, if the provider queued it.
	content = update.Merge(content, newCollectedUpdate(d.marker.Range))
	return errors.Join(c.saveAttachment(), c.addTag(protocol.DeferredFrameTag), c.requestMissing(content, update.MaxID))
}

// lookUpDependencies reports whether storage has the last operation of each client on which changes depend.
// It spares the first edits after a move or a crash the reading of the whole document.
func (d *document) lookUpDependencies(object roomd.Object, changes update.Update) (bool, error) {
	if d.verifiedClocks == nil || len(d.verifiedClocks) > maxVerifiedClocks {
		d.verifiedClocks = update.StateVector{}
	}
	var ids []update.ID
	required := changes.ComputeRequiredVector()
	for _, clientID := range slices.Sorted(maps.Keys(required)) {
		if required[clientID] > d.verifiedClocks[clientID] {
			ids = append(ids, update.ID{Client: clientID, Clock: required[clientID] - 1})
		}
	}
	if len(ids) > 0 {
		if stored, err := d.store.ReadAround(object.Storage(), ids); err != nil || !stored.HasOperations(ids) {
			return false, err
		}
	}
	for _, id := range ids {
		d.verifiedClocks[id.Client] = id.Clock + 1
	}
	d.verifiedClocks.AddOperations(changes)
	return true, nil
}

// refuseUnansweredClose follows a close of c before its answer to the state vector.
// The edit that lacks its dependencies may stay invisible, so the client must not get the echo of its close code.
func refuseUnansweredClose(c client, status roomd.CloseStatus) error {
	switch status.Code {
	case errDependenciesMissing.Code, roomd.CloseAbnormal, CloseStale, CloseUnordered, CloseForbidden: // These confirm nothing.
		return nil
	}
	return runEarlyUpdates(c, func() error { return errDependenciesMissing })
}

// finishUpdate follows the storing of the changes in a frame of author.
func (d *document) finishUpdate(object roomd.Object, author client, changes update.Update) error {
	if author.resync == resyncAnswered {
		// Hocuspocus does not count this answer as a change, so an acknowledgment would confirm a later one.
		author.resync = resyncIdle
		return ignoreClosedSocket(author.saveAttachment())
	}
	if err := ignoreClosedSocket(d.scheduleRecount(object, author)); err != nil {
		return err
	}
	isPremature, err := d.mayConfirmOfflineEdits(object, author, changes)
	if err != nil {
		return ignoreClosedSocket(err)
	}
	if err := author.acknowledgeUpdate(isPremature); err != nil {
		return err
	}
	return ignoreClosedSocket(d.requestDependencies(object, author.Socket, changes))
}

// ignoreClosedSocket allows for an OnUpdate that has closed the author or deleted the document.
func ignoreClosedSocket(err error) error {
	if errors.Is(err, roomd.ErrSocketClosed) || errors.Is(err, roomd.ErrStaleHandle) {
		return nil
	}
	return err
}
