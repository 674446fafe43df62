package store

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// prepareRecovery first tests everything that could fail the later steps, because those stop the shard's replicas for good.
func (s *Store) prepareRecovery(order *protocol.Order, reply func(body []byte, err error)) {
	s.agent.PingControllers(order.StoppedControllers, func(silent []string) {
		if s.isClosed() {
			return
		}
		if err := s.checkRecoverable(order.Shard, silent, order.StoppedControllers); err != nil {
			reply(nil, err)
			return
		}
		s.replicas.PrepareRecovery(order.Shard, func(prepared protocol.PreparedRecovery, err error) {
			s.replyAfterReport(reply, prepared, err)
		})
	})
}

func (s *Store) checkRecoverable(shard protocol.ShardID, silentControllers, stoppedControllers []string) error {
	if len(silentControllers) > 0 {
		return fmt.Errorf("the controllers at %v have not recorded the recovery of shard %d, so they could let its other stores serve again; "+
			"start or reconnect them, or make sure that they are stopped and list them in --stopped-controllers", silentControllers, shard)
	}
	isStopped := func(address string) bool { return slices.Contains(stoppedControllers, address) }
	if failing := slices.DeleteFunc(s.replicas.ListFailingWitnesses(), isStopped); len(failing) > 0 {
		return fmt.Errorf("the controllers at %v cannot write their records, so they would forget the recovery of shard %d in a restart; "+
			"repair or replace their --data-dir, or stop them and list them in --stopped-controllers", failing, shard)
	}
	if slices.ContainsFunc(s.replicas.GetStatus(), func(status protocol.ReplicaStatus) bool {
		return status.Shard == shard && status.WaitReason == ""
	}) {
		return fmt.Errorf("shard %d needs no recovery: it has a leader again", shard)
	}
	if s.replicas.HasStoredState(shard) {
		return nil
	}
	paths, err := s.directory.listQuarantinedFiles()
	if err == nil && len(paths) > 0 {
		err = fmt.Errorf("store %q has no state of shard %d, so its rooms would restart empty, and the damaged files %q may have the last copy; "+
			"recover from another store, or move those files out of the data directory to accept an empty shard", s.config.ID, shard, paths)
	}
	return err
}

func (s *Store) decideRecovery(order *protocol.Order, reply func(body []byte, err error)) {
	if err := s.replicas.DecideRecovery(order.Recovery); err != nil {
		reply(nil, err)
		return
	}
	// On each link the recovery precedes the report, so a controller that attests the reported generation has it.
	s.agent.AddRecoveries(protocol.ForcedRecoveries{order.Recovery})
	s.agent.ReportNow()
	s.replicas.AwaitWitnesses(order.Recovery, order.StoppedControllers, func(err error) { reply(nil, err) })
}

func (s *Store) commitRecovery(order *protocol.Order, reply func(body []byte, err error)) {
	s.replicas.CommitRecovery(order.Recovery, func(progress protocol.RecoveryProgress, err error) {
		s.replyAfterReport(reply, progress, err)
	})
}

// replyAfterReport lets the controller see the replica's new state before the command does.
func (s *Store) replyAfterReport(reply func(body []byte, err error), result any, err error) {
	s.agent.ReportNow()
	s.loop.Defer(func() {
		if err != nil {
			reply(nil, err)
		} else {
			reply(json.Marshal(result))
		}
	})
}
