package history

import "fmt"

// version is what the sockets have reported about one version of a room.
type version struct {
	// edit is nil while no socket has seen the version. It stays nil if the edit
	// committed while every socket was closing: the version is then unobserved.
	edit *Edit
	// first is the first frame that reported edit, or else a snapshot that implies the version.
	first Record
	// socketCount counts the sockets whose socket.version is this one.
	socketCount int
	// snapshots wait here until the state reaches this version.
	snapshots []Record
}

func (r *Room) getHighestVersion() uint64 { return r.settledVersion + uint64(r.versions.Len()) - 1 }

func (r *Room) getVersion(number uint64) *version {
	return r.versions.At(int(number - r.settledVersion))
}

// advanceSocket moves s to the version of record.
func (r *Room) advanceSocket(s *socket, record *Record) {
	r.observeEpoch(record)
	s.last = *record
	s.last.Entries = nil
	for r.getHighestVersion() < record.Version {
		r.versions.PushBack(&version{first: s.last})
	}
	r.getVersion(s.version).socketCount--
	s.version = record.Version
	r.getVersion(s.version).socketCount++
}

// identifyEdit returns the edit that an ack or an update reports, and checks that
// all sockets agree on it. acknowledged is nil for an update.
func (r *Room) identifyEdit(s *socket, acknowledged *Edit, record *Record) *Edit {
	entry := r.getVersion(record.Version)
	if entry.edit == nil {
		r.assignVersion(entry, acknowledged, record)
	} else {
		r.checkAgreement(entry, acknowledged, record)
	}
	if !r.hasFailed && acknowledged == nil && entry.edit.sender == s {
		r.reportViolation(Delivery, "own-update", "a socket received its own edit as an update", &entry.edit.sent, record)
	}
	if r.hasFailed {
		return nil
	}
	return entry.edit
}

func (r *Room) checkAgreement(entry *version, acknowledged *Edit, record *Record) {
	if first := &entry.first; first.Op == OpAppend && first.Key == "" {
		first.Key = record.Key // only updates have the generated key
	}
	isSameEdit := acknowledged == entry.edit || acknowledged == nil && record.Change == entry.first.Change
	if !isSameEdit || record.Epoch != entry.first.Epoch {
		r.reportViolation(Durability, "version-conflict", fmt.Sprintf("two sockets disagree on version %d", record.Version), &entry.first, record)
	}
}

// assignVersion handles the first frame that reports a version.
func (r *Room) assignVersion(entry *version, edit *Edit, record *Record) {
	change := record.toSent()
	if edit == nil {
		edit = r.unversioned[change]
	}
	switch {
	case edit == nil || edit.Version != 0 || edit.isInSnapshot:
		earlier := &Record{}
		if index := r.versions.RIndex(func(v *version) bool { return v.first.toSent() == change && v != entry }); index >= 0 {
			earlier = &r.versions.At(index).first
		}
		r.reportViolation(Delivery, "duplicate-edit",
			fmt.Sprintf("version %d is an edit that was already applied or was never sent", record.Version), earlier, record)
	case record.Version <= edit.floor:
		r.reportViolation(Durability, "version-reuse",
			fmt.Sprintf("an edit got version %d, although version %d was confirmed before it was sent", record.Version, edit.floor),
			&r.getVersion(edit.floor).first, &edit.sent, record)
	default:
		delete(r.unversioned, change)
		edit.Version, edit.Epoch, edit.FirstReceiptTime = record.Version, record.Epoch, record.Time
		entry.edit, entry.first = edit, *record
	}
}

// settleVersions applies the versions that every socket has reached. No later
// record can report them, and no later snapshot may precede them.
func (r *Room) settleVersions() {
	for !r.hasFailed && r.versions.Len() > 1 && r.versions.Front().socketCount == 0 {
		r.versions.PopFront()
		r.settledVersion++
		entry := r.versions.Front()
		r.applyVersion(entry)
		if entry.edit != nil {
			r.checkSendOrder(entry)
			r.onSettled(entry.edit)
		}
		for index := range entry.snapshots {
			r.checkSnapshot(&entry.snapshots[index])
		}
		entry.snapshots = nil
	}
}

// checkSendOrder checks that the applied edits of a socket are a prefix of those
// that it sent. This covers edits whose acks were lost with the socket.
func (r *Room) checkSendOrder(entry *version) {
	edit, sender := entry.edit, entry.edit.sender
	expectedNumber := sender.settledEditCount + 1
	r.implyEdits(sender, edit.number-1)
	if edit.number < expectedNumber || r.state.impliedEditCount > r.state.unobservedCount {
		r.reportViolation(Delivery, "edit-order",
			fmt.Sprintf("the room applied edit number %d of socket %d, expected number %d", edit.number, sender.number, expectedNumber),
			&edit.sent, &entry.first)
	}
	sender.settledEditCount = edit.number
}

// checkEpochOrder checks that the epoch does not decrease from one turn to a
// later one. If the turns are in one serial order and ran on different objects,
// those objects were active under different epochs. Otherwise the later turn is
// the output of a superseded owner.
func (r *Room) checkEpochOrder(earlier, later *Record, isSerial bool) {
	switch {
	case later.Epoch >= earlier.Epoch:
	case isSerial && later.Object != earlier.Object:
		r.reportViolation(CoOwnership, "object-epoch",
			fmt.Sprintf("object %q ran under epoch %d after object %q ran under epoch %d", later.Object, later.Epoch, earlier.Object, earlier.Epoch),
			earlier, later)
	default:
		r.reportViolation(OutputFencing, "epoch-decrease", fmt.Sprintf("output of epoch %d follows output of epoch %d", later.Epoch, earlier.Epoch), earlier, later)
	}
}
