package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var operationLabels = [...]string{
	protocol.OpCommit: "commit", protocol.OpAcquire: "acquire", protocol.OpTransfer: "transfer",
	protocol.OpRelease: "release", protocol.OpLoad: "load", protocol.OpInspect: "inspect", protocol.OpRestore: "restore",
	protocol.OpPrune: "prune", protocol.OpSweep: "sweep", protocol.OpRaiseTombstone: "raise_tombstone",
	protocol.OpExpireChanges: "expire_changes",
}

var statusLabels = [...]string{
	protocol.StatusOK: "ok", protocol.StatusFenced: "fenced", protocol.StatusOwned: "owned", protocol.StatusGap: "gap",
	protocol.StatusNotLeader: "not_leader", protocol.StatusBusy: "busy", protocol.StatusDiskFull: "disk_full",
}

type metrics struct {
	commands *prometheus.CounterVec
	// commandCounters caches the elements of commands, whose lookup costs more than a commit's other bookkeeping.
	commandCounters [len(operationLabels)][len(statusLabels)]prometheus.Counter
	activations     prometheus.Counter

	roundCommands, roundDuration, loadDuration, checkpointDuration prometheus.Histogram

	ledShards, dirtyBytes, cacheBytes, diskFreeBytes, scrubPasses, unrepairableDamage prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string, firstBound float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBound, 2, 14)})
	}
	return &metrics{
		commands: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "roomd_store_commands_total", Help: "Commands answered.",
		}, []string{"operation", "status"}),
		activations: factory.NewCounter(prometheus.CounterOpts{
			Name: "roomd_store_activations_total", Help: "Activations requested for due alarms and removed owners.",
		}),
		roundCommands:      newHistogram("roomd_store_round_commands", "Commands per proposed log entry.", 1),
		roundDuration:      newHistogram("roomd_store_round_seconds", "Time from proposing a log entry to applying it.", 0.000125),
		loadDuration:       newHistogram("roomd_store_load_seconds", "Time to read a page of a room.", 0.000125),
		checkpointDuration: newHistogram("roomd_store_checkpoint_seconds", "Time to write a checkpoint.", 0.004),
		ledShards:          newGauge("roomd_store_led_shards", "Shards that this store leads."),
		dirtyBytes:         newGauge("roomd_store_dirty_bytes", "Memory of the changes since the last checkpoint."),
		cacheBytes:         newGauge("roomd_store_header_cache_bytes", "Memory of the cached room headers."),
		diskFreeBytes:      newGauge("roomd_store_disk_free_bytes", "Free space on the file system of the data directory."),
		unrepairableDamage: newGauge("roomd_store_unrepairable_damage", "1 if the room database is corrupt and has no other replica."),
		scrubPasses:        newGauge("roomd_store_scrub_passes", "Completed verifications of all tables since the store started."),
	}
}

func (m *metrics) countCommand(operation protocol.Operation, status protocol.Status) {
	counter := &m.commandCounters[operation][status]
	if *counter == nil {
		*counter = m.commands.WithLabelValues(operationLabels[operation], statusLabels[status])
	}
	(*counter).Inc()
}
