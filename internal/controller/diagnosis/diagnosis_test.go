package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// fleet has the same number of hosts, stores and gateways, which share the elements of nodes.
type fleet struct{ nodes, hosts, stores, gateways []Node }

func newFleet(count int) fleet {
	var nodes []Node
	for _, role := range []protocol.Role{protocol.RoleHost, protocol.RoleStore, protocol.RoleGateway} {
		for index := range count {
			nodes = append(nodes, Node{ID: protocol.NodeID(fmt.Sprintf("%s-%d", role, index)), Role: role, Incarnation: 1, Machine: fmt.Sprint(role, index)})
		}
	}
	setDelay(nodes, time.Millisecond)
	return fleet{nodes, nodes[:count], nodes[count : 2*count], nodes[2*count:]}
}

func setDelay(nodes []Node, delay time.Duration) {
	for index := range nodes {
		nodes[index].Links.Typical.Delay = delay
	}
}

func setLoss(node *Node, lostCount uint32) {
	node.Links.Typical.LossPermille, node.Links.LostCount = 50, lostCount
}

func TestOnlyOutliersAreSlow(t *testing.T) {
	const delay = 40 * time.Millisecond
	for name, test := range map[string]struct {
		inject   func(fleet)
		expected []protocol.NodeID
	}{
		"healthy":      {func(fleet) {}, nil},
		"delay":        {func(f fleet) { setDelay(f.hosts[:2], delay) }, []protocol.NodeID{"host-0", "host-1"}},
		"loss":         {func(f fleet) { setLoss(&f.gateways[0], minLostCount) }, []protocol.NodeID{"gateway-0"}},
		"stray loss":   {func(f fleet) { setLoss(&f.gateways[0], minLostCount-1) }, nil},
		"slow syncs":   {func(f fleet) { f.stores[0].WorkDelay = delay }, []protocol.NodeID{"store-0"}},
		"starved host": {func(f fleet) { f.hosts[0].WorkDelay = time.Second }, []protocol.NodeID{"host-0"}},
		"busy host":    {func(f fleet) { f.hosts[0].WorkDelay, f.hosts[0].CPUPermille = time.Second, 600 }, nil},
		"stale report": {func(f fleet) { f.hosts[0].WorkDelay, f.hosts[0].IsUnresponsive = time.Second, true }, nil},
		"all disks slow": {func(f fleet) {
			for index := range f.stores {
				f.stores[index].WorkDelay = delay + time.Duration(index)*10*time.Millisecond
			}
		}, nil},
		"queues of different lengths": {func(f fleet) {
			setDelay(f.gateways, delay/2)
			setDelay(f.hosts[:1], 3*delay)
		}, nil},
		"one saturated gateway among short queues": {func(f fleet) {
			setDelay(f.gateways, delay/2)
			setDelay(f.gateways[:2], 2*delay)
			setDelay(f.gateways[:1], 3*delay)
		}, []protocol.NodeID{"gateway-0"}},
		"one saturated gateway among long queues": {func(f fleet) {
			setDelay(f.gateways, delay)
			setDelay(f.gateways[:1], 4*delay)
		}, nil},
		"one congested host among short queues": {func(f fleet) {
			setDelay(f.gateways, delay/2)
			f.hosts[0].WorkDelay = CongestionDelay
		}, []protocol.NodeID{"host-0"}},
		"one congested host among long queues": {func(f fleet) {
			setDelay(f.gateways, delay/2)
			setDelay(f.hosts[:3], minSaturationDelay)
			f.hosts[0].WorkDelay = CongestionDelay
			setOutput(f.hosts, 0)
		}, nil},
	} {
		f := newFleet(6)
		test.inject(f)
		d := Diagnose(f.nodes, false)
		assert.Equal(t, test.expected, slices.Sorted(maps.Keys(d.SlowNodes)), name)
		assert.False(t, d.IsOverloaded, name)
	}
}

func TestManyCongestedHostsAreAnOverload(t *testing.T) {
	for hostCount, maxIndependentCount := range map[int]int{3: 1, 6: 2, 24: 6, 300: 30} {
		f := newFleet(hostCount)
		setDelay(f.hosts[:maxIndependentCount], CongestionDelay)
		f.hosts[maxIndependentCount].IsUnresponsive = true
		assert.Len(t, Diagnose(f.nodes, false).SlowNodes, maxIndependentCount)
		d := Diagnose(f.nodes, true)
		assert.True(t, d.IsOverloaded)
		assert.Empty(t, d.SlowNodes)
	}
}

func TestLinkIsBadOnlyIfNeitherEndIs(t *testing.T) {
	f := newFleet(3)
	f.hosts[0].Links.Outliers = []protocol.PeerQuality{{Peer: "store-0"}, {Peer: "store-1"}, {Peer: "removed"}}
	f.stores[0].Links.Outliers = []protocol.PeerQuality{{Peer: "host-0"}}
	setDelay(f.stores[1:2], time.Second)
	assert.Equal(t, []Link{{"host-0", protocol.PeerQuality{Peer: "store-0"}}}, Diagnose(f.nodes, false).BadLinks)
}

func TestMissingConnectionIsBlamedOnTheEndThatDiffersFromItsPeers(t *testing.T) {
	f := newFleet(4)
	for index := range 3 {
		f.hosts[index].Unreachable = []protocol.NodeID{"store-0"}
	}
	f.gateways[0].Unreachable = []protocol.NodeID{"host-0", "host-1", "host-2"}
	f.gateways[1].Unreachable = []protocol.NodeID{"host-0"}
	assert.Empty(t, Diagnose(f.nodes, false).CutOffHosts)
	f.gateways[2].Unreachable = []protocol.NodeID{"host-0"}
	f.hosts[3].Unreachable = []protocol.NodeID{"store-1"}
	assert.Equal(t, map[protocol.NodeID]string{"host-0": ReasonGatewayPartition, "host-3": ReasonStorePartition}, Diagnose(f.nodes, false).CutOffHosts)
}

func BenchmarkDiagnose(b *testing.B) {
	for _, count := range []int{3, 333} {
		f := newFleet(count)
		b.Run(fmt.Sprint(len(f.nodes), "-nodes"), func(b *testing.B) {
			for b.Loop() {
				Diagnose(f.nodes, false)
			}
		})
	}
}
