package devcluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// A copy of a data directory has the cluster ID and the node IDs of the original, and its stored views have the
// original's addresses. The nodes of the two would accept each other as peers, so only one copy may run on a machine.

// ErrCopyRunning is wrapped by the error of [Start] if another data directory with the same cluster ID is in use.
var ErrCopyRunning = errors.New("is already running from another copy of this data directory")

// copyExitTimeout lets the processes of a copy that has just stopped release their locks.
const copyExitTimeout = time.Second

// excludeOtherCopies keeps other copies from starting, and discards the evidence that a killed launcher
// has left. The latter also detects stores that run without a launcher, or with one of an earlier release.
func (c *Cluster) excludeOtherCopies() error {
	for deadline := time.Now().Add(copyExitTimeout); ; time.Sleep(readinessPollInterval) {
		err := c.lockClusterIDs()
		if err == nil {
			err = c.discardStoreEvidence()
		}
		if !errors.Is(err, ErrCopyRunning) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s: %w; stop that cluster, or restore a backup of it into a new --data-dir", c.config.DataDirectory, err)
		}
	}
}

// lockClusterIDs adds the missing locks to c.idLocks.
func (c *Cluster) lockClusterIDs() error {
	for _, m := range c.members {
		if id := m.readClusterID(); id != 0 && c.idLocks[id] == nil {
			lock, err := acquireMachineLock(fmt.Sprintf("roomd-dev-%016x", id))
			if err != nil {
				return fmt.Errorf("cluster %016x %w", id, err)
			}
			c.idLocks[id] = lock
		}
	}
	return nil
}

// readClusterID returns zero unless m is a store that has joined a cluster.
func (m *member) readClusterID() protocol.ClusterID {
	if m.Role != protocol.RoleStore {
		return 0
	}
	id, _ := store.ReadStoredIdentity(m.DataDirectory)
	return id
}
