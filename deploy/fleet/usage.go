package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// transferSeries counts planned moves. The hosts' own counters end with their restarts.
const transferSeries = `roomd_store_commands_total{operation="transfer",status="ok"}`

// pathRoles are the roles on an edit's path.
var pathRoles = []string{roleGenerator, roleGateway, roleHost, roleStore}

// clientCloseCauses are the causes of closes for which a client is responsible, or that end no socket.
var clientCloseCauses = []string{"client", "connection_lost", "slow_reader", "transferred", "transfer_refused"}

// writeUsage writes what the nodes, the machines and the probe measured in each phase.
// It returns an error for each phase in which gateways closed a socket unexpectedly.
func (r *report) writeUsage(w io.Writer) error {
	fmt.Fprintln(w, "\nBy role: cores of its nodes, total/busiest; cores of its machines, median/busiest; thousands of packets/s that they sent")
	fmt.Fprintf(w, "PHASE\tSTART (s)\tSOCKETS AT END\tMOVES/S\tFLOOR P50, P99 (ms)\t%s\n", strings.ToUpper(strings.Join(pathRoles, "\t")))
	var before map[string]sample
	var failures []error
	for _, p := range r.timetable.Phases {
		after := r.snapshots[p.end]
		if before != nil {
			r.writePhaseUsage(w, p, before, after)
		}
		if byCause, byMachine := countGatewayCloses(before, after); len(byCause) > 0 && p.Closes != closesAny {
			machines := r.describeMachines(byMachine, p.start, p.end)
			failures = append(failures, fmt.Errorf("gateways closed sockets in phase %s, by cause: %v%s", p.Name, byCause, machines))
		}
		before = after
	}
	return errors.Join(failures...)
}

// countGatewayCloses returns the closes between two snapshots that no client caused.
func countGatewayCloses(before, after map[string]sample) (byCause map[string]int, byMachine map[int]int) {
	byCause, byMachine = map[string]int{}, map[int]int{}
	for id, first := range before {
		for name, value := range after[id].Series {
			var cause string
			_, err := fmt.Sscanf(name, "roomd_gateway_closes_total{cause=%q}", &cause)
			if err == nil && value > first.Series[name] && !slices.Contains(clientCloseCauses, cause) {
				byCause[cause] += int(value - first.Series[name])
				byMachine[parseMachineIndex(id)] += int(value - first.Series[name])
			}
		}
	}
	return byCause, byMachine
}

func (r *report) writePhaseUsage(w io.Writer, p phase, before, after map[string]sample) {
	socketCount := computeInterval(roleGateway, before, after).series["roomd_gateway_sockets"].getSum()
	fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.0f\t", p.Name, p.start.Seconds(), socketCount, r.computeMoveRate(p.start, p.end))
	if floor := r.floors[p.Name]; floor != nil {
		fmt.Fprintf(w, "%.0f, %.0f", 1000*floor.getQuantile(0.5), 1000*floor.getQuantile(0.99))
	}
	for _, role := range pathRoles {
		fmt.Fprint(w, "\t", r.formatUsage(role, before, after))
	}
	fmt.Fprintln(w)
}

func (r *report) formatUsage(role string, before, after map[string]sample) string {
	machineSamples := map[string]sample{}
	for _, p := range r.inventory.listByRole(role) {
		id := formatMachineID(p.machine.index)
		machineSamples[id] = after[id]
	}
	machines := computeInterval(roleMachine, before, machineSamples)
	packetRate := machines.getDeviceRate(sentPacketsSeries)
	machineCores := machines.series[cpuSeries]
	text := fmt.Sprintf("%.1f/%.1f; %.0f", machineCores.getQuantile(0.5), machineCores.getQuantile(1), packetRate/1000)
	if role == roleGenerator {
		return text
	}
	nodeCores := computeInterval(role, before, after).series[cpuSeries]
	return fmt.Sprintf("%.1f/%.2f; %s", nodeCores.getSum(), nodeCores.getQuantile(1), text)
}

// getDeviceRate returns the rate of series on the busiest network device, because a tunnel's traffic passes several.
// It omits the loopback device, whose packets do not leave the machine. A tunnel can pass each one through it twice.
func (r roleInterval) getDeviceRate(series string) (rate float64) {
	for name, values := range r.series {
		if strings.HasPrefix(name, series) && name != formatDeviceSeries(series, loopbackDevice) {
			rate = max(rate, values.getSum())
		}
	}
	return rate
}

// writeBandwidth writes the traffic of each machine that is slow in any phase. That shows
// whether a cap took effect, and which share of the machine's usual traffic it allowed.
func (r *report) writeBandwidth(w io.Writer) {
	var indexes []int
	for _, p := range r.timetable.Phases {
		indexes = append(indexes, p.SlowMachines...)
	}
	if len(indexes) == 0 {
		return
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	fmt.Fprint(w, "\nMbit/s sent/received\nPHASE")
	for _, index := range indexes {
		fmt.Fprintf(w, "\tMACHINE %d", index)
	}
	const bytesPerMegabit = 1e6 / 8
	for _, p := range r.timetable.Phases[1:] {
		fmt.Fprint(w, "\n", p.Name)
		for _, index := range indexes {
			id := formatMachineID(index)
			usage := computeInterval(roleMachine, r.snapshots[p.start], map[string]sample{id: r.snapshots[p.end][id]})
			fmt.Fprintf(w, "\t%.0f/%.0f", usage.getDeviceRate(sentBytesSeries)/bytesPerMegabit, usage.getDeviceRate(receivedBytesSeries)/bytesPerMegabit)
		}
	}
	fmt.Fprintln(w)
}

func formatDeviceSeries(series, device string) string {
	return fmt.Sprintf("%s{device=%q}", series, device)
}
