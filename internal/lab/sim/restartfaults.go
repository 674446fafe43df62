package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// Faults against the evidence with which a store proves that its disk is current.
var (
	// copiedDiskFault copies the disk of a stopped store, lets the store run on, here or on
	// another machine, and then starts the copy on a machine that has kept its memory.
	copiedDiskFault = fault{"copied disk", mayLoseData, func(s *simulation, m *machine) func() {
		const stepDuration = 500 * time.Millisecond // longer than a recovery, or the detection of a silent peer
		s.faults.staleStore = m
		peers, undo, hasEnded := s.shuffleOtherStores(m), func() {}, false
		scheduleStep := func(step func()) {
			s.world.AfterFunc(stepDuration, func() {
				if !hasEnded {
					step()
				}
			})
		}
		reconnect := sync.OnceFunc(isolationFault.inject(s, peers[1])) // so that it does not see the stop
		restartAndRollBack := func() {
			backup, memory := m.disk.cloneSyncedState(), m.memory
			m.memory = chooseRandom(s.random, memory, &continuity.Buffer{})
			reconnect()
			m.startProcess()
			scheduleStep(func() {
				undo = s.formStaleQuorum(m, peers, 3*stepDuration, func() {
					m.disk.files, m.memory = backup, memory
					s.world.Network.ResetConnections(func(dialer, listener *simenv.Process) bool {
						return s.isStoreProcess(dialer) && s.isStoreProcess(listener) // drops the appends that were blocked
					})
				})
			})
		}
		scheduleStep(func() { s.stopInRandomWay(m, restartAndRollBack) })
		return func() {
			hasEnded = true
			reconnect()
			undo()
		}
	}}
	// lostStoreFault restarts other stores while the target is down. If only one restarts, every shard
	// must get a leader without the target. No other fault may overlap it.
	lostStoreFault = fault{"restarts beside a lost store", mayLoseData, func(s *simulation, m *machine) func() {
		const maxOutage = 3 * time.Second
		s.faults.staleStore = m
		m.powerOff()
		peers := s.shuffleOtherStores(m)
		restarted := peers[:1+s.random.IntN(len(peers))]
		for _, peer := range restarted {
			s.stopInRandomWay(peer, peer.startProcess)
		}
		deadline := s.world.Now().Add(maxOutage)
		return func() {
			if len(restarted) == 1 {
				s.requireShardLeaders(deadline)
			}
			m.startProcess()
		}
	}}
)

// getMinDuration lets the faults that have several steps reach the last one.
func (f fault) getMinDuration() time.Duration {
	if f.name == copiedDiskFault.name || f.name == lostStoreFault.name {
		return 5 * time.Second
	}
	return minFaultDuration
}

func (s *simulation) isStoreProcess(process *simenv.Process) bool {
	m := s.cluster.findMachine(process.Machine())
	return m != nil && isStore(s, m)
}

func (s *simulation) stopInRandomWay(m *machine, done func()) {
	if chooseRandom(s.random, false, true) {
		m.stopGracefully(done)
	} else {
		m.killProcess()
		done()
	}
}

// requireShardLeaders checks the last status, if it was requested after deadline.
func (s *simulation) requireShardLeaders(deadline env.Instant) {
	c := s.cluster
	isUnavailable := func(shard admin.ShardStatus) bool { return shard.State == admin.ShardUnavailable }
	if c.statusTime > deadline && (c.statusError != nil || slices.ContainsFunc(c.status.Shards, isUnavailable)) {
		s.recordViolation("a shard with two intact disks has no leader; %s", c.describeProblems())
	}
}
