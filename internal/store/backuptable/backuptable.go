// Package backuptable lists the continuous backups that have renewed their leases with a store.
// An erasure learns from the list which backups it must wait for, and which it must report as stopped.
//
// Invariant: a backup stays listed for the retention after its last renewal, also across restarts of the store,
// unless a later process has continued its directory.
//
// Suppose that a backup is paused, and all stores restart. No renewal arrives, but the table's file
// lists the backup, so an erasure waits for it, and reports it as stopped if it stays silent.
package backuptable

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/durablefile"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	fileName = "BACKUPS"
	// saveInterval is the least time before a write that only advances renewal times.
	saveInterval = time.Hour
	// replacedRetention is how long a process that seems replaced can renew without counting as a new one.
	replacedRetention = time.Minute
)

// Config configures a [Table].
type Config struct {
	Loop      env.Loop
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// Retention is how long a silent backup stays listed.
	Retention time.Duration
}

// Table must be used only on its loop.
type Table struct {
	config  Config
	entries []entry
	// nextSaveTime is when a renewal next writes the file. It is zero after a change of the listed processes.
	nextSaveTime env.Instant
	isSaving     bool
}

// entry is one process of a backup. The copies of a directory have the same reader, and each has its own process.
type entry struct {
	backup protocol.BackupState
	// location is the [protocol.ExportRequest.Location] of the process.
	location uint64
	// renewalTime is the store's start for an entry from the file, because the backup may have run until then.
	renewalTime env.Instant
	// renewalUnixSeconds decides the expiry.
	renewalUnixSeconds int64
	// isReplaced says that another process has started in the same directory, and that this one has not renewed since.
	isReplaced bool
	// isSuperseded says that the process has confirmed that, so a renewal that was still in transit changes nothing.
	isSuperseded bool
}

func (e *entry) VisitFields(c *wire.Codec) {
	e.backup.VisitFields(c)
	wire.Int(c, &e.renewalUnixSeconds)
}

type entryList []entry

func (l *entryList) VisitFields(c *wire.Codec) {
	if wire.List(c, (*[]entry)(l)); c.HasMore() { // Release 0.6.0 neither writes nor reads the locations.
		for index := range *l {
			wire.Fixed64(c, &(*l)[index].location)
		}
	}
}

// mayShareDirectory reports whether the process of e may have written to the directory from which request comes.
func (e *entry) mayShareDirectory(request *protocol.ExportRequest) bool {
	return e.backup.Reader == request.Reader && (e.location == request.Location || e.location == 0 || request.Location == 0)
}

// Open reads the table's file. An unreadable file counts as an empty one, because every other store has a table too.
func Open(config Config) *Table {
	var stored entryList
	path := config.FS.PathJoin(config.Directory, fileName)
	if err := durablefile.ReadValue(config.FS, path, &stored); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			config.Logger.Error("cannot read the list of continuous backups", "path", path, "error", err)
		}
		stored = nil
	}
	for index := range stored {
		stored[index].renewalTime = config.Loop.Now()
	}
	return &Table{config: config, entries: stored}
}

// RecordRenewal adds or updates the process that has sent request.
func (t *Table) RecordRenewal(request *protocol.ExportRequest) {
	t.removeExpiredEntries()
	renewed := entry{
		backup:      protocol.BackupState{Reader: request.Reader, Process: request.Process, NextErasure: request.NextErasure},
		renewalTime: t.config.Loop.Now(), renewalUnixSeconds: t.config.Loop.WallTime().Unix(), location: request.Location,
	}
	index := slices.IndexFunc(t.entries, func(e entry) bool {
		return e.backup.Reader == request.Reader && e.backup.Process == request.Process
	})
	if index >= 0 && t.entries[index].isSuperseded {
		return
	}
	// Its location still has data, so the process stays listed until the table has its successor.
	renewed.isSuperseded = request.IsSuperseded && slices.ContainsFunc(t.entries, func(e entry) bool {
		return e.mayShareDirectory(request) && e.backup.Process != request.Process && !e.isReplaced
	})
	renewed.isReplaced = renewed.isSuperseded
	if index < 0 || renewed.isReplaced || t.entries[index].isReplaced || t.entries[index].backup != renewed.backup {
		t.nextSaveTime = 0
	}
	if index >= 0 {
		t.entries[index] = renewed
	} else {
		for other := range t.entries {
			if t.entries[other].mayShareDirectory(request) && !request.IsSuperseded {
				t.entries[other].isReplaced = true
			}
		}
		t.entries = append(t.entries, renewed)
	}
	t.saveIfDue()
}

// ListBackups returns one element per process.
func (t *Table) ListBackups() (backups []protocol.BackupState) {
	t.removeExpiredEntries()
	for _, e := range t.listCurrentEntries() {
		e.backup.Silence = t.config.Loop.Now().Sub(e.renewalTime)
		backups = append(backups, e.backup)
	}
	return backups
}

func (t *Table) listCurrentEntries() entryList {
	return slices.DeleteFunc(slices.Clone(t.entries), func(e entry) bool { return e.isReplaced })
}

func (t *Table) removeExpiredEntries() {
	now, wallTime := t.config.Loop.Now(), t.config.Loop.WallTime()
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool {
		return e.isReplaced && now.Sub(e.renewalTime) > replacedRetention ||
			wallTime.Sub(time.Unix(e.renewalUnixSeconds, 0)) > t.config.Retention
	})
}

// saveIfDue leaves a retry, or a change during a write, to the next renewal.
func (t *Table) saveIfDue() {
	now := t.config.Loop.Now()
	if t.isSaving || now < t.nextSaveTime {
		return
	}
	t.isSaving, t.nextSaveTime = true, now.Add(saveInterval)
	content := durablefile.EncodeValue(new(t.listCurrentEntries()))
	var err error
	t.config.Loop.Go(func() { err = durablefile.ReplaceFiles(t.config.FS, t.config.Directory, content, fileName) }, func() {
		t.isSaving = false
		if err != nil {
			t.config.Logger.Error("cannot write the list of continuous backups", "error", err)
			t.nextSaveTime = 0
		}
	})
}
