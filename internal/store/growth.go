package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env/durablefile"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// growthRetryInterval follows a failed write of the growth record.
const growthRetryInterval = time.Minute

// growthRecord is a file in [Config.StateDirectory]. For each shard that has grown from a sole voter on this store below
// [protocol.Format6], it has a commit that includes the other replicas. A copy of the data directory from before that names no
// other store, and controllers of release 0.5.0 have no disk. The file is deleted once the controllers have synced its commits.
type growthRecord struct {
	commits protocol.CommitPositions
	// isSaving says that a write is scheduled or in progress, and hasFailed that the last one has failed.
	isSaving, hasFailed bool
}

func formatGrowthRecordName(cluster protocol.ClusterID, node protocol.NodeID) string {
	return fmt.Sprintf("store-%.16x", sha256.Sum256(fmt.Appendf(nil, "%d %q", cluster, node)))
}

func (s *Store) getGrowthRecordPath() string {
	return s.config.FS.PathJoin(s.config.StateDirectory, formatGrowthRecordName(s.cluster.view.Cluster, s.config.ID))
}

// loadGrowthRecord fails only for a corrupt file, because a store need not have a usable state directory.
func (s *Store) loadGrowthRecord() error {
	if s.config.StateDirectory == "" || s.cluster.view == nil {
		return nil
	}
	path := s.getGrowthRecordPath()
	switch err := durablefile.ReadValue(s.config.FS, path, &s.growth.commits); {
	case errors.Is(err, wire.ErrMalformed):
		return fmt.Errorf("%s is corrupt; delete it if data directory %s is not an old copy: %w", path, s.config.DataDir, err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		s.config.Logger.Info("cannot read the state directory", "error", err)
	}
	return nil
}

func (s *Store) setGrowthRecord(commits protocol.CommitPositions) {
	if s.growth.commits = commits; !s.growth.isSaving {
		s.growth.isSaving = true
		s.loop.Defer(s.saveGrowthRecord)
	}
}

func (s *Store) saveGrowthRecord() {
	if s.isClosed() {
		return
	}
	commits, path := s.growth.commits, s.getGrowthRecordPath()
	var err error
	s.loop.Go(func() { err = s.writeGrowthRecord(path, commits) }, func() {
		if err != nil && !s.growth.hasFailed {
			s.config.Logger.Warn("cannot record that a shard has grown from one replica, so an earlier copy of the data directory could serve alone; "+
				"set XDG_STATE_HOME to a writable directory on another disk", "error", err)
		}
		s.growth.hasFailed = err != nil
		switch {
		case err != nil:
			s.loop.AfterFunc(growthRetryInterval, s.saveGrowthRecord)
		case !slices.Equal(commits, s.growth.commits):
			s.saveGrowthRecord()
		default:
			s.growth.isSaving = false
		}
	})
}

// writeGrowthRecord replaces the file atomically and durably, or deletes it if commits is empty. It blocks.
func (s *Store) writeGrowthRecord(path string, commits protocol.CommitPositions) error {
	if len(commits) == 0 {
		_ = s.config.FS.Remove(path) // If the file remains, the next process repeats this.
		return nil
	}
	if s.config.StateDirectory == "" {
		return errors.New("the store has no state directory")
	}
	if err := durablefile.CreateDirectory(s.config.FS, s.config.StateDirectory); err != nil {
		return err
	}
	return durablefile.ReplaceFiles(s.config.FS, s.config.StateDirectory, durablefile.EncodeValue(&commits), s.config.FS.PathBase(path))
}

// DiscardMachineEvidence deletes the shared memory and the growth record of the stopped store whose data is in dataDirectory.
// The store then accepts an earlier copy of that directory, so this is only for clusters whose stores are all copied together.
// It skips what it cannot delete, which can only make the store wait. It fails, and deletes nothing, if a running store has that memory.
func DiscardMachineEvidence(dataDirectory string) error {
	cluster, node := ReadStoredIdentity(dataDirectory)
	if cluster == 0 {
		return nil
	}
	if memory, err := continuity.OpenSharedMemory(cluster, node); err == nil {
		_ = os.Remove(memory.Name())
		_ = memory.Close()
	} else if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another process runs store %q", node)
	}
	if directory := FindStateDirectory(); directory != "" {
		_ = os.Remove(filepath.Join(directory, formatGrowthRecordName(cluster, node)))
	}
	return nil
}

// ReadStoredIdentity returns whose data dataDirectory holds. The cluster is zero if no readable identity file names one.
func ReadStoredIdentity(dataDirectory string) (protocol.ClusterID, protocol.NodeID) {
	for _, name := range identityFiles {
		var stored identity
		if durablefile.ReadValue(vfs.Default, filepath.Join(dataDirectory, name), &stored) == nil && stored.view != nil {
			return stored.view.Cluster, stored.node
		}
	}
	return 0, ""
}

// FindStateDirectory returns roomd's directory under $XDG_STATE_HOME or its default, or "" if the process has no home directory.
func FindStateDirectory() string {
	if base := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(base) {
		return filepath.Join(base, "roomd")
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	return filepath.Join(home, ".local", "state", "roomd")
}
