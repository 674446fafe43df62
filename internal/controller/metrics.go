package controller

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const gaugeInterval = time.Second

type metrics struct {
	nodes, shards, isolatedRooms            *prometheus.GaugeVec
	active, viewVersion, problems           prometheus.Gauge
	takeovers, shedOrders, placementChanges prometheus.Counter
	evictions                               *prometheus.CounterVec
	builds                                  buildMetrics
	lastUpdate                              env.Instant
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		builds: newBuildMetrics(factory),
		active: factory.NewGauge(prometheus.GaugeOpts{
			Name: "roomd_controller_active", Help: "1 if this controller is the active one, else 0.",
		}),
		viewVersion: factory.NewGauge(prometheus.GaugeOpts{
			Name: "roomd_controller_view_version", Help: "Version of the newest view that this controller has.",
		}),
		problems: factory.NewGauge(prometheus.GaugeOpts{
			Name: "roomd_controller_problems", Help: "Problems that the status lists.",
		}),
		nodes: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "roomd_controller_nodes", Help: "Nodes by role and state, without canary hosts.",
		}, []string{"role", "state"}),
		shards: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "roomd_controller_shards", Help: "Shards by state.",
		}, []string{"state"}),
		isolatedRooms: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "roomd_controller_isolated_rooms", Help: "Rooms that hosts run in child processes, by state: suspected or confirmed.",
		}, []string{"state"}),
		takeovers: factory.NewCounter(prometheus.CounterOpts{
			Name: "roomd_controller_takeovers_total", Help: "Times that this controller became active.",
		}),
		shedOrders: factory.NewCounter(prometheus.CounterOpts{
			Name: "roomd_controller_shed_orders_total", Help: "Orders to hosts to shed load.",
		}),
		placementChanges: factory.NewCounter(prometheus.CounterOpts{
			Name: "roomd_controller_placement_changes_total", Help: "Changes to a shard's stores or preferred leader.",
		}),
		evictions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "roomd_controller_evictions_total", Help: "Nodes removed as failed, by role and reason.",
		}, []string{"role", "reason"}),
	}
	// Prometheus sees no increase in a series that starts above zero.
	for _, role := range []protocol.Role{protocol.RoleHost, protocol.RoleGateway} {
		for _, label := range evictionLabels {
			m.evictions.WithLabelValues(string(role), label)
		}
	}
	return m
}

// countDecisions accounts for a draft that has been committed.
func (m *metrics) countDecisions(d *draft) {
	m.placementChanges.Add(float64(len(d.Shards)))
	for p, reason := range d.evictionReasons {
		m.evictions.WithLabelValues(string(p.Role), evictionLabels[reason]).Inc()
	}
}

func (m *metrics) setGauges(status admin.Status) {
	if status.IsActive {
		m.active.Set(1)
	} else {
		m.active.Set(0)
	}
	m.builds.setGauges(status)
	m.viewVersion.Set(float64(status.View))
	m.problems.Set(float64(len(status.Problems)))
	for _, role := range []protocol.Role{protocol.RoleController, protocol.RoleGateway, protocol.RoleHost, protocol.RoleStore} {
		for _, state := range admin.NodeStates {
			count := slicesx.Count(status.Nodes, func(node admin.NodeStatus) bool { return node.Role == role && node.State == state && !node.IsCanary })
			m.nodes.WithLabelValues(string(role), string(state)).Set(float64(count))
		}
	}
	confirmedCount := slicesx.Count(status.IsolatedRooms, func(room admin.IsolatedRoom) bool { return room.IsConfirmed })
	m.isolatedRooms.WithLabelValues("confirmed").Set(float64(confirmedCount))
	m.isolatedRooms.WithLabelValues("suspected").Set(float64(len(status.IsolatedRooms) - confirmedCount))
	for _, state := range []admin.ShardState{admin.ShardHealthy, admin.ShardMoving, admin.ShardDegraded, admin.ShardUnavailable} {
		count := slicesx.Count(status.Shards, func(shard admin.ShardStatus) bool { return shard.State == state })
		m.shards.WithLabelValues(string(state)).Set(float64(count))
	}
}
