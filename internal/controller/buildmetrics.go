package controller

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// buildMetrics exports [admin.Status.Builds] and the state of the rollout.
type buildMetrics struct {
	rooms, turnRates, turnSeconds, rolloutHosts *prometheus.GaugeVec
	// builds are the values of the label "build" that have series.
	builds []string
}

func newBuildMetrics(factory promauto.Factory) buildMetrics {
	newGauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: "roomd_controller_" + name, Help: help}, labels)
	}
	return buildMetrics{
		rooms:        newGauge("build_rooms", "Rooms by build and state: owned, or in the last 10 s, busy (ran a turn) or failing (a turn failed).", "build", "state"),
		turnRates:    newGauge("build_turns_per_second", "Turns in the last 10 s, by build and result: all or failed.", "build", "result"),
		turnSeconds:  newGauge("build_turn_seconds", "Upper limit of a quantile of the busy rooms' mean turn times, by build.", "build", "quantile"),
		rolloutHosts: newGauge("rollout_hosts", "Hosts of the latest rollout's build, under the state of that rollout.", "state"),
	}
}

func (m *buildMetrics) setGauges(status admin.Status) {
	var builds []string
	hostCounts := make(map[admin.RolloutState]int)
	for _, build := range status.Builds {
		builds = append(builds, build.Build)
		m.rooms.WithLabelValues(build.Build, "owned").Set(float64(build.RoomCount))
		m.rooms.WithLabelValues(build.Build, "busy").Set(float64(build.BusyRoomCount))
		m.rooms.WithLabelValues(build.Build, "failing").Set(float64(build.FailingRoomCount))
		m.turnRates.WithLabelValues(build.Build, "all").Set(float64(build.TurnCount) / protocol.TurnHealthWindow.Seconds())
		m.turnRates.WithLabelValues(build.Build, "failed").Set(float64(build.FailedTurnCount) / protocol.TurnHealthWindow.Seconds())
		m.turnSeconds.WithLabelValues(build.Build, "0.5").Set(build.MedianTurnTime.Seconds())
		m.turnSeconds.WithLabelValues(build.Build, "0.99").Set(build.P99TurnTime.Seconds())
		if status.Rollout != nil && status.Rollout.Build == build.Build {
			hostCounts[status.Rollout.State] = build.HostCount
		}
	}
	for _, state := range admin.RolloutStates {
		m.rolloutHosts.WithLabelValues(string(state)).Set(float64(hostCounts[state]))
	}
	for _, build := range m.builds {
		if !slices.Contains(builds, build) {
			for _, gauges := range []*prometheus.GaugeVec{m.rooms, m.turnRates, m.turnSeconds} {
				gauges.DeletePartialMatch(prometheus.Labels{"build": build})
			}
		}
	}
	m.builds = builds
}
