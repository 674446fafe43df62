package gateway

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

type metrics struct {
	closes, refusals, deadlineCloses    *prometheus.CounterVec
	receivedFrames, sentFrames, writes  prometheus.Counter
	fencedMessages, pacingWaits         prometheus.Counter
	compressionInput, compressionOutput prometheus.Counter
	commitLatency, permitDuration       prometheus.Histogram
	deliveryPause, ownerSilence         prometheus.Histogram
}

// pauseBuckets are in seconds. They are densest between the host timeout and the handoff deadline.
var pauseBuckets = append(prometheus.ExponentialBuckets(0.0005, 2, 10), 0.4, 0.6, 0.8, 1, 1.2, 1.4, 1.6, 1.8, 2, 4)

// trafficCounters accumulates on one loop, so that the loops share no cache line per frame.
type trafficCounters struct {
	receivedFrameCount, sentFrameCount, writeCount int
}

// workerStatistics is an immutable snapshot that other goroutines may read.
type workerStatistics struct {
	socketCount, roomCount, linkCount        int
	inputBytes, reassemblyBytes, outputBytes int
	largeMessageBytes                        int
	permitLimit, waitingJoinCount            int
	byteRate, mirroredLinkCount              int
	clientDelay                              time.Duration
	hosts                                    hostEvidence
}

func newMetrics(registerer prometheus.Registerer, g *Gateway) *metrics {
	const prefix = "roomd_gateway_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(workerStatistics) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue(g.sumStatistics())) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newCounterByCause := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{"cause"})
	}
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	addGauge("sockets", "Open WebSockets.", func(s workerStatistics) int { return s.socketCount })
	addGauge("rooms", "Rooms with a stream.", func(s workerStatistics) int { return s.roomCount })
	addGauge("host_links", "Open links to hosts.", func(s workerStatistics) int { return s.linkCount })
	addGauge("mirrored_links", "Links to hosts whose bytes also pass through other hosts.", func(s workerStatistics) int { return s.mirroredLinkCount })
	addGauge("input_bytes", "Input that has not committed.", func(s workerStatistics) int { return s.inputBytes })
	addGauge("reassembly_bytes", "Memory reserved for partially received messages.", func(s workerStatistics) int { return s.reassemblyBytes })
	addGauge("large_message_bytes", "Memory reserved for messages above the frame size limit.", func(s workerStatistics) int { return s.largeMessageBytes })
	addGauge("output_bytes", "Output that has not been written.", func(s workerStatistics) int { return s.outputBytes })
	addGauge("permit_limit", "Joins that may be in progress at once.", func(s workerStatistics) int { return s.permitLimit })
	addGauge("permit_requests", "Rooms whose joins wait for a permit.", func(s workerStatistics) int { return s.waitingJoinCount })
	addGauge("output_limit_bytes_per_second", "The byte limit for large rooms, summed over the loops that have one.",
		func(s workerStatistics) int { return s.byteRate })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "client_delay_seconds", Help: "The queueing delay that all clients of a loop share, for the slowest loop.",
	}, func() float64 { return g.sumStatistics().clientDelay.Seconds() })
	return &metrics{
		closes:   newCounterByCause("closes_total", "Closed WebSockets."),
		refusals: newCounterByCause("refusals_total", "Connections and requests that did not reach a room."),
		deadlineCloses: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "deadline_closes_total", Help: "WebSockets that a time limit has closed.",
		}, []string{"deadline"}),
		receivedFrames:    newCounter("received_frames_total", "Messages and control frames from clients."),
		sentFrames:        newCounter("sent_frames_total", "Messages and control frames to clients."),
		writes:            newCounter("writes_total", "Writes to WebSockets."),
		pacingWaits:       newCounter("pacing_wait_seconds_total", "Time for which some room's output waited for the network's capacity, summed over the loops."),
		compressionInput:  newCounter("compression_input_bytes_total", "Output that was compressed, counted once however many sockets share it."),
		compressionOutput: newCounter("compression_output_bytes_total", "The size of that output after compression."),
		fencedMessages:    newCounter("fenced_messages_total", "Messages that were refused for their epoch."),
		commitLatency: newHistogram("commit_latency_seconds",
			"Time from accepting an event to its watermark, for the oldest event of each commit.", prometheus.ExponentialBuckets(0.0005, 2, 14)),
		permitDuration: newHistogram("permit_seconds",
			"Time for which a join, or the end of a stream, held its permit.", prometheus.ExponentialBuckets(0.001, 2, 12)),
		deliveryPause: newHistogram("delivery_pause_seconds", "Time that a stream spent between two attachments.", pauseBuckets),
		ownerSilence: newHistogram("owner_silence_seconds",
			"The first part of a delivery pause: from the owner's last message until the stream looks for another.", pauseBuckets),
	}
}

func (w *worker) publishStatistics() {
	m := w.gateway.metrics
	m.receivedFrames.Add(float64(w.counters.receivedFrameCount))
	m.sentFrames.Add(float64(w.counters.sentFrameCount))
	m.writes.Add(float64(w.counters.writeCount))
	m.pacingWaits.Add(w.scheduler.TakeWaitTime().Seconds())
	w.counters = trafficCounters{}
	compressed := w.compressor.TakeStatistics()
	m.compressionInput.Add(float64(compressed.InputBytes))
	m.compressionOutput.Add(float64(compressed.OutputBytes))

	statistics := &workerStatistics{
		socketCount: w.sockets.Len(), roomCount: len(w.streamsByID), linkCount: w.endpoint.LinkCount(),
		inputBytes: w.input.Used, reassemblyBytes: w.reassembly.Used, largeMessageBytes: w.largeMessages.Used, outputBytes: w.output.Used,
		permitLimit: w.permits.getLimit(), waitingJoinCount: w.permits.queue.CountWaitingAt(admission.Join),
		byteRate: w.overload.GetByteRate(), clientDelay: w.overload.GetClientDelay(), mirroredLinkCount: w.mirroredLinkCount,
	}
	statistics.hosts = w.collectHostEvidence(w.loop.Now())
	if previous := w.statistics.Swap(statistics); !slices.Equal(previous.hosts.lagging, statistics.hosts.lagging) {
		w.gateway.workers[0].loop.Post(func() { w.gateway.agent.ReportNow() })
	}
}

func (g *Gateway) sumStatistics() (sum workerStatistics) {
	for _, w := range g.workers {
		statistics := w.statistics.Load()
		sum.socketCount += statistics.socketCount
		sum.roomCount += statistics.roomCount
		sum.linkCount += statistics.linkCount
		sum.inputBytes += statistics.inputBytes
		sum.reassemblyBytes += statistics.reassemblyBytes
		sum.largeMessageBytes += statistics.largeMessageBytes
		sum.outputBytes += statistics.outputBytes
		sum.permitLimit += statistics.permitLimit
		sum.waitingJoinCount += statistics.waitingJoinCount
		sum.mirroredLinkCount += statistics.mirroredLinkCount
		sum.byteRate += statistics.byteRate
		sum.clientDelay = max(sum.clientDelay, statistics.clientDelay)
		sum.hosts.addEvidence(statistics.hosts)
	}
	return sum
}

func (g *Gateway) buildReport() protocol.Report {
	g.loopDelay.Store(int64(g.agent.GetLoopDelay()))
	sum := g.sumStatistics()
	return protocol.Report{LaggingPeers: sum.hosts.lagging, AwaitedHosts: sum.hosts.awaited, Gateway: &protocol.GatewayReport{
		SocketCount: uint64(sum.socketCount), RoomCount: uint64(sum.roomCount), UnreachableHosts: sum.hosts.unreachable,
	}}
}
