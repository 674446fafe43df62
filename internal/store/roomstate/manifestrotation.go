package roomstate

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble's MANIFEST has the first and the last key of every table that has existed since the file was created. Pebble has no call
// that replaces it. It does so by itself once the file exceeds maxManifestBytes, and has more changes than the database has tables.
// An erasure therefore adds empty tables until that happens. Reopening the database would do too, but stall the event loop.
const (
	// maxManifestBytes is below the size of one change with a padded key.
	maxManifestBytes = unusedKeyPadding
	manifestPrefix   = "MANIFEST-"
	manifestMarker   = "manifest"
	// fillerTableCount is the most tables that one ingestion adds.
	fillerTableCount = 64
)

// replaceManifest returns once no MANIFEST has the bounds of a table that was deleted before the call.
func (d *database) replaceManifest() error {
	previous, err := d.readManifestName()
	// A rotation that has already begun may describe an earlier state, so the second one counts.
	for rotationCount := 0; err == nil && rotationCount < 2; {
		if err := d.churnTables(); err != nil {
			return err
		}
		var current string
		if current, err = d.readManifestName(); current != previous {
			previous = current
			rotationCount++
		}
	}
	if err != nil {
		return err
	}
	return d.deleteManifestsBefore(previous)
}

func (d *database) readManifestName() (string, error) {
	return atomicfs.ReadMarker(d.options.FS, d.directory, manifestMarker)
}

// churnTables adds tables that delete unused keys, and compacts them away.
func (d *database) churnTables() error {
	keys := span{slices.Concat(checkpointNumberKey, []byte{1}), slices.Concat(checkpointNumberKey, []byte{2})}
	fillers := tableWriter{db: d}
	for index := range min(d.pebble.Metrics().Total().TablesCount, fillerTableCount) {
		fillers.deleteKey(binary.BigEndian.AppendUint64(slices.Clone(keys.start), uint64(index)))
		fillers.closeTable()
	}
	if err := fillers.ingestTables(); err != nil {
		return err
	}
	overlap := tableWriter{db: d}
	overlap.deleteSpan(span{keys.start, slices.Concat(keys.end, make([]byte, unusedKeyPadding))})
	if err := overlap.ingestTables(); err != nil {
		return err
	}
	return d.compactSpans([]span{keys})
}

// deleteManifestsBefore deletes the files that Pebble keeps only for debugging.
func (d *database) deleteManifestsBefore(current string) error {
	fileSystem := d.options.FS
	directory, err := fileSystem.OpenDir(d.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := fileSystem.List(d.directory)
	if err = errors.Join(err, directory.Sync()); err != nil { // The marker that names current must be durable first.
		return err
	}
	for _, name := range names {
		isEarlier := len(name) < len(current) || len(name) == len(current) && name < current
		if strings.HasPrefix(name, manifestPrefix) && isEarlier {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(d.directory, name)))
		}
	}
	return errors.Join(err, directory.Sync())
}
