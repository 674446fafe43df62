package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// report describes the run whose output directories are the children of directory.
type report struct {
	directory string
	inventory *inventory
	timetable *timetable
	startTime time.Time
	// jobs has the outcome of each job on each machine.
	jobs []job
	// snapshots is keyed by the offset from startTime, and then by ID.
	snapshots map[time.Duration]map[string]sample
	// floors is keyed by the names of the phases in which the probe ran.
	floors       map[string]distribution
	measurements []measurement
	// results is keyed by the name of a load, and then by the index of a machine.
	results map[string]map[int]*loadgen.Result
}

func (l *launcher) newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "report DIRECTORY --start-at TIME", Args: cobra.ExactArgs(1), PreRunE: l.loadInventory,
		Short: "Print the figures and the verdict of a run. DIRECTORY has a copy of each machine's output directory",
	}
	startSeconds := addStartTimeFlag(command)
	command.RunE = func(_ *cobra.Command, args []string) (err error) {
		r := &report{directory: args[0], inventory: l.inventory, startTime: time.Unix(*startSeconds, 0)}
		if r.timetable, err = l.readTimetable(); err != nil {
			return err
		}
		w := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		defer w.Flush()
		failures := []error{r.readFiles(), r.writeJobs(w), r.writeUsage(w)}
		r.writeBandwidth(w)
		r.writeEvictions(w)
		failures = append(failures, r.writeDeploys(w))
		r.writeMachines(w)
		for _, d := range r.timetable.Loads {
			fmt.Fprintf(w, "\nLOAD %s\n", d.Name)
			result, err := l.mergeResults(w, r.getResultPattern(d), filepath.Join(r.directory, d.Name+resultExtension))
			if result != nil {
				err = errors.Join(err, r.writePhases(w, d, result), r.writeZoneCut(w, d, result), checkCompleteness(result), r.checkPromises(d, result))
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("load %s: %w", d.Name, err))
			}
		}
		if err := errors.Join(failures...); err != nil {
			return fmt.Errorf("the run failed:\n%w", err)
		}
		fmt.Fprintln(w, "\nThe run passed.")
		return nil
	}
	return command
}

// readFiles reads as much as it can, because a run with missing files still has figures.
func (r *report) readFiles() error {
	measurements, err := readMachineFiles[measurement](r.directory, probeSuffix)
	failures := []error{err}
	r.measurements, r.results = measurements, map[string]map[int]*loadgen.Result{}
	for _, d := range r.timetable.Loads {
		r.results[d.Name], err = r.readMachineResults(d)
		failures = append(failures, err)
	}
	r.jobs, err = readMachineFiles[job](r.directory, jobSuffix)
	failures = append(failures, err)
	r.snapshots = map[time.Duration]map[string]sample{}
	r.floors = map[string]distribution{}
	for _, p := range r.timetable.Phases {
		r.snapshots[p.end], err = readSnapshot(r.directory, getSnapshotName(p.end))
		failures = append(failures, err)
		r.floors[p.Name] = computeFloor(measurements, r.startTime.Add(p.start), r.startTime.Add(p.end), p.SlowMachines...)
	}
	return errors.Join(failures...)
}

// writeJobs returns an error for each job that failed on a machine or ran on none.
func (r *report) writeJobs(w io.Writer) error {
	var failures []error
	fmt.Fprintln(w, "PHASE\tJOB\tMACHINES\tFAILED\tLAST ENDED AFTER (s)")
	for _, p := range r.timetable.Phases {
		for _, j := range r.timetable.listJobs(p, r.startTime) {
			var machineCount int
			var messages []string
			for _, outcome := range r.jobs {
				if outcome.Phase != j.Phase || outcome.Command != j.Command || outcome.Load != j.Load {
					continue
				}
				machineCount++
				j.Duration = max(j.Duration, outcome.Duration)
				if outcome.Error != "" {
					messages = append(messages, fmt.Sprintf("machine %d: %.200s", outcome.Machine, outcome.Error))
				}
			}
			name, _, _ := strings.Cut(j.Command, " --")
			fmt.Fprintf(w, "%s\t%s %s\t%d\t%d\t%.1f\n", p.Name, name, j.Load, machineCount, len(messages), j.Duration.Seconds())
			if machineCount == 0 {
				failures = append(failures, fmt.Errorf("no machine ran %q in phase %s", j.Command, p.Name))
			} else if len(messages) > 0 {
				failures = append(failures, fmt.Errorf("%s failed in phase %s on %d machines, such as %s", name, p.Name, len(messages), messages[0]))
			}
		}
	}
	return errors.Join(failures...)
}
