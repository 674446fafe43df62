package yjs

import (
	"errors"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// vectorEntrySize is about the memory that one client takes in an [update.StateVector].
const vectorEntrySize = 32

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
	content, err := d.readContent(object)
	if err != nil {
		return err
	}
	if d.vector = content.ComputeStateVector(); d.vector.CoversUpdate(changes) {
		return nil
	}
	c.resync = resyncRequested
	return errors.Join(c.saveAttachment(), c.requestMissing(d.vector))
}

// finishUpdate follows the storing of the changes in a frame of author.
func (d *document) finishUpdate(object roomd.Object, author client, changes update.Update) error {
	if author.resync == resyncAnswered {
		// Hocuspocus does not count this answer as a change, so an acknowledgment would confirm a later one.
		author.resync = resyncIdle
		return ignoreClosedSocket(author.saveAttachment())
	}
	if err := author.acknowledgeUpdate(); err != nil {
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
