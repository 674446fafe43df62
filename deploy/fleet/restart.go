package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// maxStartDelay keeps a stale --start-at from restarting every host at once.
const maxStartDelay = 5 * time.Second

// planRestarts returns the time from the start of a rolling restart to each host's
// SIGTERM. The hosts of one machine are as far apart as possible.
func planRestarts(hosts []process, duration time.Duration, batchSize int) map[process]time.Duration {
	hosts = slices.SortedStableFunc(slices.Values(hosts), func(a, b process) int { return a.slot - b.slot })
	batchCount := (len(hosts) + batchSize - 1) / batchSize
	offsets := map[process]time.Duration{}
	for index, host := range hosts {
		offsets[host] = duration / time.Duration(batchCount) * time.Duration(index/batchSize)
	}
	return offsets
}

func (l *launcher) newRollingRestartCommand() *cobra.Command {
	command := l.newLocalCommand("rolling-restart --start-at TIME", "Restart this machine's hosts with --binary, on a timetable for the whole fleet")
	startSeconds := addStartTimeFlag(command)
	duration := command.Flags().Duration("duration", 5*time.Minute, "time over which the fleet's restarts are spread")
	batchSize := command.Flags().Int("batch-size", 1, "hosts of the fleet that get SIGTERM at the same time")
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "longest time for one host to drain and become ready")
	command.RunE = func(*cobra.Command, []string) error {
		start := time.Unix(*startSeconds, 0)
		if *batchSize < 1 || *duration <= 0 {
			return fmt.Errorf("--batch-size is %d and --duration is %s; expected positive values", *batchSize, *duration)
		}
		if _, err := exec.LookPath(l.binary); err != nil {
			return fmt.Errorf("--binary: %w", err)
		}
		offsets := planRestarts(l.inventory.listByRole(roleHost), *duration, *batchSize)
		var hasFailed atomic.Bool
		return runConcurrently(l.listLocalProcesses(roleHost), func(p process) error {
			due := start.Add(offsets[p])
			if delay := time.Since(due); delay > maxStartDelay {
				return fmt.Errorf("not restarted: its time in the timetable was %s ago", delay.Round(time.Second))
			}
			time.Sleep(time.Until(due))
			if hasFailed.Load() {
				return fmt.Errorf("not restarted: an earlier restart on machine %d failed", l.machineIndex)
			}
			ctx, cancel := context.WithTimeout(command.Context(), *timeout)
			defer cancel()
			drainDuration, err := l.restartNode(ctx, p)
			if err != nil {
				hasFailed.Store(true)
				return err
			}
			fmt.Printf("%s: SIGTERM at +%.2fs, exited after %.2fs, ready after %.2fs\n",
				p.getID(), offsets[p].Seconds(), drainDuration.Seconds(), time.Since(due).Seconds())
			return nil
		})
	}
	return command
}

func (l *launcher) restartNode(ctx context.Context, p process) (drainDuration time.Duration, err error) {
	start := time.Now()
	if err := l.stopProcess(ctx, p, syscall.SIGTERM); err != nil {
		return 0, err
	}
	drainDuration = time.Since(start)
	if err := l.startNode(p); err != nil {
		return 0, err
	}
	return drainDuration, l.waitUntilReady(ctx, p)
}
