package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

const lockFileName = "cluster.lock"

func lockDataDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(directory, logDirectoryName), 0o700); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	file, err := os.Create(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another cluster; stop it or choose another --data-dir", directory)
		}
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

// isDataDirectoryLocked reports whether a launcher runs in directory.
func isDataDirectoryLocked(directory string) bool {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

func (c *Cluster) prepareDataDirectory() error {
	omitted := c.describeNode(protocol.RoleStore, c.config.StoreCount)
	if _, err := os.Stat(omitted.DataDirectory); err == nil {
		return fmt.Errorf("--stores is %d, which omits the data in %s; raise --stores, or delete that directory if %s is decommissioned",
			c.config.StoreCount, omitted.DataDirectory, omitted.ID)
	}
	if err := c.excludeOtherCopies(); err != nil {
		return err
	}
	if err := c.checkRecordedClusters(); err != nil {
		return err
	}
	if c.config.PrepareDirectory != nil {
		if err := c.config.PrepareDirectory(); err != nil {
			return err
		}
	}
	if c.config.IsBinaryTemporary {
		return c.copyBinary()
	}
	return nil
}

// discardStoreEvidence keeps the data directory self-contained, so that a copy of it starts like the original.
// It keeps the evidence of a cluster whose ID the launcher has not locked.
func (c *Cluster) discardStoreEvidence() error {
	for _, m := range c.members {
		if id := m.readClusterID(); c.idLocks[id] != nil {
			if err := store.DiscardMachineEvidence(m.DataDirectory); err != nil {
				return fmt.Errorf("cluster %016x %w: %w", id, ErrCopyRunning, err)
			}
		}
	}
	return nil
}

func (c *Cluster) copyBinary() error {
	content, err := os.ReadFile(c.config.Binary)
	if err != nil {
		return err
	}
	directory := filepath.Join(c.config.DataDirectory, "executable")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	c.config.Binary = filepath.Join(directory, filepath.Base(c.config.Binary))
	return renameio.WriteFile(c.config.Binary, content, 0o700, renameio.WithTempDir(directory))
}
