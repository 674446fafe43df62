package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// writeDeploys returns an error for each deploy that omitted a host, ended late or moved rooms too slowly.
func (r *report) writeDeploys(w io.Writer) error {
	if len(r.timetable.Deploys) > 0 {
		fmt.Fprintln(w, "\nDEPLOY\tHOSTS RESTARTED\tLAST READY AFTER (s)\tLIMIT (s)\tSLOWEST RESTART (s)\tMOVES/S\tREQUIRED")
	}
	var failures []error
	for _, d := range r.timetable.Deploys {
		if err := r.writeDeploy(w, d); err != nil {
			failures = append(failures, fmt.Errorf("the deploy from phase %s: %w", d.From, err))
		}
	}
	return errors.Join(failures...)
}

func (r *report) writeDeploy(w io.Writer, d deploy) error {
	start, end := r.timetable.getOffsets(d.span)
	startTime, limit := r.startTime.Add(start), end-start
	restarts, err := readMachineFiles[restart](r.directory, getRestartSuffix(startTime))
	if err != nil {
		return err
	}
	remaining := r.inventory.listByRole(roleHost)
	hostCount := len(remaining)
	var duration, slowestRestart time.Duration
	for _, completed := range restarts {
		remaining = slices.DeleteFunc(remaining, func(p process) bool { return p.getID() == completed.Host })
		duration = max(duration, completed.ReadyTime.Sub(startTime))
		slowestRestart = max(slowestRestart, completed.ReadyTime.Sub(completed.SignalTime))
	}
	// Snapshots exist only between phases, so the count includes the rebalancing that follows the last restart.
	var moveRate float64
	if duration > 0 {
		moveRate = r.computeMoveRate(start, end) * limit.Seconds() / min(duration, limit).Seconds()
	}
	fmt.Fprintf(w, "%s\t%d of %d\t%.1f\t%.0f\t%.1f\t%.0f\t%.0f\n",
		d.From, hostCount-len(remaining), hostCount, duration.Seconds(), limit.Seconds(), slowestRestart.Seconds(), moveRate, d.MinMoveRate)

	var failures []error
	if len(remaining) > 0 {
		failures = append(failures, fmt.Errorf("%d of %d hosts did not restart, such as %s", len(remaining), hostCount, remaining[0].getID()))
	}
	if duration > limit {
		failures = append(failures, fmt.Errorf("the last host was ready after %.1f s; expected at most %.0f s", duration.Seconds(), limit.Seconds()))
	}
	if moveRate < d.MinMoveRate {
		failures = append(failures, fmt.Errorf("%.0f rooms moved per second; expected at least %.0f", moveRate, d.MinMoveRate))
	}
	return errors.Join(failures...)
}

// computeMoveRate returns the planned moves per second between the snapshots at two offsets.
func (r *report) computeMoveRate(start, end time.Duration) float64 {
	return computeInterval(roleStore, r.snapshots[start], r.snapshots[end]).series[transferSeries].getSum()
}
