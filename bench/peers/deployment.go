package main

import (
	"context"
	"embed"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/cpusteal"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

const (
	pollInterval = 20 * time.Millisecond
	waitTimeout  = 2 * time.Minute
)

//go:embed config
var configFiles embed.FS

// system is roomd or a peer.
type system struct {
	name string
	// start starts the servers in a deployment, and returns the gateways and the dialect.
	start func(context.Context, *deployment) (loadgen.Config, error)
	// firstRates are near the limits on four cores. They only shorten the searches.
	firstRates map[shape]float64
}

func (s *system) String() string { return s.name }

var allSystems = []*system{
	{"roomd", startRoomd, map[shape]float64{smallRooms: 38_000, hotRoom: 2200}},
	{"roomd-script", startScript, map[shape]float64{smallRooms: 20_000, hotRoom: 2200}},
	{"baseline", startBaseline, map[shape]float64{smallRooms: 11_000, hotRoom: 1500}},
	{"centrifugo", startCentrifugo, map[shape]float64{smallRooms: 13_000, hotRoom: 32}},
	{"centrifuge", startCentrifugeLibrary, map[shape]float64{smallRooms: 18_000, hotRoom: 90}},
	{"nats", startNATS, map[shape]float64{smallRooms: 10_000, hotRoom: 22}},
	{"workerd", startWorkerd, map[shape]float64{smallRooms: 3100, hotRoom: minSearchRate}},
}

// deployment is the server processes of one step. They listen only on the loopback interface.
type deployment struct {
	// directory is the processes' working directory, and has a copy of config/.
	directory string
	shape     shape
	basePort  int
	pids      []int
	cleanups  []func()
}

func newDeployment(directory string, rooms shape) (*deployment, error) {
	if err := os.CopyFS(directory, configFiles); err != nil {
		return nil, err
	}
	basePort, releasePorts, err := devcluster.ReservePorts()
	if err != nil {
		return nil, err
	}
	return &deployment{directory: directory, shape: rooms, basePort: basePort, cleanups: []func(){releasePorts}}, nil
}

func (d *deployment) stop() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// getGCVariable returns the setting that suits a peer written in Go: few collections
// for speed, and the default when memory is measured.
func (d *deployment) getGCVariable() string {
	if d.shape == idleRooms {
		return "GOGC=100"
	}
	return "GOGC=400"
}

// startServer runs args on the server CPUs with more environment variables, and waits until it listens on port.
func (d *deployment) startServer(ctx context.Context, port int, variables []string, args ...string) error {
	logFile, err := os.Create(filepath.Join(d.directory, fmt.Sprintf("%s-%d.log", args[0], port)))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command("taskset", append([]string{"--cpu-list", *serverCPUs}, args...)...)
	command.Dir, command.Env, command.Stdout, command.Stderr = d.directory, append(os.Environ(), variables...), logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	ctx, reportExit := context.WithCancelCause(ctx)
	exited := make(chan struct{})
	go func() {
		reportExit(fmt.Errorf("%s exited: %w", args[0], command.Wait()))
		close(exited)
	}()
	d.pids = append(d.pids, command.Process.Pid)
	d.cleanups = append(d.cleanups, func() {
		_ = command.Process.Signal(syscall.SIGKILL) // it may have exited
		<-exited
	})
	return waitUntil(ctx, args[0]+" listens", func() bool {
		conn, err := net.Dial("tcp", formatAddress(port))
		return err == nil && conn.Close() == nil
	})
}

// startCPUSteal withholds -steal of the servers' CPU time until endSteal is called.
func (d *deployment) startCPUSteal(ctx context.Context, seed uint64) (endSteal func()) {
	signalServers := func(signal syscall.Signal) {
		for _, pid := range d.pids {
			_ = syscall.Kill(pid, signal) // A server that has exited fails the step.
		}
	}
	stopServers := func() func() {
		signalServers(syscall.SIGSTOP)
		return func() { signalServers(syscall.SIGCONT) }
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		cpusteal.WithholdCPU(ctx, cpusteal.Config{Share: *stealShare, Burst: cpusteal.DefaultBurst, Seed: seed, StopProcesses: stopServers})
	})
	return func() {
		cancel()
		group.Wait()
	}
}

type usage struct{ cpuSeconds, rssBytes float64 }

// measureUsageAfter waits for delay, and returns the sum over the server processes.
func (d *deployment) measureUsageAfter(ctx context.Context, delay time.Duration) (sum usage, err error) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
		return sum, context.Cause(ctx)
	}
	for _, pid := range d.pids {
		server := process.Process{Pid: int32(pid)}
		times, err := server.Times()
		if err != nil {
			return sum, err
		}
		memory, err := server.MemoryInfo()
		if err != nil {
			return sum, err
		}
		sum.cpuSeconds += times.User + times.System
		sum.rssBytes += float64(memory.RSS)
	}
	return sum, nil
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for !condition() {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait until %s: %w", description, context.Cause(ctx))
		}
	}
	return nil
}
