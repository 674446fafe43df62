package yjs

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd"
)

// Closing all sockets of a subject can exceed the size limit of a turn, so a revocation closes them in batches. It is
// pending until the last. Meanwhile the document accepts no frame of the subject, and no new socket, which a batch would close.
const (
	// pendingRevocationPrefix precedes the subject of a pending revocation.
	pendingRevocationPrefix = "yjs:revoking:"
	// maxCloseBatchSize bounds the estimated effects of a batch, which has at least one socket.
	maxCloseBatchSize = 1 << 20
	// closeEffectSize is about what a close adds to a turn, apart from the announcement of its departure.
	closeEffectSize = 1 << 10
)

var errRevocationPending = roomd.Refuse(roomd.CloseTryAgainLater, "yjs: the subject's earlier sockets are still being closed")

func loadPendingRevocations(object roomd.Object) (map[string]bool, error) {
	subjects := map[string]bool{}
	for entry, err := range object.Storage().List(roomd.Range{Prefix: pendingRevocationPrefix}) {
		if err != nil {
			return nil, err
		}
		subjects[strings.TrimPrefix(entry.Key, pendingRevocationPrefix)] = true
	}
	return subjects, nil
}

// continueRevocation runs the next batch of one pending revocation.
func (d *document) continueRevocation(object roomd.Object) error {
	return d.closeRevokedSockets(object, slices.Min(slices.Collect(maps.Keys(d.pendingRevocations))))
}

// closeRevokedSockets closes one batch of the sockets of subject, and leaves the others to the alarm.
func (d *document) closeRevokedSockets(object roomd.Object, subject string) error {
	departureSize, err := estimateDepartureSize(object)
	if err != nil {
		return err
	}
	batchSize := 0
	for socket, err := range object.ListSocketsOfSubject(subject) {
		if err != nil {
			return err
		}
		if batchSize >= maxCloseBatchSize {
			d.pendingRevocations[subject] = true
			return errors.Join(object.Storage().Put(pendingRevocationPrefix+subject, []byte{1}), d.scheduleStep(object))
		}
		c, err := loadClient(socket)
		if err := errors.Join(err, c.closeWithDenial(CloseForbidden, errRevoked)); err != nil {
			return err
		}
		batchSize += closeEffectSize
		if len(c.awareness) > 0 {
			batchSize += departureSize
		}
	}
	delete(d.pendingRevocations, subject)
	return object.Storage().Delete(pendingRevocationPrefix + subject)
}

// estimateDepartureSize returns what announceDeparture can add to a turn for the sockets that need a frame each.
func estimateDepartureSize(object roomd.Object) (size int, err error) {
	for _, err := range object.ListSockets(framingTags[framingSession]) {
		if err != nil {
			return 0, err
		}
		size += len(getDocumentName(object)) + maxSessionIDSize + sendOverhead
	}
	return size, nil
}
