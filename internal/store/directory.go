package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/env/durablefile"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// The contents of a data directory.
const (
	lockFile       = "LOCK"
	logDirectory   = "raft-log"
	roomsDirectory = "room-state"
)

// identityFiles are equal copies, because the rest of the directory is unusable without one.
var identityFiles = []string{"IDENTITY", "IDENTITY.copy"}

// clusterFormatVersion is the format version of a directory whose cluster has [protocol.FormatEpochPrefixes] or later.
// Builds that know no [protocol.Format] check only this number. It includes [roomstate.PrunedFormatVersion].
const clusterFormatVersion = 3

// identity says whose data a directory holds. Every format keeps formatVersion first.
type identity struct {
	formatVersion uint32
	node          protocol.NodeID
	// view names the cluster, and has its latest stores and shards. It is nil until the store joins one.
	view *protocol.View
}

func (i *identity) VisitFields(c *wire.Codec) {
	if wire.Uint(c, &i.formatVersion); i.isReadable() {
		wire.String(c, &i.node)
		wire.Optional(c, &i.view)
	}
	if i.view != nil {
		i.view.VisitTrailingFields(c)
	}
}

func (i *identity) isReadable() bool {
	return i.formatVersion >= roomstate.FormatVersion && i.formatVersion <= clusterFormatVersion
}

// dataDirectory is a locked data directory.
type dataDirectory struct {
	config *Config
	lock   io.Closer

	mutex sync.Mutex
	saved identity
}

// openDataDirectory locks the directory, checks that it is this node's, and returns its view, if any.
func openDataDirectory(config *Config) (*dataDirectory, *protocol.View, error) {
	if err := durablefile.CreateDirectory(config.FS, config.DataDir); err != nil {
		return nil, nil, err
	}
	d := &dataDirectory{config: config, saved: identity{formatVersion: roomstate.FormatVersion, node: config.ID}}
	var err error
	if d.lock, err = config.FS.Lock(d.getPath(lockFile)); err != nil {
		if _, isOpenError := errors.AsType[*fs.PathError](err); !isOpenError {
			err = fmt.Errorf("it is in use by another store: %w", err)
		}
		return nil, nil, err
	}
	view, err := d.loadView()
	if err != nil {
		d.close()
		return nil, nil, err
	}
	return d, view, nil
}

func (d *dataDirectory) getPath(name string) string {
	return d.config.FS.PathJoin(d.config.DataDir, name)
}

// IsDataDirectoryInUse reports whether a store in another process holds the lock of directory.
func IsDataDirectoryInUse(directory string) bool {
	file, err := os.Open(filepath.Join(directory, lockFile))
	if err != nil {
		return false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	return syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK
}

func (d *dataDirectory) close() { _ = d.lock.Close() }

func (d *dataDirectory) loadView() (*protocol.View, error) {
	var copies []identity
	for _, name := range identityFiles {
		stored, err := d.readIdentity(name)
		if err == nil {
			copies = append(copies, stored)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, wire.ErrMalformed) {
			return nil, err
		}
	}
	if len(copies) == 0 {
		return nil, d.initialize()
	}
	d.saved = copies[0]
	switch stored := d.saved; {
	case !stored.isReadable():
		return nil, fmt.Errorf("it has format version %d, and this build reads version %d", stored.formatVersion, clusterFormatVersion)
	case stored.view != nil && stored.view.Format > protocol.LatestFormat:
		return nil, fmt.Errorf("its cluster stores data in format %d, and this build reads only format %d", stored.view.Format, protocol.LatestFormat)
	case stored.node != d.config.ID:
		return nil, fmt.Errorf("it belongs to node %q, not to %q", stored.node, d.config.ID)
	case len(copies) < len(identityFiles):
		return stored.view, d.saveView(stored.view)
	default:
		return stored.view, nil
	}
}

// initialize makes the directory that of an empty store. Data without an identity
// could be any cluster's, so it is renamed and not used.
func (d *dataDirectory) initialize() error {
	for _, name := range []string{logDirectory, roomsDirectory} {
		target, err := roomstate.QuarantineDirectory(d.config.FS, d.getPath(name))
		if err == nil {
			d.config.Logger.Error("the identity files are missing or corrupt, so the store starts empty", "renamed_to", target)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.saveView(nil)
}

func (d *dataDirectory) readIdentity(name string) (stored identity, err error) {
	err = durablefile.ReadValue(d.config.FS, d.getPath(name), &stored)
	return stored, err
}

func (d *dataDirectory) isListedIn(view *protocol.View) bool {
	return view != nil && slices.ContainsFunc(view.Members, func(member protocol.Member) bool { return member.ID == d.config.ID })
}

// saveView does not replace a view that lists the store by one that has removed it, because a
// later process learns of its decommissioning from that difference. View 1 is always replaced.
func (d *dataDirectory) saveView(view *protocol.View) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isListedIn(d.saved.view) && d.saved.view.Version > 1 && !d.isListedIn(view) {
		return nil
	}
	next := identity{d.saved.formatVersion, d.config.ID, view}
	if view != nil && view.Format >= protocol.FormatEpochPrefixes {
		next.formatVersion = clusterFormatVersion
	}
	return d.saveIdentity(next)
}

// eraseIsolatedRooms removes the IDs of rooms from the saved view of a decommissioned store. It blocks.
func (d *dataDirectory) eraseIsolatedRooms() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.saved.view == nil || len(d.saved.view.IsolatedRooms) == 0 {
		return nil
	}
	view := *d.saved.view
	view.IsolatedRooms = nil
	return d.saveIdentity(identity{d.saved.formatVersion, d.config.ID, &view})
}

func (d *dataDirectory) savePrunedFormat() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.saved.formatVersion >= roomstate.PrunedFormatVersion {
		return nil
	}
	return d.saveIdentity(identity{roomstate.PrunedFormatVersion, d.config.ID, d.saved.view})
}

// saveIdentity replaces the identity files atomically and durably. It blocks.
func (d *dataDirectory) saveIdentity(next identity) error {
	if err := durablefile.ReplaceFiles(d.config.FS, d.config.DataDir, durablefile.EncodeValue(&next), identityFiles...); err != nil {
		return err
	}
	d.saved = next
	return nil
}
