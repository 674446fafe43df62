package store

import (
	"hash/crc32"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A purge removes all deleted and overwritten values from the store's log and tables, which later writes might never do.
// The first begins after one to two 24ths of Config.PurgeInterval, so that a store that restarts daily has one too.
const purgeDelayDivisor = 24

// startPurges returns the function that ends them.
func (s *Store) startPurges() (stop func()) {
	var timer env.Timer
	isStopped, purgeDelay := false, s.config.PurgeInterval/purgeDelayDivisor
	finishPurge := func(err error) {
		switch {
		case isStopped:
		case err != nil:
			s.config.Logger.Warn("cannot purge the deleted values; trying again later", "error", err, "delay", purgeDelay)
			timer.Reset(purgeDelay)
		default:
			timer.Reset(s.config.PurgeInterval)
		}
	}
	// The replicas of a shard should not do this together.
	offset := time.Duration(crc32.ChecksumIEEE([]byte(s.config.ID))) * time.Millisecond % purgeDelay
	timer = s.loop.AfterFunc(purgeDelay+offset, func() {
		s.replicas.EraseLog(protocol.SystemShard, func(err error) {
			if err != nil || isStopped {
				finishPurge(err)
			} else {
				s.rooms.PurgeTables(finishPurge)
			}
		})
	})
	return func() {
		isStopped = true
		timer.Stop()
	}
}
