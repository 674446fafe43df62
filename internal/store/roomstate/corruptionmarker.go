package roomstate

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// corruptionMarkerName is an empty file in the directory of a database that was found corrupt. Without it, a restarted
// store would be a source of repair for its peers until its scrub reached the corrupt block. It is renamed with the directory.
const corruptionMarkerName = "CORRUPT"

func (d *database) getCorruptionMarkerPath() string {
	return d.options.FS.PathJoin(d.directory, corruptionMarkerName)
}

func (d *database) readCorruptionMarker() (isPresent bool, _ error) {
	_, err := d.options.FS.Stat(d.getCorruptionMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d *database) writeCorruptionMarker() error {
	file, err := d.options.FS.Create(d.getCorruptionMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := d.options.FS.OpenDir(d.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// persistCorruption writes the marker of a kept corrupt database, unless it has one. checkHealth repeats it after a failure.
func (m *Machine) persistCorruption() {
	if !m.isUnrepairable || m.db.isClosed || m.db.hasCorruptionMarker {
		return
	}
	if err := m.db.writeCorruptionMarker(); err != nil {
		m.config.Logger.Error("cannot mark the room database as corrupt", "error", err)
	} else {
		m.db.hasCorruptionMarker = true
	}
}
