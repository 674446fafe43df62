// Package monitor implements the child process that observes a host. It tells the
// controllers which rooms' code was running when the host crashed or stalled, and
// it kills a host at its memory limit, before the kernel can kill both processes.
package monitor

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/roomisolation"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The files that a monitor inherits.
const (
	tableDescriptor = 3 + iota
	crashOutputDescriptor
	// The monitor writes one byte to readyDescriptor when the host may join the cluster.
	readyDescriptor
)

const (
	// connectTimeout bounds the time for which a controller that does not answer delays the start of a host.
	connectTimeout      = 500 * time.Millisecond
	connectPollInterval = 2 * time.Millisecond
)

// finalSendTimeout lets links that are still connecting deliver the evidence.
const finalSendTimeout = 500 * time.Millisecond

// Run is the main function of a process from [Start]. It returns soon after the host has ended.
func Run(config node.Config, maxMemoryBytes int) error {
	table, err := evidence.OpenTable(os.NewFile(tableDescriptor, "table"))
	if err != nil {
		return err
	}
	host, err := os.FindProcess(table.GetWriterPID())
	if err != nil {
		return err
	}
	loop, err := reactor.Start()
	if err != nil {
		return err
	}
	var reporter *roomisolation.Reporter
	exit := newExitReader(host.Pid)
	loop.Post(func() {
		reporter = roomisolation.StartReporter(loop, config)
		waitForLinks(loop, reporter, func() { _, _ = syscall.Write(readyDescriptor, []byte{0}) })
	})
	hostAnalyzer := &analyzer{
		host: config.ID, maxMemoryBytes: maxMemoryBytes,
		listRunningRooms: table.ListRunningRooms, listRecentRooms: table.ListRecentRooms, listTurns: table.ListTurns,
	}
	report := func(rooms []protocol.IsolatedRoom) {
		message := protocol.CrashEvidence{
			Host: table.GetHeartbeat().Host, Rooms: rooms, RefutedCause: hostAnalyzer.refutedCause,
			RecentRooms: hostAnalyzer.recentRooms, RecentCause: hostAnalyzer.recentCause,
		}
		loop.Post(func() { reporter.SetEvidence(message) })
	}

	observeHost(host, exit, table, hostAnalyzer, report, config.Logger)
	loop.Post(func() { reporter.Close() })
	time.Sleep(finalSendTimeout)
	return nil
}

// waitForLinks calls done once each controller has accepted or refused the link of reporter, or after connectTimeout.
func waitForLinks(loop env.Loop, reporter *roomisolation.Reporter, done func()) {
	startTime := loop.Now()
	var timer env.Timer
	timer = loop.AfterFunc(0, func() {
		if reporter.IsConnecting() && loop.Now().Sub(startTime) < connectTimeout {
			timer.Reset(connectPollInterval)
			return
		}
		done()
	})
}

// exitCausePrefix begins each nonempty result of describeExit.
const exitCausePrefix = "exit status "

// describeExit returns the cause of a crash if the host's own code called [os.Exit], and "" if a signal ended the host or
// status is unknown. A host that shuts down stops its monitor first, unless a second SIGINT or SIGTERM makes it exit at once.
func describeExit(status syscall.WaitStatus, isKnown bool) (cause string) {
	const exitSignalBase = 128
	signal := syscall.Signal(status.ExitStatus() - exitSignalBase)
	if !isKnown || !status.Exited() || signal == syscall.SIGINT || signal == syscall.SIGTERM {
		return ""
	}
	return fmt.Sprint(exitCausePrefix, status.ExitStatus())
}

// observeHost calls report with the current evidence until host has ended.
func observeHost(host *os.Process, exit exitReader, table *evidence.Table, analyzer *analyzer, report func([]protocol.IsolatedRoom), logger *slog.Logger) {
	crashes := make(chan evidence.Crash, 1)
	go func() {
		output := os.NewFile(crashOutputDescriptor, "crash output")
		crash := evidence.ReadCrash(output)
		if crash.Cause == "" {
			crash.Cause = describeExit(exit.readStatus())
		}
		crashes <- crash
		_, _ = io.Copy(io.Discard, output)
	}()
	for {
		memoryBytes := evidence.MeasureMemory(host.Pid)
		report(analyzer.addSample(time.Now(), table.GetHeartbeat(), memoryBytes))
		select {
		case crash := <-crashes:
			report(analyzer.analyzeExit(crash))
			return
		case <-time.After(evidence.ComputePollInterval(analyzer.maxMemoryBytes - memoryBytes)):
		}
		// The evidence has left by now, which matters if this process ends with the host.
		if memoryBytes > analyzer.maxMemoryBytes {
			logger.Error("killing the host at its memory limit", "memory_bytes", memoryBytes, "max_memory_bytes", analyzer.maxMemoryBytes)
			_ = host.Kill()
			return
		}
	}
}
