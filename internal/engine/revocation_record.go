package engine

import "github.com/mabrook-studio/roomd/internal/app"

// A revocation record says until when the tokens of a subject are refused at an object's path. The invariant: that
// time never falls. Otherwise an editor could readmit a revoked user by deleting the document, and so could a restore.
//
// The records are therefore outside the keys of any object, and a restore keeps them beside those of its file. The time
// is the end of the key, so that this union needs no comparison, and the last key of a path and subject counts.

// FindRevocationTime returns the time of the last revocation of subject at the object's path, or zero.
func (o Object) FindRevocationTime(subject string) (unixSeconds uint64, err error) {
	if err := o.checkHandle(); err != nil {
		return 0, err
	}
	prefix := app.GetRevocationPrefix(o.state.path, subject)
	for key := range o.state.room.scanPrefix(prefix) {
		unixSeconds = decodeUint64(key[len(prefix):])
	}
	return unixSeconds, nil
}

// RecordRevocation raises the result of FindRevocationTime to unixSeconds. It writes nothing if that is no lower.
func (o Object) RecordRevocation(subject string, unixSeconds uint64) (isWritten bool, err error) {
	previousTime, err := o.FindRevocationTime(subject)
	if err != nil || previousTime >= unixSeconds {
		return false, err
	}
	r, path := o.state.room, o.state.path
	if previousTime != 0 {
		r.deleteKey(app.GetRevocationKey(path, subject, previousTime))
	}
	r.putKey(app.GetRevocationKey(path, subject, unixSeconds), "")
	return true, r.turn.checkSize()
}
