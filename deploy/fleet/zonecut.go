package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

const (
	// healProbeCommand is the job whose success on every machine verifies a heal.
	healProbeCommand = "check-network"
	// From recoveryTimeout after the verified heal, at most maxUnservedShare of the clients may be unserved.
	recoveryTimeout  = 20 * time.Second
	maxUnservedShare = 0.001
)

// writeZoneCut returns an error if a socket outside the cut zone closed, or if the clients of d recovered late.
func (r *report) writeZoneCut(w io.Writer, d load, result *loadgen.Result) error {
	cut := r.timetable.ZoneCut
	if cut == nil {
		return nil
	}
	cutStart := r.timetable.findPhase(cut.From).start
	loadStart, loadEnd := r.timetable.getOffsets(d.span)
	if loadEnd <= cutStart {
		return nil
	}
	var failures []error
	fmt.Fprintf(w, "\nOpen sockets whose client and gateway are outside zone %s\nPHASE\tDELIVERIES\tP50 (ms)\tP99\tMAX\tCLOSES\n", cut.Zone)
	for _, p := range r.timetable.listLoadPhases(d, result) {
		// The phase that ends at cutStart is listed for comparison.
		if p.end < cutStart {
			continue
		}
		sum := p.sumIntervals(result)
		latencies := &sum.UnaffectedDeliveries
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%d\n", p.Name, latencies.GetCount(),
			formatQuantile(latencies, 0.5), formatQuantile(latencies, 0.99), formatQuantile(latencies, 1), sum.UnaffectedCloseCount)
		if p.start >= cutStart && sum.UnaffectedCloseCount > 0 {
			failures = append(failures, fmt.Errorf("%d sockets outside zone %s closed in phase %s", sum.UnaffectedCloseCount, cut.Zone, p.Name))
		}
	}
	return errors.Join(append(failures, r.writeRecovery(w, loadStart, result))...)
}

// writeRecovery judges the recovery of a load whose timeline begins at the offset loadStart.
func (r *report) writeRecovery(w io.Writer, loadStart time.Duration, result *loadgen.Result) error {
	healDelay, err := r.findHealDelay()
	if err != nil {
		return fmt.Errorf("the heal is not verified: %w", err)
	}
	healTime := r.timetable.findPhase(r.timetable.ZoneCut.Heal).start + healDelay - loadStart
	fmt.Fprintf(w, "The heal was verified %.1f s after it was due.\n", healDelay.Seconds())
	clients := fmt.Sprintf("%.1f%% of %d clients", 100*(1-maxUnservedShare), result.SocketCount)
	servedTime := max(findServedTime(result), healTime)
	if servedTime >= result.Duration {
		return fmt.Errorf("the load ended before %s were served, %.1f s after the verified heal", clients, (result.Duration - healTime).Seconds())
	}
	outcome := fmt.Sprintf("%s were served %.1f s after the verified heal", clients, (servedTime - healTime).Seconds())
	fmt.Fprintln(w, outcome+".")
	if servedTime-healTime > recoveryTimeout {
		return fmt.Errorf("%s; expected at most %.0f s", outcome, recoveryTimeout.Seconds())
	}
	return nil
}

// findHealDelay returns the time from the planned heal until the last machine had reached all its peers.
func (r *report) findHealDelay() (delay time.Duration, err error) {
	err = fmt.Errorf("no machine ran %s", healProbeCommand)
	for _, j := range r.jobs {
		if j.Phase != r.timetable.ZoneCut.Heal || j.Command != healProbeCommand {
			continue
		}
		if j.Error != "" {
			return 0, fmt.Errorf("%s failed on machine %d", healProbeCommand, j.Machine)
		}
		delay, err = max(delay, j.Duration), nil
	}
	return delay, err
}

// findServedTime returns the offset in the timeline from which at most maxUnservedShare of the clients
// were unserved. A client is unserved if it has no socket, or one that closes later: an idle client
// may not yet have noticed that its gateway closed the socket during the cut.
func findServedTime(result *loadgen.Result) (servedTime time.Duration) {
	limit := int(maxUnservedShare * float64(result.SocketCount))
	unservedCount := result.SumIntervals(0, result.Duration).CloseCount
	for index := range result.Timeline {
		countAtStart := unservedCount
		unservedCount += result.Timeline[index].DisconnectedChange - result.Timeline[index].CloseCount
		if max(countAtStart, unservedCount) > limit {
			servedTime = time.Duration(index+1) * result.IntervalDuration
		}
	}
	return servedTime
}
