package yjs

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// document is the instance of an object. It loads the content only for a client that needs it.
type document struct {
	roomd.BaseHandler
	options Options
	store   *docstore.Store
	marker  marker
	sender  *sender
	// upload is nil unless this instance is storing an update over several turns.
	upload *upload
	// admission is nil unless a frame waits for the decision whether its update fits.
	admission *admission
	// decoding is zero unless a frame waits for the decoding of its update.
	decoding decoding
	// cacheSize is the size of the store's cache that was last reported to the runtime.
	cacheSize int
	// vector, unless nil, is a lower bound on the document's state vector, and vectorSize its last reported size.
	vector     update.StateVector
	vectorSize int
	// verifiedClocks has, for some clients, a clock whose preceding operation is stored. It is used while vector is nil.
	verifiedClocks update.StateVector
	// recountTimes has the time at which each socket closes for a recount, by its ID.
	recountTimes map[string]time.Time
	// lastRecounts has the clients that this instance has recently closed for a recount.
	lastRecounts map[recountedClient]recountBackoff
	// viewerQueries has the unanswered SyncStep2 of each viewer that has one, by its socket ID.
	viewerQueries map[string]*docstore.DeletionQuery
	// earlyDueTime, unless zero, is at or before the first dueTime of any earlyUpdates.
	earlyDueTime time.Time
	// pendingRevocations has the revoked subjects whose sockets are not all closed yet.
	pendingRevocations map[string]bool
	departures         departures
}

func newDocument(object roomd.Object, options Options) (d *document, err error) {
	d = &document{
		options:       options,
		lastRecounts:  map[recountedClient]recountBackoff{},
		viewerQueries: map[string]*docstore.DeletionQuery{},
	}
	if d.store, err = docstore.Open(object.Storage(), options.KeepDeleted); err != nil {
		return nil, err
	}
	if d.marker, err = loadMarker(object, d.store); err != nil {
		return nil, err
	}
	if err = copyStoredRevocations(object); err != nil {
		return nil, err
	}
	if d.pendingRevocations, err = loadPendingRevocations(object); err != nil {
		return nil, err
	}
	if d.recountTimes, err = loadRecountTimes(object); err != nil {
		return nil, err
	}
	alarmTime, err := object.GetAlarm()
	if err != nil {
		return nil, err
	}
	if maxTime := object.Now().Add(recountDelay); len(d.recountTimes) > 0 && alarmTime.After(maxTime) {
		alarmTime = maxTime // The alarm may be that of a postponed recount, which must delay no other work.
	}
	d.store.ResumeSweep(alarmTime) // The alarm is all that the previous instance stored of a check or a sweep.
	d.earlyDueTime = alarmTime
	d.sender, err = newSender(object, d.pendingRevocations)
	return d, err
}

func wrapMalformed(err error) error { return fmt.Errorf("%w: %w", ErrMalformed, err) }

func decodeUpdate(data []byte, maxSize int) (update.Update, error) {
	if len(data) > maxSize {
		return update.Update{}, fmt.Errorf("%w: update has %d bytes, and the limit is %d", roomd.ErrLimitExceeded, len(data), maxSize)
	}
	return wrapDecodingError(update.Decode(data))
}

func wrapDecodingError(changes update.Update, err error) (update.Update, error) {
	if err != nil {
		return changes, wrapMalformed(err)
	}
	return changes, nil
}

// checkValues fails if changes have a value above MaxValueSize. Unless KeepDeleted is set, it first removes such a value if changes or
// knownDeletions delete it, because a client with an UndoManager keeps sending it.
func (o *Options) checkValues(changes update.Update, knownDeletions []update.Range) (update.Update, error) {
	size := measureOversizedValue(changes)
	if size > 0 && !o.KeepDeleted {
		changes = changes.RemoveGarbage(update.Garbage{Deleted: changes.Deletions}).RemoveGarbage(update.Garbage{Deleted: knownDeletions})
		size = measureOversizedValue(changes)
	}
	if size > 0 {
		return changes, fmt.Errorf("%w: a value has about %d bytes, and the limit is %d", roomd.ErrLimitExceeded, size, MaxValueSize)
	}
	return changes, nil
}

// measureOversizedValue returns the size of the first value above MaxValueSize, or zero.
func measureOversizedValue(changes update.Update) int {
	for _, run := range changes.Runs {
		if run.Size() <= MaxValueSize {
			continue
		}
		if size := run.MeasureLargestValue(); size > MaxValueSize {
			return size
		}
	}
	return 0
}

// readContent returns the document without its marker. It may have deleted content.
func (d *document) readContent(object roomd.Object) (update.Update, error) {
	content, err := d.store.ReadWithGarbage(object.Storage())
	if err != nil {
		return content, err
	}
	return d.marker.omitOwnRanges(content), errors.Join(d.reportMemorySize(object), d.scheduleStep(object)) // Reading may have found garbage.
}

// readCopy returns the document with its marker. The turn may commit after [docstore.ErrNotReady].
func (d *document) readCopy(object roomd.Object, timeout time.Duration) (update.Update, error) {
	content, err := d.readStoredCopy(object, timeout)
	return d.marker.completeCopy(content), err
}

// readStoredCopy is the part of readCopy that can wait, and takes no time once the document is cached.
func (d *document) readStoredCopy(object roomd.Object, timeout time.Duration) (update.Update, error) {
	content, err := d.store.Read(object.Storage(), timeout)
	// Reading may have found garbage, whose alarm must not make full storage refuse the read.
	scheduleErr := engine.Object(object).WriteAsMigration(func() error { return d.scheduleStep(object) })
	return content, cmp.Or(d.reportMemorySize(object), scheduleErr, err)
}

// completeCopy adds the marker to the result of readStoredCopy. Every copy that leaves the room must come from here.
func (m *marker) completeCopy(content update.Update) update.Update {
	return m.addTo(m.omitOwnRanges(content))
}

// reportMemorySize counts the state vector, the store's cache, and the sender's copy of it, which it drops together with that cache.
func (d *document) reportMemorySize(object roomd.Object) error {
	vectorSize := vectorEntrySize * len(d.vector)
	if d.cacheSize != d.store.GetCacheSize() {
		d.cacheSize = d.store.GetCacheSize()
		d.sender.clearCache()
	} else if d.vectorSize == vectorSize {
		return nil
	}
	d.vectorSize = vectorSize
	return object.SetMemorySize(2*d.cacheSize + d.vectorSize)
}

// prepareImport returns what to store of an update that is not from a socket. It accepts content of an
// earlier lifetime, since its caller imports that deliberately. It stores nothing of data.
func (d *document) prepareImport(object roomd.Object, data []byte) (update.Update, error) {
	changes, err := d.decodeImport(data)
	if err != nil {
		return changes, err
	}
	isCopy := d.marker.isCopy(changes)
	changes = d.marker.adoptLostMarkers(object, changes)
	retiredMarkers := buildRetiredMarkers(d.marker.findStaleMarkers(changes))
	d.marker.removeFrom(&changes)
	changes = update.Merge(changes, retiredMarkers)
	if isCopy {
		content, err := d.readContent(object)
		if err != nil {
			return changes, err
		}
		changes = changes.Subtract(content)
	}
	if size := changes.EstimateSize(); len(data) > MaxApplySize && size > MaxApplySize {
		return changes, fmt.Errorf("%w: update has about %d bytes that the document lacks, and the limit is %d", roomd.ErrLimitExceeded, size, MaxApplySize)
	}
	return d.admitChanges(object, changes)
}

var errValueNeedsUpgrade = errors.New("yjs: a non-JSON value that is nested more than 256 deep needs stored format 5; finish the upgrade")

// checkStoredFormat fails with errValueNeedsUpgrade if a host may still run that could not read changes.
func checkStoredFormat(object roomd.Object, changes update.Update) error {
	if format, err := object.StoredFormat(); err != nil || format >= int(protocol.FormatEpochPrefixes) || changes.IsPortable() {
		return err
	}
	return errValueNeedsUpgrade
}

// appendChanges stores and publishes admitted changes in the current turn. author may be zero.
func (d *document) appendChanges(object roomd.Object, author roomd.Socket, changes update.Update) error {
	if changes.IsEmpty() {
		return nil
	}
	wasCompacting := d.store.IsFreeingSpace()
	if err := d.store.AppendAndCompact(object, changes); err != nil {
		return err
	}
	return d.finishAppend(object, author, changes, wasCompacting)
}

// appendWithoutCompaction leaves compaction to the alarm, because the caller may need the rest of this turn's size limit.
func (d *document) appendWithoutCompaction(object roomd.Object, author roomd.Socket, changes update.Update) error {
	wasCompacting := d.store.IsFreeingSpace()
	if err := d.store.AppendAdmitted(object, changes); err != nil {
		return err
	}
	return d.finishAppend(object, author, changes, wasCompacting)
}

// finishAppend follows the storing of changes. wasCompacting says that earlier deleted content was still being removed.
func (d *document) finishAppend(object roomd.Object, author roomd.Socket, changes update.Update, wasCompacting bool) error {
	d.store.ScheduleCheck(changes, object.Now())
	if d.vector != nil {
		d.vector.AddOperations(changes)
	}
	if err := d.publishChanges(object, author, changes); err != nil {
		return err
	}
	if d.options.OnUpdate != nil {
		// OnUpdate may abort the instance, after which only the alarm resumes its work.
		if err := d.scheduleStep(object); err != nil {
			return err
		}
		if err := d.callOnUpdate(object, author, changes, wasCompacting); err != nil {
			return err
		}
		if err := d.marker.checkStoredClient(object); err != nil {
			return err
		}
	}
	if isUnloaded(object) {
		return nil
	}
	return errors.Join(d.reportMemorySize(object), d.scheduleStep(object))
}

// callOnUpdate keeps deleted content that awaits compaction from causing a permanent refusal. The application
// can use the space that changes take until then. If an earlier update has yet to free its space, the author must retry.
func (d *document) callOnUpdate(object roomd.Object, author roomd.Socket, changes update.Update, wasCompacting bool) error {
	err := engine.Object(object).WriteWithAllowance(d.store.BoundTemporarySize(changes), func() error {
		return d.options.OnUpdate(object, author, changes.Encode())
	})
	if wasCompacting && errors.Is(err, roomd.ErrLimitExceeded) && !docstore.HasSpace(object, changes) {
		return fmt.Errorf("%w: %w", docstore.ErrCompacting, err)
	}
	return err
}

// isUnloaded reports whether an OnUpdate of the current turn has deleted or aborted object.
func isUnloaded(object roomd.Object) bool {
	_, err := object.GetAlarm()
	return errors.Is(err, roomd.ErrStaleHandle)
}

// publishChanges sends changes to every client but author. It creates the marker if no handshake has.
func (d *document) publishChanges(object roomd.Object, author roomd.Socket, changes update.Update) error {
	if err := d.ensureMarker(object); err != nil {
		return err
	}
	if d.marker.isVisit {
		if err := engine.Object(object).WriteAsMigration(func() error { return d.marker.saveClient(object) }); err != nil {
			return err
		}
	}
	return d.sender.broadcastUpdate(object, author, changes)
}

// ensureMarker creates the marker of an empty document, and sends it to every client.
func (d *document) ensureMarker(object roomd.Object) error {
	if d.marker.Client != 0 {
		return nil
	}
	if err := d.marker.createClient(object); err != nil {
		return err
	}
	return d.sender.broadcastUpdate(object, roomd.Socket{}, d.marker.addTo(update.Update{}))
}

// scheduleStep sets the alarm if a revocation, an upload, compaction, a sweep, early updates or a recount need another turn.
func (d *document) scheduleStep(object roomd.Object) error {
	stepTime := object.Now().Add(time.Millisecond)
	dueTime, isCleanup := d.findNextCleanup()
	_, recountTime := d.findNextRecount()
	hasRecount := !recountTime.IsZero()
	if hasRecount && (!isCleanup || recountTime.Before(dueTime)) {
		dueTime = recountTime
	} else if !isCleanup {
		return nil
	}
	if dueTime.After(stepTime) {
		stepTime = dueTime
	}
	alarmTime, err := object.GetAlarm()
	switch isScheduled := !alarmTime.IsZero() && !alarmTime.After(stepTime); {
	case err != nil:
		return err
	case isScheduled && isCleanup && hasRecount:
		return object.SetCleanupAlarm(alarmTime) // The alarm may have been set for the recount alone.
	case isScheduled:
		return nil
	case isCleanup:
		return object.SetCleanupAlarm(stepTime)
	}
	return object.SetAlarm(stepTime)
}

// findNextCleanup reports whether the alarm has work for which erase must wait, and from when. That is all work but recounts.
func (d *document) findNextCleanup() (dueTime time.Time, hasWork bool) {
	if len(d.pendingRevocations) > 0 || d.store.IsUploading() || d.store.IsCompactionDue() {
		return time.Time{}, true
	}
	dueTime, hasWork = d.store.GetSweepTime()
	if !d.earlyDueTime.IsZero() && (!hasWork || d.earlyDueTime.Before(dueTime)) {
		return d.earlyDueTime, true
	}
	return dueTime, hasWork
}

// OnAlarm continues a revocation, or else ends the wait of early updates, or closes a socket for a recount,
// or aborts an interrupted upload, or runs one step of compaction or of a sweep.
func (d *document) OnAlarm(object roomd.Object, alarm roomd.Alarm) (err error) {
	var hasExpired bool
	isRevoking := len(d.pendingRevocations) > 0
	if !isRevoking && !d.earlyDueTime.IsZero() && !d.earlyDueTime.After(object.Now()) {
		hasExpired, err = d.expireEarlyUpdates(object, alarm)
	}
	switch socketID, recountTime := d.findNextRecount(); {
	case hasExpired || err != nil:
	case isRevoking:
		err = d.continueRevocation(object)
	case socketID != "" && !recountTime.After(object.Now()):
		err = d.runRecount(object, socketID)
	case d.store.IsUploading(): // No alarm runs between the turns of one frame.
		err = d.abortUpload(object)
	case d.store.IsCompactionDue():
		err = runCleanupStep(object, func() error { return d.store.Compact(object) })
	default:
		err = runCleanupStep(object, func() error { return d.store.Sweep(object, object.Now()) })
	}
	if err != nil || isUnloaded(object) {
		return err
	}
	err = runCleanupStep(object, func() error { return d.store.SaveCleanMark(object.Storage()) })
	return errors.Join(err, d.reportMemorySize(object), d.scheduleStep(object))
}

// runCleanupStep exempts the puts of step from the room's MaxStorageSize, because erase waits for them, and a room at or above
// that limit would refuse even the rewriting of a block. step must only rewrite content that the document has already admitted.
// The excess is then bounded: no block grows without free space, so step adds only keys, the ranges of losing values and the clean mark.
// Full storage still postpones the alarm, whose turn has no waiting client.
func runCleanupStep(object roomd.Object, step func() error) error {
	return engine.Object(object).WriteAsMigration(step)
}
