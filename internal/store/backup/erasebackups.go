package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// backupSilenceTimeout is the time without a renewal of its leases after which a continuous backup counts as stopped.
const backupSilenceTimeout = 10 * leaseRenewalInterval

var errOldBackup = errors.New("a continuous backup of release 0.5.0 is running, and keeps the data; upgrade it, and repeat the command")

// BackupCounts counts the continuous backups that the stores know of.
type BackupCounts struct {
	// ErasedCount have applied an erasure. StoppedCount apply it when they start again.
	ErasedCount, StoppedCount int
}

// awaitBackups returns once every running backup has applied the erasure with number. A rewrite may outlast Config.Timeout.
func (c *Client) awaitBackups(ctx context.Context, number protocol.Epoch, onWait func(reason string)) (BackupCounts, error) {
	for {
		var counts BackupCounts
		var pendingCount int
		var backups map[backupProcess]protocol.BackupState
		if err := c.retryStep(ctx, func(step context.Context) (err error) {
			backups, err = c.listBackups(step)
			return err
		}); err != nil {
			return counts, fmt.Errorf("a continuous backup may still have the data: %w", err)
		}
		for _, backup := range backups {
			switch {
			case backup.NextErasure > number:
				counts.ErasedCount++
			case backup.Silence >= backupSilenceTimeout:
				counts.StoppedCount++
			case backup.NextErasure == 0:
				return counts, errOldBackup
			default:
				pendingCount++
			}
		}
		if pendingCount == 0 {
			return counts, nil
		}
		onWait(fmt.Sprintf("%d of the continuous backups to rewrite their files", pendingCount))
		if err := waitFor(ctx, erasurePollInterval); err != nil {
			return counts, fmt.Errorf("a continuous backup still has the data: %w", err)
		}
	}
}

type backupProcess struct{ reader, process uint64 }

// listBackups combines the answers of all stores. It fails if one is silent, because that may be the only one to list a backup.
func (c *Client) listBackups(ctx context.Context) (map[backupProcess]protocol.BackupState, error) {
	backups := map[backupProcess]protocol.BackupState{}
	var mutex sync.Mutex
	var requests errgroup.Group
	for _, node := range c.status.Load().Nodes {
		if node.Role != protocol.RoleStore {
			continue
		}
		requests.Go(func() error {
			reply, _, err := c.sendEraseRequest(ctx, node, &protocol.EraseRequest{Step: protocol.EraseListBackups})
			if err != nil {
				return fmt.Errorf("store %s does not list its backups: %w", node.ID, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, backup := range reply.Backups {
				key := backupProcess{backup.Reader, backup.Process}
				if other, isKnown := backups[key]; !isKnown || backup.Silence < other.Silence {
					backups[key] = backup
				}
			}
			return nil
		})
	}
	return backups, requests.Wait()
}
