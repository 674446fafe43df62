package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func setOutput(hosts []Node, kibPerSecond uint32) {
	for index := range hosts {
		hosts[index].HasRooms = true
		hosts[index].OutputKiBPerSecond = kibPerSecond
	}
}

func TestStallIsToleratedOnlyDuringASurgeThatDelaysManyMachines(t *testing.T) {
	const usualRate = 1000
	for name, test := range map[string]struct {
		surgeCount, delayCount int
		isSilent               bool
		expectedReason         string
	}{
		"surge":                       {surgeCount: 12, delayCount: 5},
		"surge and a stopped host":    {surgeCount: 12, delayCount: 5, isSilent: true, expectedReason: ReasonStall},
		"usual output":                {delayCount: 5, expectedReason: ReasonStall},
		"more output of a few hosts":  {surgeCount: 5, delayCount: 5, expectedReason: ReasonStall},
		"more output without a delay": {surgeCount: 12, delayCount: 1, expectedReason: ReasonStall},
	} {
		f, observer := trackedFleet{fleet: newFleet(12)}, &Observer{HostTimeout: DefaultHostTimeout}
		setOutput(f.hosts, usualRate)
		f.runFor(time.Minute)
		setOutput(f.hosts[:test.surgeCount], 4*usualRate)
		f.stallHosts(f.hosts[:1])
		setDelay(f.hosts[:test.delayCount], faultDelay)
		if test.isSilent {
			for index := range f.gateways {
				f.gateways[index].Unreachable = []protocol.NodeID{"host-0"}
			}
		}
		f.Observe(f.nodes, TickInterval)
		assert.Equal(t, test.expectedReason, f.FindEvictionReason(&f.hosts[0], observer), name)
		f.runFor(usualOutputHorizon + overloadEndDelay)
		assert.Equal(t, ReasonStall, f.FindEvictionReason(&f.hosts[0], observer), "%s, once that output is usual", name)
	}
}

func TestSurgeExplainsOnlyABriefSilence(t *testing.T) {
	const usualRate = 1000
	f, observer := trackedFleet{fleet: newFleet(12)}, &Observer{HostTimeout: DefaultHostTimeout}
	setOutput(f.hosts, usualRate)
	f.runFor(time.Minute)
	setOutput(f.hosts, 4*usualRate)
	setDelay(f.hosts[:5], faultDelay)
	host := &f.hosts[0]
	host.HasHeartbeat = true
	host.IsUnresponsive = true
	for index := range f.gateways {
		f.gateways[index].Unreachable = []protocol.NodeID{host.ID}
	}
	for host.HeartbeatAge = SuspicionTimeout; host.HeartbeatAge <= maxSurgeSilence; host.HeartbeatAge += TickInterval {
		f.Observe(f.nodes, TickInterval)
		assert.Empty(t, f.FindEvictionReason(host, observer), host.HeartbeatAge)
	}
	assert.Equal(t, ReasonHeartbeatTimeout, f.FindEvictionReason(host, observer))
}
