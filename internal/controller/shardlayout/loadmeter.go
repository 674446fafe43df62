package shardlayout

import (
	"math"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// fullOutputKiBPerSecond is the output that counts as a full load. It is about that of a link of 1 Gbit/s.
	fullOutputKiBPerSecond = 100 << 10
	// loadSmoothing is the inverse weight of a new sample. A single checkpoint then moves no leadership.
	loadSmoothing = 4
)

// LoadMeter derives [Store.LoadPermille] from the reports of stores. The zero value is ready to use.
type LoadMeter struct {
	means map[protocol.NodeID]float64
}

// AddSample records the latest report of store, and returns its mean load. The caller repeats it at a fixed interval.
// A cpuPermille of zero is no measurement, and the load is zero until there has been one.
func (m *LoadMeter) AddSample(store protocol.NodeID, cpuPermille, outputKiBPerSecond uint32) (loadPermille int) {
	if m.means == nil {
		m.means = map[protocol.NodeID]float64{}
	}
	sample := max(float64(cpuPermille), 1000*float64(outputKiBPerSecond)/fullOutputKiBPerSecond)
	switch mean := m.means[store]; {
	case cpuPermille == 0:
	case mean == 0:
		m.means[store] = sample
	default:
		m.means[store] = mean + (sample-mean)/loadSmoothing
	}
	return int(math.Ceil(m.means[store]))
}
