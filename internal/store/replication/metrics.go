package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "roomd_store_raft_"

type metrics struct {
	syncDuration prometheus.Histogram

	logBytes, logErrors, appliedEntries, elections, checkpoints         prometheus.Counter
	snapshotBytes, installedSnapshots, damagedReplicas, deferredEntries prometheus.Counter

	replicas, leaders, leaderless, entryBytes prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "log_sync_seconds",
			Help:    "Time to write and sync one batch of the log.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
		logBytes:           newCounter("log_bytes_total", "Bytes synced to the log."),
		logErrors:          newCounter("log_errors_total", "Failed writes of the log."),
		appliedEntries:     newCounter("applied_entries_total", "Log entries applied."),
		deferredEntries:    newCounter("deferred_entries_total", "Log entries that a leader sent to one follower late, in a batch."),
		elections:          newCounter("elections_won_total", "Elections won, transfers included."),
		checkpoints:        newCounter("checkpoints_total", "Completed checkpoints."),
		snapshotBytes:      newCounter("snapshot_sent_bytes_total", "Bytes of snapshots sent."),
		installedSnapshots: newCounter("snapshots_installed_total", "Snapshots received and installed."),
		damagedReplicas:    newCounter("damaged_replicas_total", "Replicas found corrupt or rolled back."),
		replicas:           newGauge("replicas", "Replicas on this store."),
		leaders:            newGauge("leaders", "Shards that this store leads."),
		leaderless:         newGauge("leaderless_replicas", "Replicas that follow no leader, recovering and damaged ones included."),
		entryBytes:         newGauge("entry_memory_bytes", "Memory held by log entries."),
	}
}

func (n *Node) updateGauges() {
	var leaderCount, leaderlessCount, entryBytes int
	for _, g := range n.sortedGroups {
		entryBytes += g.log.size
		if g.leader != nil {
			leaderCount++
		} else if !g.election.hasLeader() {
			leaderlessCount++
		}
	}
	n.metrics.replicas.Set(float64(len(n.sortedGroups)))
	n.metrics.leaders.Set(float64(leaderCount))
	n.metrics.leaderless.Set(float64(leaderlessCount))
	n.metrics.entryBytes.Set(float64(entryBytes))
}
