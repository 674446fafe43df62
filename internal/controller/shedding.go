package controller

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/loadbalance"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// partitionSettleDelay is how long load shedding stays suspended after a widespread partition.
const partitionSettleDelay = 30 * time.Second

// planShedding gives shedder the hosts' reports, and keeps its orders.
func (d *draft) planShedding(shedder *loadbalance.Shedder, now env.Instant) {
	c := d.cluster
	var hosts []loadbalance.Host
	for _, p := range c.peers.members[protocol.RoleHost] {
		condition := c.health.GetCondition(p.ID)
		isIdleCanary := p.isCanary() && !c.view.Rollout.HasState(p.Build, protocol.RolloutRunning)
		hosts = append(hosts, loadbalance.Host{
			Incarnation: p.Incarnation, Report: p.host, IsServing: p.isServing() && !isIdleCanary, IsCanary: p.isCanary(),
			IsCongested: c.health.Latest.CongestedHosts[p.ID], IsReturning: condition.IsReturning, WorkShare: condition.WorkShare,
			FollowsZoneOutage: condition.FollowsZoneOutage,
			IsDistantFrom:     func(target protocol.Incarnation) bool { return c.view.AreDistant(p.Incarnation, target) },
		})
		if p.hasState(protocol.MemberDraining) && p.host.RoomCount > 0 {
			shedder.SuspendUntil(now.Add(loadbalance.SettleDelay)) // a deploy needs its empty hosts
		}
	}
	if len(c.health.Latest.StalledNodes) > 0 || c.health.HasSurge() {
		shedder.SuspendUntil(now.Add(loadbalance.SettleDelay))
	}
	if c.health.IsPartitionWidespread() {
		shedder.SuspendUntil(now.Add(partitionSettleDelay))
	}
	d.shedOrders = shedder.PlanOrders(hosts, now)
}
