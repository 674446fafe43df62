package sim

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// fault is one way to disturb a machine.
type fault struct {
	name string
	// appliesTo is nil if the fault is always possible.
	appliesTo func(*simulation, *machine) bool
	// inject begins the fault and returns the function that ends it, or nil if it is instantaneous.
	inject func(*simulation, *machine) (undo func())
}

func isStore(_ *simulation, m *machine) bool { return m.role == protocol.RoleStore }

func mayRestart(s *simulation, m *machine) bool {
	return m.role != protocol.RoleStore || s.faults.staleStore == nil || s.faults.staleStore == m
}

func mayLoseData(s *simulation, m *machine) bool {
	return isStore(s, m) && s.faults.staleStore == nil && s.cluster.isHealthy()
}

func (s *simulation) stopStaleStore(m *machine) {
	s.faults.staleStore = m
	s.faults.staleDiskCount++
	s.faults.storesWithDiskFault = append(s.faults.storesWithDiskFault, m)
	m.powerOff()
}

// Faults of processes.
var (
	killFault = fault{"kill", mayRestart, func(_ *simulation, m *machine) func() {
		m.killProcess()
		return m.startProcess
	}}
	powerLossFault = fault{"power loss", mayRestart, func(_ *simulation, m *machine) func() {
		m.powerOff()
		return m.startProcess
	}}
	totalPowerLossFault = fault{
		"power loss on all stores",
		func(s *simulation, m *machine) bool { return isStore(s, m) && s.faults.staleStore == nil },
		func(s *simulation, _ *machine) func() {
			machines := s.cluster.listMachines(chooseRandom(s.random, []protocol.Role{protocol.RoleStore}, allRoles)...)
			for _, m := range machines {
				m.powerOff()
			}
			return func() {
				for _, m := range machines {
					m.startProcess()
				}
			}
		},
	}
	restartFault = fault{"graceful restart", mayRestart, func(s *simulation, m *machine) func() {
		m.build = chooseRandom(s.random, m.build, "second")
		m.restartGracefully()
		return nil
	}}
	pauseFault = fault{"pause", nil, func(s *simulation, m *machine) func() {
		m.process.Pause()
		s.recordSuspension(history.KindGatewayPause, m)
		process := m.process // m may restart meanwhile
		return s.monitor.trackStall(m, &m.pausedSince, func() {
			process.Resume()
			if m.isRunning() && m.process == process {
				s.recordSuspension(history.KindGatewayResume, m)
			}
		})
	}}
	clockStepFault = fault{"clock step", nil, func(s *simulation, m *machine) func() {
		m.process.ClockOffset = chooseRandom[time.Duration](s.random, -1, 1) * s.drawDuration(time.Second, 1000*time.Hour)
		return func() { m.process.ClockOffset = 0 }
	}}
)

// Faults of the network. Clients and the operator can always reach every machine.
var (
	isolationFault = fault{"isolation", nil, func(s *simulation, m *machine) func() {
		return s.monitor.trackStall(m, &m.isolatedSince, s.blockRoutes(func(from, to *machine) bool { return from == m || to == m }))
	}}
	oneWayIsolationFault = fault{"one-way isolation", nil, func(s *simulation, m *machine) func() {
		isInbound := chooseRandom(s.random, false, true)
		return s.blockRoutes(func(from, to *machine) bool { return isInbound && to == m || !isInbound && from == m })
	}}
	brokenRouteFault = fault{"broken route", nil, func(s *simulation, m *machine) func() {
		other, isTwoWay := chooseRandom(s.random, s.cluster.machines...), chooseRandom(s.random, false, true)
		return s.blockRoutes(func(from, to *machine) bool { return from == m && to == other || isTwoWay && from == other && to == m })
	}}
	partitionFault = fault{"partition", nil, func(s *simulation, m *machine) func() {
		isWithTarget := map[*machine]bool{}
		for _, other := range s.cluster.machines {
			isWithTarget[other] = other == m || s.random.IntN(3) == 0
		}
		return s.blockRoutes(func(from, to *machine) bool { return isWithTarget[from] != isWithTarget[to] })
	}}
	resetFault = fault{"connection reset", nil, func(s *simulation, m *machine) func() {
		s.world.Network.ResetConnections(func(dialer, listener *simenv.Process) bool {
			return (dialer == m.process || listener == m.process) && s.random.IntN(2) == 0
		})
		return nil
	}}
	delayFault = fault{"network delay", nil, func(s *simulation, m *machine) func() {
		setLatency := func(latency simenv.Latency) {
			for _, other := range s.cluster.machines {
				s.world.Network.SetLatency(m.name, other.name, latency)
				s.world.Network.SetLatency(other.name, m.name, latency)
			}
		}
		setLatency(simenv.Latency{Max: s.drawDuration(10*time.Millisecond, 2*time.Second)})
		return func() { setLatency(s.cluster.shape.networkLatency) }
	}}
)

func (s *simulation) blockRoutes(selects func(from, to *machine) bool) (undo func()) {
	setBlocked := func(isBlocked bool) {
		for _, from := range s.cluster.machines {
			for _, to := range s.cluster.machines {
				if from != to && selects(from, to) {
					s.logger.Debug("route", "from", from.name, "to", to.name, "is_blocked", isBlocked)
					s.world.Network.SetBlocked(from.name, to.name, isBlocked)
				}
			}
		}
	}
	setBlocked(true)
	return func() { setBlocked(false) }
}

// Faults of stores.
var (
	slowDiskFault = fault{"slow disk", isStore, func(s *simulation, m *machine) func() {
		m.process.DiskLatency = simenv.Latency{Max: s.drawDuration(20*time.Millisecond, 5*time.Second)}
		return func() { m.process.DiskLatency = s.cluster.shape.diskLatency }
	}}
	fullDiskFault = fault{"full disk", isStore, func(_ *simulation, m *machine) func() {
		m.disk.setFull(true)
		return func() { m.disk.setFull(false) }
	}}
	staleDiskFault = fault{
		"stale disk",
		mayLoseData,
		func(s *simulation, m *machine) func() {
			s.stopStaleStore(m)
			kind := chooseRandom(s.random, "old", "old", "empty", "log bit flip", "table bit flip")
			s.logger.Info("damaging a disk", "node", m.name, "kind", kind)
			switch kind {
			case "old":
				m.disk.restoreBackup()
			case "empty":
				m.disk.eraseFiles()
			case "log bit flip":
				m.disk.flipLogBit(s.random)
			default:
				m.disk.damageTables()
			}
			return m.startProcess
		},
	}
	staleQuorumFault = fault{"stale quorum", mayLoseData, func(s *simulation, m *machine) func() {
		backup := m.disk.cloneSyncedState()
		return s.formStaleQuorum(m, s.shuffleOtherStores(m), s.drawDuration(50*time.Millisecond, 2*time.Second), func() { m.disk.files = backup })
	}}
	storeSetFault = fault{"add a store and decommission another", isStore, func(s *simulation, m *machine) func() {
		const maxStoreCount = 5
		c := s.cluster
		if len(c.listMachines(protocol.RoleStore)) < maxStoreCount {
			c.addMachines(protocol.RoleStore, 1)
			added := c.machines[len(c.machines)-1]
			added.disk.takeBackup()
			added.startProcess()
		}
		request := admin.NodeRequest{Node: protocol.NodeID(m.name)}
		admin.Start(c.operator, admin.Decommission, request, time.Second, func(_ admin.DecommissionProgress, err error) {
			s.logger.Info("decommission", "node", m.name, "error", err)
		})
		return nil
	}}
)

// formStaleQuorum lets m commit without peers[0] for lag, then stops it, calls rollBack, and starts it without peers[1].
func (s *simulation) formStaleQuorum(m *machine, peers []*machine, lag time.Duration, rollBack func()) (undo func()) {
	s.faults.staleStore = m
	heal, hasEnded := isolationFault.inject(s, peers[0]), false
	s.world.AfterFunc(lag, func() {
		if !hasEnded {
			s.stopStaleStore(m)
			rollBack()
			heal()
			heal = isolationFault.inject(s, peers[1])
			m.startProcess()
		}
	})
	return func() {
		hasEnded = true
		heal()
	}
}

func (s *simulation) shuffleOtherStores(m *machine) []*machine {
	peers := slices.DeleteFunc(s.cluster.listMachines(protocol.RoleStore), func(peer *machine) bool { return peer == m })
	s.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}
