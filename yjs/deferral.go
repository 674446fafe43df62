package yjs

import (
	"errors"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// The queue of a Hocuspocus connection outlives its providers, and is sent between a new provider's state vector and its SyncStep2.
// That vector says nothing about the copy from which those updates are.
//
// The invariant is that no update from that period is stored if it can be from an earlier lifetime of the document. The SyncStep2 has
// each one that is the provider's own, so their acknowledgments follow its storing. A close before that confirms nothing.
//
// Suppose that a page edits offline while its document is restored, and then replaces the provider and its Y.Doc. The room gets an empty
// vector, the stale edits, and the Close message of the first provider. It has deferred those edits, and no SyncStep2 repeats them.

// selectHandshakeRequirement follows the first state vector of the Hocuspocus provider c, and needs d.vector.
// A room forgets a deletion when it is pruned, so it also defers the updates of a page that lacks the marker.
func (d *document) selectHandshakeRequirement(object roomd.Object, c client) requirement {
	switch {
	case c.requirement == requiresSyncStep2:
		return requiresSyncStep2
	case c.requirement == requiresPageVector && !c.hadMarker, engine.Object(object).HasKnownDeletion():
		return requiresAnswer
	}
	for client, clock := range d.vector {
		if clock >= minMarkerLength && d.marker.isStoredEntry(d.vector, client, clock) { // A restore has left the backup's marker.
			return requiresAnswer
		}
	}
	return requiresNothing
}

func (c client) isDeferring() bool {
	return c.awaitsSyncStep2 && c.access == ReadWrite && c.requirement != requiresNothing
}

// storeOrDeferUpdate ignores the changes of a viewer.
func (d *document) storeOrDeferUpdate(object roomd.Object, c client, changes update.Update, classification counting) error {
	switch {
	case c.access != ReadWrite:
		return nil
	case !c.isDeferring():
		return d.storeUpdate(object, c, changes, classification)
	case c.requirement != requiresSyncStep2 && !changes.IsEmpty():
		c.requirement = requiresSyncStep2
		if err := errors.Join(c.saveAttachment(), c.addTag(protocol.DeferredFrameTag)); err != nil {
			return err
		}
	}
	c.counting = classification
	return d.finishUpdate(object, c, changes)
}
