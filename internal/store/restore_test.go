package store_test

import (
	"testing"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func TestRestoreExcludesHostsAndItsDelayedCopyHasNoEffect(t *testing.T) {
	const restoreOwner, restoredEpoch = 99, 50
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	restore := protocol.Command{Operation: protocol.OpRestore, Room: room, Owner: restoreOwner, NextEpoch: restoredEpoch}
	c.requireStatus(protocol.StatusFenced, restore)
	restore.Epoch = 1
	c.executeAll(restore, restore)
	c.requireStatus(protocol.StatusFenced, newCommit(room, 1, 1))

	takeover := newAcquire(room, hostA)
	takeover.Replace, takeover.View = restoreOwner, 1<<40
	c.requireStatus(protocol.StatusOwned, takeover)
	c.executeAll(protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: restoredEpoch})
	c.requireStatus(protocol.StatusFenced, restore)
	c.executeAll(takeover)
	c.requireStatus(protocol.StatusFenced, restore)
	c.executeAll(newCommit(room, restoredEpoch+1, 1))
}
