package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/statuspage"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	readinessLogInterval  = 5 * time.Second
	probeTimeout          = 5 * time.Second
	monitoringReadTimeout = 10 * time.Second
)

var errLoopUnresponsive = fmt.Errorf("the event loop did not respond within %s", probeTimeout)

// newMonitoringHandler serves a node's metrics, probes and profiles. checkReady runs on loop.
func newMonitoringHandler(registry *prometheus.Registry, loop env.Loop, checkReady func() error) *http.ServeMux {
	mux := http.NewServeMux()
	// The default registry has the metrics of the Go runtime, the process and the application.
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{registry, prometheus.DefaultGatherer}, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", newProbeHandler(loop, func() error { return nil }))
	mux.Handle("GET /readyz", newProbeHandler(loop, checkReady))
	// /debug/pprof/cmdline is omitted, because a command line can hold secrets.
	mux.HandleFunc("/debug/pprof/", requireLoopbackPeer(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", requireLoopbackPeer(pprof.Profile))
	mux.HandleFunc("/debug/pprof/symbol", requireLoopbackPeer(pprof.Symbol))
	mux.HandleFunc("/debug/pprof/trace", requireLoopbackPeer(pprof.Trace))
	return mux
}

// requireLoopbackPeer keeps profiles from the network that scrapes metrics. They
// reveal stacks, and a trace or a goroutine dump slows the node.
func requireLoopbackPeer(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if !isLoopback(request.RemoteAddr) || auth.IsPublicName(request.Host) {
			http.Error(w, "profiles are served only over loopback; use an SSH tunnel or kubectl port-forward", http.StatusForbidden)
			return
		}
		handler(w, request)
	}
}

func runProbe(ctx context.Context, loop env.Loop, check func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errLoopUnresponsive)
	defer cancel()
	return callOnLoop(ctx, loop, check)
}

func newProbeHandler(loop env.Loop, check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if err := runProbe(request.Context(), loop, check); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

func registerNodeMetrics(role protocol.Role, config *node.Config, loop env.Loop, checkReady func() error) {
	factory := promauto.With(config.Metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "roomd_node_info", Help: "Always 1. The labels describe the node.",
		ConstLabels: prometheus.Labels{"id": string(config.ID), "role": string(role), "build": config.Build},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "roomd_node_ready", Help: "1 if /readyz succeeds, else 0."}, func() float64 {
		if runProbe(context.Background(), loop, checkReady) != nil {
			return 0
		}
		return 1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "roomd_node_cpu_pressure_ratio", Help: "How much the node's first event loop delays work to save CPU time, from 0 to 1.",
	}, loop.GetCPUPressure)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "roomd_node_loop_period_seconds", Help: "Time between the polls of the node's first event loop; 0 if it reads input at once.",
	}, func() float64 { return loop.GetPeriod().Seconds() })
}

// statusSource is a role that can describe the cluster.
type statusSource interface{ GetStatus() admin.Status }

func newStatusPageHandler(loop env.Loop, source statusSource) http.Handler {
	return statuspage.NewHandler(func(ctx context.Context) (admin.Status, error) {
		var status admin.Status
		if err := runProbe(ctx, loop, func() error { status = source.GetStatus(); return nil }); err != nil {
			return admin.Status{}, err // The loop may still write status.
		}
		return status, nil
	})
}

// refusePublicNames keeps a loopback listener from the pages of a site that has pointed its name at it.
func refusePublicNames(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if auth.IsPublicName(request.Host) {
			http.Error(w, fmt.Sprintf("Host is %q; expected localhost or an IP address", request.Host), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, request)
	}
}

func startMonitoringServer(listener net.Listener, handler http.Handler) {
	if isLoopback(listener.Addr().String()) {
		handler = refusePublicNames(handler)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: monitoringReadTimeout}
	server.SetKeepAlivesEnabled(false) // Idle connections would take the descriptors that links need.
	go func() { _ = server.Serve(listener) }()
}

// logUnreadiness logs each new reason for which the node is not ready, so that a
// wrong address or certificate shows without monitoring. It must be called on loop.
func logUnreadiness(loop env.Loop, logger *slog.Logger, checkReady func() error) env.Timer {
	loggedReason := ""
	return env.Repeat(loop, readinessLogInterval, func() {
		switch err := checkReady(); {
		case err == nil && loggedReason != "":
			loggedReason = ""
			logger.Info("ready")
		case err != nil && err.Error() != loggedReason:
			loggedReason = err.Error()
			logger.Warn("not ready", "reason", err)
		}
	})
}
