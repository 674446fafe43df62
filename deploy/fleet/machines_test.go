package main

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// newStarvedReport has a deploy in which the last machine of role loses two cores, and its gateway closes a socket per second.
func newStarvedReport(t *testing.T, role string) (r *report, starvedIndex int) {
	r = newSliceReport(t)
	processes := r.inventory.listByRole(role)
	starvedIndex = processes[len(processes)-1].machine.index
	r.snapshots = map[time.Duration]map[string]sample{}
	for _, p := range r.timetable.Phases {
		now, id := r.startTime.Add(p.end), formatMachineID(starvedIndex)
		closes := map[string]float64{`roomd_gateway_closes_total{cause="handoff_timeout"}`: p.end.Seconds()}
		r.snapshots[p.end] = map[string]sample{
			id: {Role: roleMachine, Time: now, Series: map[string]float64{formatCPUModeSeries("steal"): 2 * p.end.Seconds()}},
			fmt.Sprintf("gateway-%d-0", starvedIndex): {Role: roleGateway, Time: now, Series: closes},
		}
	}
	return r, starvedIndex
}

func TestVerdictNamesTheMachineWhoseGatewaysClosedSockets(t *testing.T) {
	r, index := newStarvedReport(t, roleGateway)
	require.ErrorContains(t, r.writeUsage(io.Discard), fmt.Sprintf("map[handoff_timeout:45]; on 1 machines: 45 on machine %d (steal 2.00)", index))
}

func TestReportListsTheSlowestMachineFirst(t *testing.T) {
	r, index := newStarvedReport(t, roleGenerator)
	d := r.timetable.Loads[0]
	loadStart, loadEnd := r.timetable.getOffsets(d.span)
	start, _ := r.timetable.getOffsets(r.timetable.Deploys[0].span)
	r.measurements = []measurement{{Step: roleGenerator, Machine: index, Time: r.startTime.Add(start), Seconds: 4}}
	result := &loadgen.Result{Duration: loadEnd - loadStart, IntervalDuration: time.Second, Timeline: make([]loadgen.Interval, (loadEnd-loadStart)/time.Second)}
	result.Timeline[(start-loadStart)/time.Second].Deliveries.Add(loadgen.Infinite)
	r.results = map[string]map[int]*loadgen.Result{d.Name: {index: result}}

	var output bytes.Buffer
	r.writeMachines(&output)
	figures := "\t-\t-\t-\t2.00\t-\t4000.0\t4000\t+Inf\t-\n"
	require.Contains(t, output.String(), fmt.Sprint("generator\tp90", figures, "generator\t", index, figures))
}
