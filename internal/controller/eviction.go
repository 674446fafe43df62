package controller

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// obstacleLogInterval is the least time between two log records with the same node and obstacle.
const obstacleLogInterval = 10 * time.Second

const (
	obstacleExclusiveType diagnosis.Obstacle = "no other host runs one of its room types"
	obstacleFewOthers     diagnosis.Obstacle = "too few other nodes could take its work"
)

// evictionLabels has the metric label of each reason for an eviction.
var evictionLabels = map[string]string{
	diagnosis.ReasonExit:             "exit",
	diagnosis.ReasonHeartbeatTimeout: "silence",
	diagnosis.ReasonStall:            "stall",
	diagnosis.ReasonMachine:          "machine",
	diagnosis.ReasonStorePartition:   "store_partition",
	diagnosis.ReasonGatewayPartition: "gateway_partition",
}

// evictFailedMembers evicts the nodes that have failed, and the hosts that share the fault of their machine.
func (d *draft) evictFailedMembers() {
	c := d.cluster
	var neighbors []protocol.NodeID
	for _, p := range c.peers.all {
		if d.getListing(p) == nil {
			continue
		}
		node := c.describeMember(p)
		reason, obstacle := c.health.JudgeNode(&node, &c.observer)
		d.logObstacle(p, "not evicting a node", obstacle)
		if reason != "" {
			d.evictMember(p, reason)
		}
		if reason == diagnosis.ReasonStall || reason == diagnosis.ReasonHeartbeatTimeout {
			neighbors = append(neighbors, c.health.Latest.ListHostsWithSameFault(p.ID)...)
		}
	}
	for _, id := range neighbors {
		if p := c.findMember(id); p != nil && d.getListing(p) != nil {
			d.evictMember(p, diagnosis.ReasonMachine)
		}
	}
}

// evictMember keeps a host that is still running if no other could run its rooms.
func (d *draft) evictMember(p *peer, reason string) {
	if diagnosis.IsStillRunning(reason) && d.findExclusiveRoomType(p) != nil {
		d.logObstacle(p, "not evicting a node", obstacleExclusiveType)
		return
	}
	node := d.cluster.describeMember(p)
	d.cluster.health.RecordEviction(&node, reason)
	d.removeMember(p)
	d.evictionReasons[p] = reason
	d.config.Logger.Warn("evicting a node", "node_id", p.ID, "reason", reason, "heartbeat_age", p.HeartbeatAge,
		"link_delay", p.links.Typical.Delay, "work_delay", p.workDelay, "loss_permille", p.links.Typical.LossPermille,
		"waiting_gateway_count", d.cluster.health.Latest.CountWitnesses(p.ID), "view", d.Version)
}

// logObstacle does nothing if obstacle is empty.
func (d *draft) logObstacle(p *peer, message string, obstacle diagnosis.Obstacle) {
	if obstacle == "" || d.cluster.uptime < p.nextObstacleLogTimes[obstacle] {
		return
	}
	if p.nextObstacleLogTimes == nil {
		p.nextObstacleLogTimes = map[diagnosis.Obstacle]time.Duration{}
	}
	p.nextObstacleLogTimes[obstacle] = d.cluster.uptime + obstacleLogInterval
	d.config.Logger.Info(message, "node_id", p.ID, "rule", string(obstacle), "heartbeat_age", p.HeartbeatAge,
		"waiting_gateway_count", d.cluster.health.Latest.CountWitnesses(p.ID))
}
