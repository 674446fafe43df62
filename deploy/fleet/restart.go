package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// minStatusInterval is the shortest time between two status requests of one machine.
	minStatusInterval = 250 * time.Millisecond
	// rejoinStatusInterval is the time between status requests while a restarted host is not ready.
	rejoinStatusInterval = time.Second
)

// restart records that a host has restarted and rejoined.
type restart struct {
	Host       string    `json:"host"`
	SignalTime time.Time `json:"signal_time"`
	ReadyTime  time.Time `json:"ready_time"`
}

func getRestartSuffix(startTime time.Time) string {
	return fmt.Sprintf(".%d.restarts.json", startTime.Unix())
}

// rollout is the plan of a rolling restart. Every machine computes the same one,
// and learns the progress of the others from the cluster's status.
type rollout struct {
	// hosts is in the order of their restarts.
	hosts []process
	// A host that joined after initialView has restarted.
	initialView    protocol.ViewVersion
	startTime      time.Time
	interval       time.Duration
	maxUnavailable int
	// restarts lists the completed restarts of this machine's hosts.
	restarts []restart
}

// orderRestarts keeps the hosts of one machine as far apart as possible.
func orderRestarts(hosts []process) []process {
	return slices.SortedStableFunc(slices.Values(hosts), func(a, b process) int { return a.slot - b.slot })
}

// listBlockers returns the hosts that count against maxUnavailable when hosts[index] is
// due: those that are draining, starting or down, and the earlier ones that have yet to restart.
// A degraded host is available: its quarantine can outlast the rollout, and the
// controller already limits how many hosts are degraded.
func (r *rollout) listBlockers(status *admin.Status, index int) (ids []string) {
	joinedViews := map[string]protocol.ViewVersion{}
	for _, node := range status.Nodes {
		if node.State == admin.NodeActive || node.State == admin.NodeDegraded {
			joinedViews[string(node.ID)] = node.JoinedView
		}
	}
	for otherIndex, host := range r.hosts {
		joinedView, isAvailable := joinedViews[host.getID()]
		if otherIndex != index && !isAvailable || otherIndex < index && joinedView <= r.initialView {
			ids = append(ids, host.getID())
		}
	}
	return ids
}

func (l *launcher) newRollingRestartCommand() *cobra.Command {
	command := l.newLocalCommand("rolling-restart --start-at TIME", "Restart this machine's hosts with --binary, each after the fleet's earlier ones")
	startSeconds := addStartTimeFlag(command)
	duration := command.Flags().Duration("duration", 5*time.Minute, "shortest time over which the fleet's restarts are spread")
	maxUnavailable := command.Flags().Int("max-unavailable", 1, "most hosts of the fleet that are draining, starting or down")
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "longest time for one host to restart, or for the fleet to make no progress")
	command.RunE = func(*cobra.Command, []string) error {
		r := &rollout{hosts: orderRestarts(l.inventory.listByRole(roleHost)), startTime: time.Unix(*startSeconds, 0), maxUnavailable: *maxUnavailable}
		localHosts := l.listLocalProcesses(roleHost)
		switch _, err := exec.LookPath(l.binary); {
		case err != nil:
			return fmt.Errorf("--binary: %w", err)
		case *maxUnavailable < 1 || *duration < 0:
			return fmt.Errorf("--max-unavailable is %d and --duration is %s; expected at least 1 and 0s", *maxUnavailable, *duration)
		case time.Now().After(r.startTime):
			return fmt.Errorf("not restarted: --start-at is %d; expected a time after %d", *startSeconds, time.Now().Unix())
		case len(localHosts) == 0:
			return nil
		}
		metrics, err := l.fetchMonitoringPath(localHosts[0], "/metrics")
		if err != nil {
			return err
		}
		r.initialView, r.interval = protocol.ViewVersion(parseSeries(metrics)[viewVersionSeries]), *duration/time.Duration(len(r.hosts))
		for _, p := range localHosts {
			if err = l.waitForTurn(r, slices.Index(r.hosts, p), *timeout); err == nil {
				err = l.restartHost(command.Context(), r, p, *timeout)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", p.getID(), err)
			}
		}
		return nil
	}
	return command
}

// waitForTurn polls less often the more hosts are ahead, so that a delayed rollout does not load the controller.
func (l *launcher) waitForTurn(r *rollout, index int, timeout time.Duration) error {
	time.Sleep(time.Until(r.startTime.Add(time.Duration(index) * r.interval)))
	minBlockerCount, deadline := len(r.hosts), time.Now().Add(timeout)
	for {
		status, err := l.fetchStatus()
		blockers, delay := r.listBlockers(&status, index), max(r.interval/2, minStatusInterval)
		switch {
		case err != nil:
		case len(blockers) >= r.maxUnavailable:
			err = fmt.Errorf("%d hosts are unavailable or have yet to restart, such as %s", len(blockers), blockers[0])
			delay *= time.Duration(len(blockers) - r.maxUnavailable + 1)
		case status.IsOverloaded:
			err = errors.New("the hosts are overloaded")
		default:
			return nil
		}
		if len(blockers) < minBlockerCount {
			minBlockerCount, deadline = len(blockers), time.Now().Add(timeout)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("not restarted within --timeout: %w", err)
		}
		time.Sleep(delay)
	}
}

func (l *launcher) fetchStatus() (status admin.Status, err error) {
	output, err := exec.Command(l.binary, append([]string{"status", "--json"}, l.inventory.buildConnectionArgs()...)...).Output()
	if err != nil {
		return status, fmt.Errorf("get the cluster's status: %w", err)
	}
	err = json.Unmarshal(output, &status)
	return status, err
}

func (l *launcher) restartHost(ctx context.Context, r *rollout, p process, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	signalTime := time.Now()
	if err := l.stopProcess(ctx, p, syscall.SIGTERM); err != nil {
		return err
	}
	drainDuration := time.Since(signalTime)
	if err := l.startNode(p); err != nil {
		return err
	}
	if err := l.waitUntilRejoined(ctx, r, p); err != nil {
		return err
	}
	fmt.Printf("%s: SIGTERM at +%.2fs, exited after %.2fs, ready after %.2fs\n",
		p.getID(), signalTime.Sub(r.startTime).Seconds(), drainDuration.Seconds(), time.Since(signalTime).Seconds())
	r.restarts = append(r.restarts, restart{Host: p.getID(), SignalTime: signalTime, ReadyTime: time.Now()})
	return l.writeMachineFile(getRestartSuffix(r.startTime), r.restarts)
}

// waitUntilRejoined waits until p is ready or has joined as a degraded host. A host on
// a slow or quarantined machine may not be ready for minutes, which is no fault of its restart.
func (l *launcher) waitUntilRejoined(ctx context.Context, r *rollout, p process) error {
	hasJoinedDegraded := func(node admin.NodeStatus) bool {
		return string(node.ID) == p.getID() && node.State == admin.NodeDegraded && node.JoinedView > r.initialView
	}
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, rejoinStatusInterval)
		readyErr := l.waitUntilReady(attemptCtx, p)
		hasTimedOut := attemptCtx.Err() != nil
		cancel()
		if readyErr == nil || !hasTimedOut || ctx.Err() != nil {
			return readyErr
		}
		if status, err := l.fetchStatus(); err == nil && slices.ContainsFunc(status.Nodes, hasJoinedDegraded) {
			return nil
		}
	}
}
