package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

const (
	probeSuffix = ".probe.json"
	// Each machine measures each of its steps probeRate times per second, with at most maxProbePeers peers.
	probeRate     = 20
	maxProbePeers = 8
	probeTimeout  = 10 * time.Second
	messageSize   = 200
	blockSize     = 4096
	stepSync      = "sync"
)

// nextRoles is the path of an edit. The round trip from a role is a step with that role's name.
var nextRoles = map[string]string{roleGenerator: roleGateway, roleGateway: roleHost, roleHost: roleStore, roleStore: roleStore}

// measurement is the latency of one round trip or sync.
type measurement struct {
	Step string `json:"step"`
	// Machine and Peer are the indexes of the round trip's ends. They are equal for a sync.
	Machine int       `json:"machine"`
	Peer    int       `json:"peer"`
	Time    time.Time `json:"time"`
	Seconds float64   `json:"seconds"`
}

// probe collects the measurements of one machine.
type probe struct {
	endTime      time.Time
	mutex        sync.Mutex
	measurements []measurement
}

func (l *launcher) newProbeCommand() *cobra.Command {
	command := l.newLocalCommand("probe --start-at TIME", `Time the round trips and syncs from which "summarize" computes the network floor`)
	startSeconds := addStartTimeFlag(command)
	duration := command.Flags().Duration("duration", time.Minute, "how long to measure")
	command.RunE = func(*cobra.Command, []string) error {
		startTime := time.Unix(*startSeconds, 0)
		if time.Now().After(startTime) {
			return fmt.Errorf("--start-at is %d; expected a future time, by which every machine's probe listens", *startSeconds)
		}
		// One process stands for each of the machine's roles.
		sources := selectDistinct(l.listLocalProcesses(roleGenerator, roleGateway, roleHost, roleStore), func(p process) string { return p.role })
		if len(sources) == 0 {
			return nil
		}
		listener, err := net.Listen("tcp", l.inventory.getProbeAddress(sources[0].machine, l.inventory.Listen))
		if err != nil {
			return err
		}
		var server sync.WaitGroup
		server.Go(func() { serveEchoes(listener, startTime.Add(*duration+probeTimeout)) })
		time.Sleep(time.Until(startTime))
		p := &probe{endTime: startTime.Add(*duration)}
		probeErr := runConcurrently(sources, func(source process) error { return l.probeRole(p, source) })
		time.Sleep(time.Until(p.endTime))
		listener.Close()
		server.Wait()
		return errors.Join(probeErr, l.writeMachineFile(probeSuffix, p.measurements))
	}
	return command
}

// selectDistinct keeps the first process for each key.
func selectDistinct[K comparable](processes []process, getKey func(process) K) []process {
	counts := map[K]int{}
	return slices.DeleteFunc(processes, func(p process) bool {
		counts[getKey(p)]++
		return counts[getKey(p)] > 1
	})
}

func selectOnePerMachine(processes []process) []process {
	return selectDistinct(processes, func(p process) *machine { return p.machine })
}

func (l *launcher) probeRole(p *probe, source process) error {
	peers := selectOnePerMachine(l.inventory.listByRole(nextRoles[source.role]))
	if source.role == roleStore && len(peers) > 1 {
		peers = slices.DeleteFunc(peers, func(p process) bool { return p.machine == source.machine })
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), maxProbePeers)]
	var group errgroup.Group
	for _, peer := range peers {
		group.Go(func() error {
			step := measurement{Step: source.role, Machine: l.machineIndex, Peer: peer.machine.index}
			return p.measureRoundTrips(step, l.inventory.getProbeAddress(peer.machine, ""), probeRate/float64(len(peers)))
		})
	}
	if source.role == roleStore {
		step := measurement{Step: stepSync, Machine: l.machineIndex, Peer: l.machineIndex}
		group.Go(func() error { return p.measureSyncs(step, l.dataDirectory) })
	}
	return group.Wait()
}

// serveEchoes returns when listener and its connections have closed. The connections close by deadline.
func serveEchoes(listener net.Listener, deadline time.Time) {
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() {
			defer conn.Close()
			_ = conn.SetDeadline(deadline)
			_, _ = io.Copy(conn, conn) // The peer reports failures.
		})
	}
}

func (p *probe) measureRoundTrips(step measurement, address string, rate float64) error {
	conn, err := net.DialTimeout("tcp", address, probeTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(p.endTime.Add(probeTimeout)); err != nil {
		return err
	}
	message := make([]byte, messageSize)
	return p.measureStep(step, rate, func() error {
		if _, err := conn.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, message)
		return err
	})
}

func (p *probe) measureSyncs(step measurement, directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "probe-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	block := make([]byte, blockSize)
	return p.measureStep(step, probeRate, func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, file.Sync())
	})
}

// measureStep times operation at random instants, about rate times per second, and records copies of step.
func (p *probe) measureStep(step measurement, rate float64, operation func() error) error {
	for {
		delay := time.Duration(rand.ExpFloat64() / rate * float64(time.Second))
		if delay > time.Until(p.endTime) {
			return nil
		}
		time.Sleep(delay)
		startTime := time.Now()
		if err := operation(); err != nil {
			return err
		}
		// Rounded values compress better.
		step.Time = startTime.Truncate(time.Second)
		step.Seconds = time.Since(startTime).Round(50 * time.Microsecond).Seconds()
		p.mutex.Lock()
		p.measurements = append(p.measurements, step)
		p.mutex.Unlock()
	}
}
