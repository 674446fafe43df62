// Command messages measures messages between rooms on a temporary local cluster.
//
//	taskset -c 4-7 go run ./bench/messages -server-cpus 0-3 -rate 10000
//
// It alternates between edits and messages at the same rate. An edit's latency runs from a client's frame to its room's
// broadcast. A message's runs from a client's frame in one room to the broadcast of another, so it includes both commits.
// Then edits run beside an endless cycle of messages, and finally many new rooms send to one.
// A lost, repeated or reordered message ends the command with status 1.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

type settings struct {
	serverCPUs                       string
	rate                             float64
	duration                         time.Duration
	roomCount, hostCount, roundCount int
	messagesPerTurn, senderCount     uint
}

func main() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		roomd.Main(roomType) // This process is a node.
	}
	var s settings
	flag.StringVar(&s.serverCPUs, "server-cpus", "", "CPU list of all nodes, such as 0-3 (default: those of this process)")
	flag.Float64Var(&s.rate, "rate", 10_000, "edits, and then messages, per second")
	flag.UintVar(&s.messagesPerTurn, "messages-per-turn", 1, "messages that each sending turn sends")
	flag.DurationVar(&s.duration, "duration", 10*time.Second, "length of each phase")
	flag.IntVar(&s.roundCount, "rounds", 3, "pairs of phases, after one that warms up")
	flag.IntVar(&s.roomCount, "rooms", 200, "rooms with a client")
	flag.IntVar(&s.hostCount, "hosts", 2, "host processes")
	flag.UintVar(&s.senderCount, "senders", 10_000, "new rooms that finally send to one room")
	flag.Parse()
	if s.rate <= 0 || s.messagesPerTurn == 0 || s.duration <= 0 || s.roomCount < 1 {
		log.Fatal("-rate, -messages-per-turn, -duration and -rooms must be positive")
	}
	if err := runBenchmark(s); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(s settings) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	directory, err := os.MkdirTemp("", "roomd-messages-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, err := prepareBinary(directory, s.serverCPUs)
	if err != nil {
		return err
	}
	basePort, releasePorts, err := devcluster.ReservePorts()
	if err != nil {
		return err
	}
	defer releasePorts()
	config := devcluster.NewConfig(binary, filepath.Join(directory, "data"), basePort)
	config.HostCount, config.GatewayCount = s.hostCount, 1
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	g, err := connectGenerator(ctx, cluster.GetManifest().ListGatewayURLs(), s.roomCount)
	if err != nil {
		return err
	}
	return runPhases(ctx, s, g, cluster.GetManifest())
}

// prepareBinary returns the executable of the nodes. A node is pinned before it starts, because it sizes itself by its CPUs.
func prepareBinary(directory, cpuList string) (string, error) {
	binary, err := os.Executable()
	if err != nil || cpuList == "" {
		return binary, err
	}
	path := filepath.Join(directory, "pinned")
	return path, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec taskset --cpu-list %q %q \"$@\"\n", cpuList, binary), 0o700)
}

func runPhases(ctx context.Context, s settings, g *generator, manifest devcluster.Manifest) error {
	measurePhase := func(name string, sendLoad func() (count int, err error)) error {
		startTime, startCPU := time.Now(), sumCPUSeconds(manifest)
		count, err := sendLoad()
		if err != nil {
			return err
		}
		latencies, err := g.takeLatencies(count)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		seconds := time.Since(startTime).Seconds()
		getMilliseconds := func(percentile int) float64 { return latencies[(count-1)*percentile/100].Seconds() * 1000 }
		fmt.Printf("%-18s %8d %10.0f %8.1f %8.1f %8.1f %13.2f\n", name, count, float64(count)/seconds,
			getMilliseconds(50), getMilliseconds(99), getMilliseconds(100), (sumCPUSeconds(manifest)-startCPU)/seconds)
		return nil
	}
	fmt.Printf("%-18s %8s %10s %8s %8s %8s %13s\n", "phase", "count", "per second", "p50 ms", "p99 ms", "max ms", "server cores")
	for round := range s.roundCount + 1 {
		suffix := ""
		if round == 0 {
			suffix = " (warmup)"
		}
		if err := measurePhase("edits"+suffix, func() (int, error) { return g.sendFrames(ctx, kindEdit, s.rate, 1, s.duration) }); err != nil {
			return err
		}
		if err := measurePhase("messages"+suffix, func() (int, error) {
			return g.sendFrames(ctx, kindMessage, s.rate/float64(s.messagesPerTurn), uint32(s.messagesPerTurn), s.duration)
		}); err != nil {
			return err
		}
	}
	if err := g.startCycle(ctx, s.duration); err != nil {
		return err
	}
	if err := measurePhase("edits beside cycle", func() (int, error) { return g.sendFrames(ctx, kindEdit, s.rate, 1, s.duration) }); err != nil {
		return err
	}
	if s.senderCount == 0 {
		return nil
	}
	return measurePhase("senders to one", func() (int, error) {
		return int(s.senderCount), g.startFanIn(ctx, uint32(s.roomCount), uint32(s.senderCount))
	})
}

func sumCPUSeconds(manifest devcluster.Manifest) (seconds float64) {
	for _, node := range manifest.Nodes {
		if times, err := (&process.Process{Pid: int32(node.PID)}).Times(); err == nil {
			seconds += times.User + times.System
		}
	}
	return seconds
}
