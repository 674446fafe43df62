package roomstate

import (
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env"
)

// corruptionMarkerName is a file in the directory of a database that was found corrupt. Without it, a restarted
// store would be a source of repair for its peers until its scrub reached the corrupt block. It is renamed with the directory.
const corruptionMarkerName = "CORRUPT"

// readErrorMarker is the content of the marker for evidenceReadError. It is otherwise empty.
const readErrorMarker = "read error\n"

// recheckDelay is how long a kept database must have had no read error before it is verified again.
const recheckDelay = 30 * time.Second

// corruptionEvidence is why a database counts as corrupt. Higher values are stronger.
type corruptionEvidence uint8

const (
	evidenceNone corruptionEvidence = iota
	// evidenceReadError is an error of the device, which can end, as when a volume is attached again.
	evidenceReadError
	// evidenceWrongContent is final: a checksum, a size or an encoding was wrong, or a file was missing.
	evidenceWrongContent
)

func classifyEvidence(corruption error) corruptionEvidence {
	if isDeviceError(corruption) {
		return evidenceReadError
	}
	return evidenceWrongContent
}

// recheck ends the corruption of a kept database that has had only read errors, once a whole scrub has succeeded after the last one.
type recheck struct {
	evidence corruptionEvidence
	// dueTime moves with each further error.
	dueTime   env.Instant
	isRunning bool
}

func (m *Machine) recordEvidence(evidence corruptionEvidence) {
	m.recheck.evidence, m.recheck.dueTime = max(m.recheck.evidence, evidence), m.config.Loop.Now().Add(recheckDelay)
}

func (m *Machine) recheckReadErrors() {
	r, db := &m.recheck, m.db
	if r.evidence != evidenceReadError || r.isRunning || m.config.Loop.Now() < r.dueTime {
		return
	}
	r.isRunning = true
	dueTime := r.dueTime
	m.VerifyTables(func(isIntact bool) {
		if db.isClosed {
			return
		}
		r.isRunning = false
		if !isIntact || r.dueTime != dueTime || db.removeCorruptionMarker() != nil {
			m.recordEvidence(evidenceReadError)
			return
		}
		m.isUnrepairable, *r = false, recheck{}
		m.config.Logger.Info("the read errors have ended, and every table of the room database is intact")
	})
}

func (d *database) getCorruptionMarkerPath() string {
	return d.options.FS.PathJoin(d.directory, corruptionMarkerName)
}

func (d *database) readCorruptionMarker() (corruptionEvidence, error) {
	info, err := d.options.FS.Stat(d.getCorruptionMarkerPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return evidenceNone, nil
	case err != nil:
		return evidenceNone, err
	case info.Size() > 0:
		return evidenceReadError, nil
	}
	return evidenceWrongContent, nil
}

func (d *database) writeCorruptionMarker(evidence corruptionEvidence) error {
	file, err := d.options.FS.Create(d.getCorruptionMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if evidence == evidenceReadError {
		_, err = io.WriteString(file, readErrorMarker)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := d.options.FS.OpenDir(d.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// removeCorruptionMarker needs no sync, because a marker that returns only repeats the recheck.
func (d *database) removeCorruptionMarker() error {
	if err := d.options.FS.RemoveAll(d.getCorruptionMarkerPath()); err != nil {
		return err
	}
	d.storedEvidence = evidenceNone
	return nil
}

// persistCorruption writes the marker of a kept corrupt database, unless that is current. checkHealth repeats it after a failure.
func (m *Machine) persistCorruption() {
	if m.db.isClosed || m.db.storedEvidence >= m.recheck.evidence {
		return
	}
	if err := m.db.writeCorruptionMarker(m.recheck.evidence); err != nil {
		m.config.Logger.Error("cannot mark the room database as corrupt", "error", err)
	} else {
		m.db.storedEvidence = m.recheck.evidence
	}
}
