package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/net"
	"github.com/spf13/cobra"
)

// monitoringClient keeps no connections, because nodes restart, and uses no proxy.
var monitoringClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// roleMachine is the role of the sample that describes a whole machine.
const roleMachine = "machine"

const loopbackDevice = "lo"

var sampleRoles = append(slices.Clone(nodeRoles), roleMachine)

// sample is the metrics of one process at one time. A snapshot is a list of samples.
type sample struct {
	ID   string    `json:"id"`
	Role string    `json:"role"`
	Time time.Time `json:"time"`
	// Series is keyed by name and labels, as in Prometheus's text format.
	Series map[string]float64 `json:"series"`
}

func getSnapshotSuffix(name string) string { return "." + name + ".snapshot.json" }

func (l *launcher) newSnapshotCommand() *cobra.Command {
	command := l.newLocalCommand("snapshot NAME", "Write the metrics, CPU time and RSS of this machine's nodes to the output directory")
	command.Args = cobra.ExactArgs(1)
	atSeconds := command.Flags().Int64("at", 0, "wait until this Unix time in `seconds`")
	command.RunE = func(_ *cobra.Command, args []string) error {
		time.Sleep(time.Until(time.Unix(*atSeconds, 0)))
		links, err := l.inventory.listDialedLinks()
		return errors.Join(err, l.takeSnapshot(args[0], links))
	}
	return command
}

// takeSnapshot reports a node that does not answer, and still writes the others. links may be empty.
func (l *launcher) takeSnapshot(name, links string) error {
	machineSample, err := l.sampleMachine()
	if err != nil {
		return err
	}
	samples := []sample{machineSample}
	var mutex sync.Mutex
	sampleErr := runConcurrently(l.listLocalProcesses(nodeRoles...), func(p process) error {
		text, err := l.fetchMonitoringPath(p, "/metrics")
		if err != nil {
			return err
		}
		series := parseSeries(text)
		pid, err := l.findPID(p)
		l.inventory.addLinkSeries(series, links, pid)
		mutex.Lock()
		defer mutex.Unlock()
		samples = append(samples, sample{ID: p.getID(), Role: p.role, Time: time.Now(), Series: series})
		return err
	})
	return errors.Join(sampleErr, l.writeMachineFile(getSnapshotSuffix(name), samples))
}

func formatMachineID(index int) string { return "machine-" + strconv.Itoa(index) }

// writeMachineFile writes records as JSON to this machine's output file with suffix.
func (l *launcher) writeMachineFile(suffix string, records any) error {
	content, err := json.Marshal(records)
	if err != nil {
		return err
	}
	path := filepath.Join(l.outputDirectory, formatMachineID(l.machineIndex)+suffix)
	return errors.Join(os.MkdirAll(l.outputDirectory, 0o755), os.WriteFile(path, content, 0o644))
}

func (l *launcher) sampleMachine() (sample, error) {
	times, err := cpu.Times(false)
	if len(times) == 0 {
		return sample{}, errors.Join(errors.New("the machine's CPU time is unavailable"), err)
	}
	t := times[0]
	series := map[string]float64{
		cpuSeries:                     t.User + t.Nice + t.System + t.Irq + t.Softirq,
		formatCPUModeSeries("user"):   t.User + t.Nice,
		formatCPUModeSeries("kernel"): t.System + t.Irq + t.Softirq,
		formatCPUModeSeries("iowait"): t.Iowait,
		formatCPUModeSeries("steal"):  t.Steal,
		formatCPUModeSeries("idle"):   t.Idle,
		"machine_cores":               float64(runtime.NumCPU()),
	}
	devices, err := net.IOCounters(true)
	for _, device := range devices {
		series[formatDeviceSeries(sentPacketsSeries, device.Name)] = float64(device.PacketsSent)
		series[formatDeviceSeries("machine_received_packets_total", device.Name)] = float64(device.PacketsRecv)
		if device.Name != loopbackDevice {
			series[formatDeviceSeries(sentBytesSeries, device.Name)] = float64(device.BytesSent)
			series[formatDeviceSeries(receivedBytesSeries, device.Name)] = float64(device.BytesRecv)
		}
	}
	return sample{ID: formatMachineID(l.machineIndex), Role: roleMachine, Time: time.Now(), Series: series}, err
}

func (l *launcher) fetchMonitoringPath(p process, path string) (string, error) {
	response, err := monitoringClient.Get("http://" + l.inventory.getMonitoringAddress(p) + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", path, strings.TrimSpace(string(body)))
	}
	return string(body), err
}

// parseSeries returns the finite series of roomd and of the process.
func parseSeries(text string) map[string]float64 {
	series := map[string]float64{}
	for line := range strings.SplitSeq(text, "\n") {
		separator := strings.LastIndexByte(line, ' ')
		if separator < 0 || !strings.HasPrefix(line, "roomd_") && !strings.HasPrefix(line, "process_") {
			continue
		}
		if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) {
			series[line[:separator]] = value
		}
	}
	return series
}
