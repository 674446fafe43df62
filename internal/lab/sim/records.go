package sim

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	recordPath = dataDirectory + "/controller-record"
	// recordTimeout bounds the time until the controllers of a healthy cluster have synced that.
	recordTimeout      = 5 * time.Second
	recordPollInterval = 100 * time.Millisecond
)

// verifyRecords checks that a power loss of the healthy cluster would need no operator,
// which [cluster.confirmDisksIfNeeded] would hide: every controller has a record of each shard, without a missing voter.
func (s *simulation) verifyRecords() {
	needsOperator := func(shard protocol.ShardRecord) bool { return shard.IsZero() || len(shard.MissingVoters) > 0 }
	deadline := s.world.Elapsed() + recordTimeout
	for _, m := range s.cluster.listMachines(protocol.RoleController) {
		for {
			shards := record.ReadRecord(m.disk.files, dataDirectory).Shards
			if len(shards) > 0 && !slices.ContainsFunc(shards, needsOperator) {
				break
			}
			if s.world.Elapsed() >= deadline {
				s.recordViolation("%s of a healthy cluster has the records %+v", m.name, shards)
				return
			}
			s.world.RunFor(recordPollInterval)
		}
	}
}
