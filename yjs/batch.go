package yjs

import (
	"errors"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// A SyncStep2 can have edits that no update has brought, because they are in a flushDelay batch that began before the
// provider reset its count. Later edits join that batch uncounted, so the acknowledgment of the SyncStep2 would confirm them.
//
// That acknowledgment therefore waits for the client's next update, which is either that batch or shows that there was none.
// If no update arrives within recountDelay, the socket closes, and the next handshake has no changes and is acknowledged.
const (
	// confirmationReason differs from recountReason, because that close must not postpone a recount.
	confirmationReason = "yjs: reconnect to confirm the changes of the handshake"
	// longBatchTimeout replaces recountDelay within recountInterval of such a close. A client that edits continuously,
	// with a flushDelay above recountDelay, would otherwise be closed before each batch.
	longBatchTimeout = 10 * time.Second
)

// withholding is the state of the acknowledgment of a SyncStep2.
type withholding uint8

const (
	withholdingNone withholding = iota
	// withholdingWithTimeout says that the socket's time in recountTimes is only for that acknowledgment.
	withholdingWithTimeout
	// withholdingBeforeRecount says that the socket closes for a recount in any case.
	withholdingBeforeRecount
)

// answerUpdate sends the acknowledgments that are due after the storing of an update of author, and schedules its recount.
func (d *document) answerUpdate(object roomd.Object, author client) error {
	switch {
	case author.withholding != withholdingNone && author.counting.isSyncStep2(): // The provider has reset its count again.
		return nil
	case author.withholding != withholdingNone:
		if err := ignoreClosedSocket(d.releaseAcknowledgment(object, author)); err != nil {
			return err
		}
		author.withholding = withholdingNone
	case author.counting == countingSyncStep2WithEdits && author.ambiguousCount == 0:
		return ignoreClosedSocket(d.withholdAcknowledgment(object, author))
	}
	if err := ignoreClosedSocket(d.scheduleRecount(object, author)); err != nil {
		return err
	}
	return author.acknowledgeUpdate()
}

// withholdAcknowledgment leaves the SyncStep2 of author unanswered.
func (d *document) withholdAcknowledgment(object roomd.Object, author client) error {
	if _, isScheduled := d.recountTimes[author.ID()]; isScheduled {
		author.withholding = withholdingBeforeRecount
		return errors.Join(author.saveAttachment(), d.scheduleRecount(object, author))
	}
	timeout := recountDelay
	if isRepeated, err := d.isRecentlyRecounted(object, author, confirmationReason); err != nil {
		return err
	} else if isRepeated {
		timeout = longBatchTimeout
	}
	author.withholding = withholdingWithTimeout
	if err := author.saveAttachment(); err != nil {
		return err
	}
	return d.saveRecountTime(object, author.ID(), object.Now().Add(timeout).Truncate(time.Millisecond))
}

// releaseAcknowledgment follows the first update after the SyncStep2 of author.
func (d *document) releaseAcknowledgment(object roomd.Object, author client) error {
	if author.withholding == withholdingWithTimeout {
		if err := d.deleteRecountTime(object, author.ID()); err != nil {
			return err
		}
	}
	return author.sendStatus(message.UpdateStored)
}
