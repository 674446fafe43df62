package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/gcpacer"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/host/isolation/monitor"
	"github.com/mabrook-studio/roomd/internal/host/isolation/sandbox"
)

// A host starts its child processes with its own command line, so that the application's main
// function initializes them in the same way. childVariable holds the name of the child.
const (
	childVariable = "_ROOMD_CHILD"
	monitorName   = "roomd-monitor"
	sandboxName   = "roomd-sandbox"
)

const (
	defaultTaskComputeTimeout     = 30 * time.Second
	defaultMaxIsolatedProcesses   = 8
	defaultMaxIsolatedMemoryBytes = 2 << 30
	// minMemoryMargin is more than a host can grow between two measurements of its monitor.
	minMemoryMargin = 256 << 20
	// minSlowMainDuration is a start-up time that, added to a failover, could take sockets to the handoff deadline.
	minSlowMainDuration = 500 * time.Millisecond
	// minMonitorStartTimeout lets a host start although main blocks in its monitor, such as on a lock that the host holds.
	minMonitorStartTimeout = 5 * time.Second
)

// originalArgs is os.Args before the application's main function can change it.
var originalArgs = slices.Clone(os.Args)

// initTime precedes the initialization of the application's packages.
var initTime = time.Now()

// hostProcesses adds a monitor and the processes of isolated rooms to the host command.
type hostProcesses struct {
	command *nodeCommand
	config  *host.Config
	// mainDuration is how long the application took to call roomd.Main, which each child process repeats.
	mainDuration time.Duration

	taskComputeTimeout                     time.Duration
	maxIsolatedProcesses                   int
	maxMemoryBytes, maxIsolatedMemoryBytes int
	stopMonitor                            func()
	script                                 scriptFile
}

func addHostProcesses(command *nodeCommand, config *host.Config) *hostProcesses {
	p := &hostProcesses{
		command: command, config: config, mainDuration: time.Since(initTime), stopMonitor: func() {},
		taskComputeTimeout: defaultTaskComputeTimeout, maxIsolatedProcesses: defaultMaxIsolatedProcesses,
	}
	flags := command.Flags()
	flags.Var(newDurationValue(&p.taskComputeTimeout), "task-compute-timeout", "time for which the tasks of one room may together compute without blocking")
	flags.Var(newSizeValue(&p.maxMemoryBytes), "max-memory-bytes",
		"resident memory at which the host is killed (default 95% of the cgroup's limit or the machine's memory, or less below 5GiB)")
	defaults := host.DefaultConfig()
	config.MaxCacheBytes, config.MaxBlobBytes = 0, 0 // applyMemoryLimit chooses their defaults
	flags.Var(newSizeValue(&config.MaxCacheBytes), "max-cache-bytes",
		"cached state above which the least recently used rooms hibernate (default "+formatSize(defaults.MaxCacheBytes)+", at most a third of --max-memory-bytes)")
	flags.Var(newSizeValue(&config.MaxBlobBytes), "max-blob-bytes",
		"total of the large sends that gateways have not read yet (default "+formatSize(defaults.MaxBlobBytes)+", at most a quarter of --max-memory-bytes)")
	flags.Var(newCountValue(&p.maxIsolatedProcesses), "max-isolated-processes", "most isolated rooms with a process of their own; the others share one")
	flags.Var(newSizeValue(&p.maxIsolatedMemoryBytes), "max-isolated-memory-bytes",
		"total resident memory of the processes that have one confirmed room each, beyond that of main (default "+formatSize(defaultMaxIsolatedMemoryBytes)+", at most a quarter of --max-memory-bytes)")
	p.script.addFlag(command.Command)
	runHost := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if name := os.Getenv(childVariable); name != "" {
			return p.runChild(name)
		}
		if os.Getpid() == 1 {
			return runInit()
		}
		startTime := time.Now()
		if err := p.script.loadIntoHost(config, ""); err != nil {
			return err
		}
		p.mainDuration += time.Since(startTime)
		p.command.settings.extendBuildID = p.script.extendBuildID
		defer func() { p.stopMonitor() }()
		return runHost(command, args)
	}
	return p
}

func (p *hostProcesses) applyDefaults() error {
	if p.maxMemoryBytes == 0 {
		limit, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		if err != nil {
			return fmt.Errorf("find the default of --max-memory-bytes: %w", err)
		}
		p.maxMemoryBytes = int(limit - min(max(limit/20, minMemoryMargin), limit/4))
	}
	p.maxIsolatedMemoryBytes = cmp.Or(p.maxIsolatedMemoryBytes, min(defaultMaxIsolatedMemoryBytes, p.maxMemoryBytes/4))
	p.maxIsolatedProcesses = cmp.Or(p.maxIsolatedProcesses, defaultMaxIsolatedProcesses)
	p.taskComputeTimeout = cmp.Or(p.taskComputeTimeout, defaultTaskComputeTimeout)
	return nil
}

// getCollectorLimit leaves a margin for what the collector does not count, and for allocations during a collection.
func (p *hostProcesses) getCollectorLimit() int64 { return int64(p.maxMemoryBytes / 8 * 7) }

// applyMemoryLimit keeps garbage, caches and unread frames from taking the host to its memory limit.
func (p *hostProcesses) applyMemoryLimit() {
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), p.getCollectorLimit())) // GOMEMLIMIT may be lower
	defaults := host.DefaultConfig()
	p.config.MaxCacheBytes = cmp.Or(p.config.MaxCacheBytes, min(defaults.MaxCacheBytes, p.maxMemoryBytes/3))
	p.config.MaxBlobBytes = cmp.Or(p.config.MaxBlobBytes, min(defaults.MaxBlobBytes, p.maxMemoryBytes/4))
}

// startHost must be called on loop.
func (p *hostProcesses) startHost(loop env.Loop) (started *host.Host, err error) {
	if err := p.applyDefaults(); err != nil {
		return nil, err
	}
	table, err := evidence.NewTable()
	if err != nil {
		return nil, err
	}
	p.applyMemoryLimit()
	config := *p.config
	if config.MeasureUsage, err = host.NewUsageMeter(config.MeasureCPU); err != nil {
		return nil, err
	}
	reportFault := func(fault app.Fault) { loop.Post(func() { started.ReportFault(fault) }) }
	recorder := evidence.NewRecorder(config.Application, table)
	application := sandbox.NewApplication(recorder, sandbox.Config{
		NewCommand:   func() *exec.Cmd { return p.newConfiguredCommand(sandboxName) },
		HasSlowStart: p.mainDuration >= minSlowMainDuration,
		MaxProcesses: p.maxIsolatedProcesses, ReportFault: reportFault, Logger: config.Logger,
		GetMemoryLimit:          func() int { return max(p.maxMemoryBytes-evidence.MeasureMemory(os.Getpid()), 0) },
		ReserveMemory:           gcpacer.NewReservation(p.getCollectorLimit()).SetBytes,
		MaxConfirmedMemoryBytes: p.maxIsolatedMemoryBytes,
		MainMemoryBytes:         evidence.MeasureMemory(os.Getpid()),
	})
	config.Application, config.SetIsolatedRooms, config.RecordHeartbeat = application, application.SetIsolatedRooms, table.RecordHeartbeat
	config.SetRecentSuspects = application.SetRecentSuspects
	monitorContext, cancel := context.WithTimeout(p.command.Context(), minMonitorStartTimeout+2*p.mainDuration)
	defer cancel()
	p.stopMonitor = monitor.Start(monitorContext, table, func() *exec.Cmd { return p.newConfiguredCommand(monitorName) }, config.Logger)
	if started, err = host.Start(loop, config); err != nil {
		return nil, err
	}
	go recorder.WatchTasks(p.taskComputeTimeout, reportFault)
	return started, nil
}

// runChild ignores the first SIGTERM, which systemd sends to every process of a host that is about to drain,
// and SIGHUP, which a terminal sends to all of them.
func (p *hostProcesses) runChild(name string) error {
	discardSignal(syscall.SIGHUP)
	settings := &p.command.settings
	newLogger := func(output io.Writer) *slog.Logger { return settings.newLogger(output).With("process", name) }
	logQueue := startLogQueue(p.command.Command, newLogger)
	_ = os.WriteFile("/proc/self/comm", []byte(name), 0) // for ps and top on Linux
	if err := cmp.Or(os.Unsetenv(childVariable), p.applyDefaults(), p.script.loadIntoHost(p.config, name)); err != nil {
		return err
	}
	if name == sandboxName {
		if err := cmp.Or(settings.resolveAddresses(), settings.resolveID()); err != nil {
			return err
		}
		slog.SetDefault(newLogger(logQueue))
		return sandbox.Serve(p.config.Application, p.taskComputeTimeout, slog.Default())
	}
	if err := settings.completeConfig(logQueue); err != nil {
		return err
	}
	// The host logs the same reloads.
	if err := settings.watchCredentials(context.Background(), slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	return monitor.Run(p.config.Config, p.maxMemoryBytes)
}

func runInit() error {
	status, err := monitor.RunAsInit(newChildCommand(""))
	switch {
	case err != nil:
	case status.Signaled():
		os.Exit(exitSignalBase + int(status.Signal()))
	default:
		os.Exit(status.ExitStatus())
	}
	return err
}

// newConfiguredCommand returns a child with the settings of this host.
func (p *hostProcesses) newConfiguredCommand(name string) *exec.Cmd {
	command := newChildCommand(name)
	if name == sandboxName {
		command.Stdin = p.script.openCode()
	}
	command.Env = append(command.Env, listConfigVariables(p.command.Command)...)
	return command
}

func newChildCommand(name string) *exec.Cmd {
	command := &exec.Cmd{Args: originalArgs, Env: append(os.Environ(), childVariable+"="+name), Stdout: os.Stdout, Stderr: getStandardError()}
	command.Path, command.Err = getExecutablePath()
	return command
}
