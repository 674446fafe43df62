package yjs

import (
	"cmp"
	"errors"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// spaceCheckTimeout bounds a [docstore.SpaceCheck] that must end within one turn.
const spaceCheckTimeout = time.Second

// A frame waits for minCompactionSteps, and for one more per sizePerCompactionStep of its update, up to
// maxCompactionSteps. A scattered deletion rewrites the whole document, for which the room's other events cannot wait.
const (
	minCompactionSteps    = 4
	maxCompactionSteps    = 64
	sizePerCompactionStep = 64 << 10
)

var errSpaceCheckTimeout = errors.New(
	"yjs: the room is full, and finding what the update frees took over 1 s; send it on a socket, after a state vector")

// admission is the frame of a socket whose update exceeds the room's free space.
//
// A provider never repeats an update after 4413, so that refusal must be certain. The frame therefore takes several
// bounded turns: first some of any pending compaction, which may free space, and then those of a check. If only further
// compaction can decide, its socket closes with 1013. The frame is unhandled meanwhile, like that of an upload, so no
// other event changes the document.
type admission struct {
	authorID string
	received update.Update
	counting counting
	// remainingStepCount is the number of compaction steps for which the frame may still wait.
	remainingStepCount int
	// check is nil during those steps.
	check *docstore.SpaceCheck
}

// isTemporaryRefusal reports whether err refuses an update that the document may take later.
func isTemporaryRefusal(err error) bool {
	return errors.Is(err, errValueNeedsUpgrade) || errors.Is(err, docstore.ErrCompacting) || errors.Is(err, errSpaceCheckTimeout)
}

// admitChanges returns what to store of changes, for a caller that has only the current turn. It writes nothing.
// It fails with [roomd.ErrLimitExceeded] or a temporary refusal if the document cannot take changes.
func (d *document) admitChanges(object roomd.Object, changes update.Update) (admitted update.Update, err error) {
	if err := checkStoredFormat(object, changes); err != nil {
		return changes, err
	}
	if !docstore.HasSpace(object, changes) {
		if changes, err = d.runSpaceCheck(object, changes); err != nil {
			return changes, err
		}
	}
	return changes, d.store.AdmitRanges(object.Storage(), changes)
}

func (d *document) runSpaceCheck(object roomd.Object, changes update.Update) (admitted update.Update, err error) {
	check, err := d.store.BeginSpaceCheck(object.Storage(), changes)
	for startTime := time.Now(); err == nil && time.Since(startTime) < spaceCheckTimeout; {
		var isAdmitted bool
		if isAdmitted, err = check.RunStep(object); isAdmitted {
			return check.GetAdmitted(), nil
		}
	}
	return changes, cmp.Or(err, errSpaceCheckTimeout)
}

// storeUpdate admits, stores and acknowledges the update in the current frame of author.
func (d *document) storeUpdate(object roomd.Object, author client, received update.Update, classification counting) error {
	author.counting = classification
	if err := checkStoredFormat(object, received); err != nil {
		return err
	}
	if docstore.HasSpace(object, received) {
		return d.storeAdmitted(object, author, received, received)
	}
	stepCount := min(minCompactionSteps+received.EstimateSize()/sizePerCompactionStep, maxCompactionSteps)
	d.admission = &admission{authorID: author.ID(), received: received, counting: classification, remainingStepCount: stepCount}
	return d.continueAdmission(object, author)
}

// continueAdmission runs one turn of d.admission.
func (d *document) continueAdmission(object roomd.Object, author client) (err error) {
	a := d.admission
	switch {
	case d.store.IsUploading(): // It was interrupted, since no other frame runs between the turns of one.
		return cmp.Or(d.abortUpload(object), app.ErrContinueFrame)
	case d.store.IsCompactionDue() && a.remainingStepCount > 0:
		a.remainingStepCount--
		err = runCleanupStep(object, func() error { return d.store.Compact(object) })
		return cmp.Or(err, d.scheduleStep(object), app.ErrContinueFrame)
	case a.check == nil:
		if a.check, err = d.store.BeginSpaceCheck(object.Storage(), a.received); err != nil {
			return d.refuseAdmission(object, author, err)
		}
	}
	if isAdmitted, err := a.check.RunStep(object); err != nil {
		return d.refuseAdmission(object, author, err)
	} else if !isAdmitted {
		return app.ErrContinueFrame
	}
	d.admission = nil
	author.counting = a.counting
	return d.storeAdmitted(object, author, a.received, a.check.GetAdmitted())
}

// refuseAdmission closes author without failing the turn. A check has written nothing, and a failed
// turn would discard the instance, so that each retry of the provider would load the whole document for its handshake.
func (d *document) refuseAdmission(object roomd.Object, author client, cause error) error {
	d.admission = nil
	if refusal, isRefusal := errors.AsType[*roomd.CloseError](assignCloseCode(cause)); isRefusal {
		// The check may have loaded the document, and made a sweep due.
		scheduleError := runCleanupStep(object, func() error { return d.scheduleStep(object) })
		return errors.Join(scheduleError, d.reportMemorySize(object), author.Close(refusal.Code, refusal.Reason))
	}
	return cause
}

// storeAdmitted stores admitted, which is what the document lacks of received, or more.
func (d *document) storeAdmitted(object roomd.Object, author client, received, admitted update.Update) error {
	if err := d.store.AdmitRanges(object.Storage(), admitted); err != nil {
		return err
	}
	if admitted.EstimateSize() > MaxApplySize {
		return d.beginUpload(object, author, received, admitted)
	}
	if err := d.appendChanges(object, author.Socket, admitted); err != nil {
		return err
	}
	return d.finishUpdate(object, author, received)
}
