package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/env/durablefile"
)

const (
	jobSuffix        = ".job.json"
	finalReadTimeout = 3 * time.Minute
)

// job is one invocation of this program by a run, and its outcome.
type job struct {
	Phase   string `json:"phase"`
	Command string `json:"command"`
	// Load is the subdirectory of the job's output.
	Load     string        `json:"load,omitempty"`
	Machine  int           `json:"machine"`
	Duration time.Duration `json:"duration_ns"`
	Error    string        `json:"error,omitempty"`
}

// listJobs returns the jobs that start with p, in a run that began at startTime.
func (t *timetable) listJobs(p phase, startTime time.Time) (jobs []job) {
	addJob := func(loadName, format string, args ...any) {
		jobs = append(jobs, job{Phase: p.Name, Load: loadName, Command: fmt.Sprintf(format, args...)})
	}
	formatTime := func(offset time.Duration) string { return strconv.FormatInt(startTime.Add(offset).Unix(), 10) }
	if start, end := t.getOffsets(t.Probe); p.start == 0 {
		addJob("", "probe --start-at=%s --duration=%s", formatTime(start), end-start)
	}
	var benchFlags string
	if cut := t.ZoneCut; cut != nil {
		benchFlags = " --cut-zone=" + cut.Zone
		if cut.Heal == p.Name {
			addJob("", healProbeCommand)
		}
	}
	for _, d := range t.Deploys {
		// The job starts a phase early, because it reads the view that precedes every restart.
		if start, _ := t.getOffsets(d.span); start == p.end {
			addJob("", "rolling-restart --start-at=%s %s", formatTime(start), d.Flags)
		}
	}
	for _, d := range t.Loads {
		if start, end := t.getOffsets(d.span); d.Connect == p.Name {
			addJob(d.Name, "bench --start-at=%s%s -- --warmup=%s --duration=%s %s", formatTime(start-d.Warmup), benchFlags, d.Warmup, end-start, d.Flags)
		} else if d.Through == p.Name {
			addJob(d.Name, "wait --timeout=%s", p.Duration+finalReadTimeout)
		}
	}
	for _, command := range p.Jobs {
		addJob("", "%s", strings.ReplaceAll(command, "{end}", formatTime(p.end)))
	}
	return jobs
}

func getSnapshotName(offset time.Duration) string { return fmt.Sprint(offset.Seconds()) }

func (l *launcher) newRunCommand() *cobra.Command {
	command := l.newLocalCommand("run --start-at TIME", "Run this machine's jobs of the timetable's remaining phases, with a snapshot between phases")
	startSeconds := addStartTimeFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		t, err := l.readTimetable()
		if err != nil {
			return err
		}
		startTime := time.Unix(*startSeconds, 0)
		lateness := time.Since(startTime)
		if err := l.recordRunStart(startTime, lateness); err != nil {
			return err
		}
		var group errgroup.Group
		// A machine that has rebooted omits what is past.
		scheduleAt := func(offset time.Duration, action func() error) {
			if offset >= lateness {
				group.Go(func() error {
					time.Sleep(time.Until(startTime.Add(offset)))
					return action()
				})
			}
		}
		for _, p := range t.Phases {
			if p.start < lateness {
				command.PrintErrf("omitting the jobs of phase %s, which began before this repetition of the run\n", p.Name)
			}
			for index, j := range t.listJobs(p, startTime) {
				scheduleAt(p.start, func() error { return l.runJob(j, fmt.Sprintf(".%s.%d%s", p.Name, index, jobSuffix)) })
			}
			scheduleAt(p.end, func() error {
				// The timetable's faults stop nodes, so a missing sample is no failure.
				if err := l.takeSnapshot(getSnapshotName(p.end), ""); err != nil {
					command.PrintErrf("snapshot after %s: %v\n", p.Name, err)
				}
				return nil
			})
		}
		return group.Wait()
	}
	return command
}

// recordRunStart refuses a first run that is late. Only a machine that began the run in time may repeat it, as after a reboot.
func (l *launcher) recordRunStart(startTime time.Time, lateness time.Duration) error {
	name := fmt.Sprintf("%s.%d.started", formatMachineID(l.machineIndex), startTime.Unix())
	if lateness > 0 {
		if _, err := os.Stat(filepath.Join(l.outputDirectory, name)); err != nil {
			return fmt.Errorf("--start-at was %v ago, and this machine has not begun that run; choose a time at which run has started on every machine",
				lateness.Round(time.Millisecond))
		}
		return nil
	}
	// The timetable may cut this machine's power.
	return errors.Join(durablefile.CreateDirectory(vfs.Default, l.outputDirectory), durablefile.ReplaceFiles(vfs.Default, l.outputDirectory, "", name))
}

// runJob writes the outcome of j to this machine's file with suffix.
func (l *launcher) runJob(j job, suffix string) error {
	command := newRootCommand()
	command.SetArgs(slices.Concat([]string{
		"--inventory=" + l.inventoryPath, "--machine=" + strconv.Itoa(l.machineIndex), "--binary=" + l.binary,
		"--data-dir=" + l.dataDirectory, "--output-dir=" + filepath.Join(l.outputDirectory, j.Load),
	}, strings.Fields(j.Command)))
	startTime := time.Now()
	err := command.Execute()
	j.Machine, j.Duration = l.machineIndex, time.Since(startTime)
	if err != nil {
		j.Error = err.Error()
	}
	return errors.Join(err, l.writeMachineFile(suffix, []job{j}))
}
