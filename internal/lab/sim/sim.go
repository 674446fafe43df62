// Package sim runs a whole cluster of the production roles in virtual time.
//
// A seed determines a run: the cluster's size and tuning, the workload, the faults
// and every delay. Safety is checked throughout, from the clients' side by package
// history and from the links' side by a monitor. Once the faults end, the cluster
// must become healthy and every client must catch up.
//
// The package's test is its command line:
//
//	go test ./internal/lab/sim -run TestSeeds -first-seed 1000 -seed-count 5000
//	go test ./internal/lab/sim -run TestSeeds -first-seed 1234 -seed-count 1 -trace-run -v
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	faultPhaseDuration = 12 * time.Second
	// recoveryTimeout bounds each wait for the cluster or its clients. It exceeds
	// the time that the removal of a dead gateway takes.
	recoveryTimeout = 2 * time.Minute
)

// Result is the outcome of one run.
type Result struct {
	// Profile names the family of faults that the seed selected.
	Profile string
	// Err describes the violations, or is nil.
	Err error
	// Digest covers the content and time of all link traffic. Runs of one seed have the same digest.
	Digest uint64
	// EditCount and the other counts show that the run did something.
	EditCount      int64
	FaultCount     int
	TransferCount  int
	SpillReadCount int
	ResumeCount    int
	MessageCount   int
	CopyCount      int
	// RestoreCount counts an operator's restores, and VersionCopyCount the successful copies of a versionClient.
	RestoreCount, VersionCopyCount int
}

// simulation is the state of one run.
type simulation struct {
	ctx     context.Context
	world   *simenv.World
	random  *rand.Rand
	logger  *slog.Logger
	profile profile
	cluster *cluster
	monitor *monitor
	clients []client
	// versions is nil unless the profile restores rooms.
	versions *versionClient
	// onGatewaySuspension, if set, gets history.KindGatewayPause and history.KindGatewayResume.
	onGatewaySuspension func(history.Kind, *machine)

	faults           faultState
	editCount        int64
	transferCount    int
	spillReadCount   int
	resumeCount      int
	messageCount     int
	copyCount        int
	restoreCount     int
	versionCopyCount int
	violations       []error
	failedFormats    []string
}

// client is a workload that verifies what it observes.
type client interface {
	// isReady reports whether the client has connected, so that faults can begin.
	isReady() bool
	// beginLoad starts a load that lasts for faultPhaseDuration.
	beginLoad()
	// isDone reports whether the client has finished waiting for what it is owed.
	isDone() bool
	// verifyHistory returns the violations. Unless isDone is true, it checks only safety.
	verifyHistory() error
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

// GetProfileName returns [Result.Profile] of seed without running it.
func GetProfileName(seed uint64) string { return chooseRandom(newRandom(seed), profiles...).name }

// Run simulates seed. If trace is not nil, it receives the faults and the nodes' logs.
// If ctx ends first, the run stops with its error.
func Run(ctx context.Context, seed uint64, trace io.Writer) Result {
	return runSeed(ctx, seed, trace, profiles)
}

// RunLastingFault is like [Run], with one fault that the cluster must work around while it lasts.
func RunLastingFault(ctx context.Context, seed uint64, trace io.Writer) Result {
	return runSeed(ctx, seed, trace, []profile{lastingProfile})
}

func runSeed(ctx context.Context, seed uint64, trace io.Writer, profiles []profile) (result Result) {
	world := simenv.NewWorld(seed)
	s := &simulation{ctx: ctx, world: world, random: newRandom(seed), logger: newLogger(world, trace)}
	s.profile = chooseRandom(s.random, profiles...)
	s.cluster = newCluster(s)
	s.monitor = newMonitor(s)
	defer func() {
		if value := recover(); value != nil {
			s.recordViolation("panic: %v\n%s", value, debug.Stack())
		} else {
			s.cluster.killMachines()
		}
		result = Result{
			Profile:          s.profile.name,
			Err:              errors.Join(append(s.violations, ctx.Err())...),
			Digest:           s.monitor.digest.Sum64(),
			EditCount:        s.editCount,
			FaultCount:       s.faults.count,
			TransferCount:    s.transferCount,
			SpillReadCount:   s.spillReadCount,
			ResumeCount:      s.resumeCount,
			MessageCount:     s.messageCount,
			CopyCount:        s.copyCount,
			RestoreCount:     s.restoreCount,
			VersionCopyCount: s.versionCopyCount,
		}
	}()
	s.runScenario()
	return result
}

func (s *simulation) runScenario() {
	s.logger.Info("starting", "profile", s.profile.name, "shape", fmt.Sprintf("%+v", s.cluster.shape))
	if s.profile.restoresRooms {
		s.versions = &versionClient{sim: s}
	}
	s.cluster.startMachines()
	if !s.waitUntil("the new cluster is healthy", s.cluster.isHealthy) || s.versions != nil && !s.versions.storeOldVersions() {
		return
	}
	s.clients = []client{newWhiteboardClient(s), &probeClient{sim: s}}
	if s.profile.restoresRooms {
		s.clients = append(s.clients, &restoreOperator{sim: s}, s.versions)
	}
	if s.profile.copiesRooms {
		s.clients = append(s.clients, &copyClient{sim: s})
	}
	if s.profile.checksPresence {
		s.clients = append(s.clients, &presenceClient{sim: s})
	}
	if s.profile.sendsMessages {
		s.clients = append(s.clients, &messageClient{sim: s})
	}
	if !s.waitUntil("the clients are connected", s.allClients(client.isReady)) {
		return
	}
	for _, c := range s.clients {
		c.beginLoad()
	}
	s.beginFaults()
	if s.world.RunUntil(faultPhaseDuration, s.isCanceled) {
		return
	}
	s.endFaults()
	if s.waitUntil("the cluster is healthy again", s.cluster.isHealthy) {
		s.waitUntil("the clients are done", s.allClients(client.isDone))
		s.verifyRecords()
	}
	for _, c := range s.clients {
		if err := c.verifyHistory(); err != nil {
			s.recordViolation("%w", err)
		}
	}
}

func (s *simulation) allClients(condition func(client) bool) func() bool {
	return func() bool {
		for _, c := range s.clients {
			if !condition(c) {
				return false
			}
		}
		return true
	}
}

// waitUntil runs until condition holds, and reports whether it does.
func (s *simulation) waitUntil(description string, condition func() bool) bool {
	holds := s.world.RunUntil(recoveryTimeout, func() bool { return condition() || s.isCanceled() })
	if !holds {
		s.recordViolation("timed out waiting until %s; %s", description, s.cluster.describeProblems())
	}
	return holds && !s.isCanceled()
}

func (s *simulation) recordSuspension(kind history.Kind, m *machine) {
	if m.role == protocol.RoleGateway && s.onGatewaySuspension != nil {
		s.onGatewaySuspension(kind, m)
	}
}

func (s *simulation) isCanceled() bool { return s.ctx.Err() != nil }

// recordViolation records the first violation with each format. The run continues, so that
// the report also has the effect on clients.
func (s *simulation) recordViolation(format string, arguments ...any) {
	if slices.Contains(s.failedFormats, format) {
		return
	}
	s.failedFormats = append(s.failedFormats, format)
	err := fmt.Errorf(format, arguments...)
	s.logger.Error("violation", "error", err)
	s.violations = append(s.violations, fmt.Errorf("at %v: %w", s.world.Elapsed(), err))
}

// newLogger returns a logger that prints virtual time.
func newLogger(world *simenv.World, output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.StringValue(fmt.Sprintf("%.6f", world.Elapsed().Seconds()))
			}
			return attribute
		},
	}))
}

func chooseRandom[T any](random *rand.Rand, options ...T) T {
	return options[random.IntN(len(options))]
}
