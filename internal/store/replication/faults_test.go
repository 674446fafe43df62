package replication

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 40, "number of seeds of TestRandomFaults")
)

// TestRandomFaults checks, through testMachine, that replicas agree, that no applied
// value is lost, that reads are linearizable, and that the cluster repairs itself.
func TestRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		require.NotPanics(t, func() { runRandomFaults(t, seed) })
	})
}

// An upgraded cluster has format 5 for at least 10 minutes.
func TestRandomFaultsAtFormat5(t *testing.T) {
	runQuarterOfSeeds(t, func(c *testCluster) {
		c.view.Format = protocol.FormatEpochPrefixes
		c.runFaultRounds((*faultRound).injectFault)
	})
}

func TestRandomFaultsOfWitnesses(t *testing.T) {
	runQuarterOfSeeds(t, func(c *testCluster) {
		c.addWitness(c.world.Rand().Uint64())
		oldImage := testWitness{Witness: witness.New(nil)}
		c.runFaultRounds(func(r *faultRound) {
			r.injectWitnessFault(&oldImage)
			r.injectFault()
		})
	})
}

// injectWitnessFault may restart, stall or disconnect any witness. Only the first loses its record, or returns to oldImage.
func (r *faultRound) injectWitnessFault(oldImage *testWitness) {
	random, first := r.world.Rand(), r.witnesses[0]
	w, choice := r.witnesses[random.IntN(len(r.witnesses))], random.IntN(8)
	r.t.Logf("%v: witness fault %d on %s", r.world.Elapsed(), choice, w.address)
	switch choice {
	case 0:
		w.Witness = w.newProcess(random)
	case 1:
		r.restartWitnesses()
		r.cycleAllPower()
	case 2:
		w.isDiskStalled = true
	case 3:
		w.isUnresponsive = true
	case 4:
		first.Witness = witness.New(random)
	case 5:
		oldImage.Witness = first.newProcess(nil)
	case 6:
		first.Witness = oldImage.newProcess(random)
	default:
		r.healWitnesses()
	}
}

func (c *testCluster) healWitnesses() {
	for _, w := range c.witnesses {
		w.isDiskStalled, w.isUnresponsive = false, false
	}
}

func runQuarterOfSeeds(t *testing.T, test func(*testCluster)) {
	for offset := range (*seedCount + 3) / 4 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NotPanics(t, func() { test(newRandomFaultCluster(t, seed)) })
		})
	}
}

func TestSeedDeterminesExecution(t *testing.T) {
	for seed := range uint64(3) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
		require.Equal(t, first.history, second.history)
		require.Equal(t, first.world.StepCount(), second.world.StepCount())
	}
}

type diskFault int

const (
	diskIntact diskFault = iota
	diskOld
	diskEmpty
	diskLogCorrupt
	diskLogDeleted
	diskLogOld
	diskStateCorrupt
	diskStateDeleted
	diskStateOld
	diskFaultCount
)

// faultRound is a period of faults between two settled states. One store's disk may
// lose data in it, which is what a shard with three replicas tolerates.
type faultRound struct {
	*testCluster
	diskFault   diskFault
	faultTarget *testStore
	backup      testDisk
}

func newRandomFaultCluster(t *testing.T, seed uint64) *testCluster {
	c := newCluster(t, seed, 3+int(seed%4), 3, 3)
	c.checkpointBytes = 4 << 10 << (seed / 4 % 5)
	return c
}

func runRandomFaults(t *testing.T, seed uint64) *testCluster {
	c := newRandomFaultCluster(t, seed)
	c.runFaultRounds((*faultRound).injectFault)
	return c
}

func (c *testCluster) runFaultRounds(injectFault func(*faultRound)) {
	c.bootstrap()
	random := c.world.Rand()
	backups := map[*testStore]testDisk{}
	for range 4 {
		for _, s := range c.stores {
			if _, ok := backups[s]; !ok || random.IntN(2) == 0 {
				backups[s] = s.disk.clone()
			}
		}
		faultTarget := c.chooseStore()
		round := &faultRound{c, diskFault(random.IntN(int(diskFaultCount))), faultTarget, backups[faultTarget]}
		for range 5 + random.IntN(20) {
			injectFault(round)
			c.runLoad(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(12))))
		}
		c.healAll()
		c.healWitnesses()
		round.recoverBlockedShards()
		round.confirmIntactDisks()
		c.waitUntilSettled()
	}
	c.requireUnattendedColdStart()
}

// requireUnattendedColdStart checks that past faults have left no need for an operator. The cluster must have settled.
func (c *testCluster) requireUnattendedColdStart() {
	c.runLoad(500 * time.Millisecond) // The leaders report to the witnesses.
	c.restartWitnesses()
	c.cycleAllPower()
	c.waitUntilSettled()
}

func (c *testCluster) chooseStore() *testStore { return c.stores[c.world.Rand().IntN(len(c.stores))] }

func (c *testCluster) chooseShard() protocol.ShardID {
	return protocol.ShardID(c.world.Rand().IntN(len(c.view.Shards)))
}

// runLoad writes to and reads from every store that believes that it leads.
func (c *testCluster) runLoad(duration time.Duration) {
	random := c.world.Rand()
	for deadline := c.world.Elapsed() + duration; c.world.Elapsed() < deadline; {
		shard := c.chooseShard()
		for _, s := range c.stores {
			if !s.isRunning() || !s.node.IsLeader(shard) {
				continue
			}
			for range random.IntN(3) {
				s.propose(shard)
			}
			if random.IntN(3) == 0 {
				s.read(shard)
			}
		}
		c.world.RunFor(min(deadline-c.world.Elapsed(), time.Duration(random.Int64N(int64(20*time.Millisecond)))))
	}
}

func (c *testCluster) healAll() {
	c.world.Network.Heal()
	for _, s := range c.stores {
		s.heal()
	}
}

func (s *testStore) heal() {
	s.isDiskFull = false
	if s.process.IsDead() {
		s.start()
	}
	s.process.DiskLatency = simenv.Latency{Min: 200 * time.Microsecond, Max: time.Millisecond}
	s.process.Resume()
	s.deliverView()
}

func (r *faultRound) injectFault() {
	random, s := r.world.Rand(), r.chooseStore()
	choice := random.IntN(22)
	r.t.Logf("%v: fault %d on %s (disk fault %d on %s)", r.world.Elapsed(), choice, s.id, r.diskFault, r.faultTarget.id)
	switch choice {
	case 0:
		s.kill()
	case 1:
		s.powerOff()
	case 2:
		s.restartWithDisk(s.disk)
	case 3:
		r.cycleAllPower()
	case 4:
		s.process.Pause()
	case 5:
		r.isolate(s)
	case 6:
		r.blockRoute(s, r.chooseStore())
	case 7:
		r.world.Network.ResetConnections(func(_, _ *simenv.Process) bool { return random.IntN(3) == 0 })
	case 8:
		r.world.Network.SetLatency(string(s.id), string(r.chooseStore().id), simenv.Latency{Max: 300 * time.Millisecond})
	case 9:
		s.process.DiskLatency = simenv.Latency{Max: time.Millisecond << random.IntN(13)}
	case 10:
		s.isDiskFull = true
	case 11, 12:
		r.moveShard()
	case 13, 14:
		r.damageDisk()
	case 15:
		r.backup = r.faultTarget.disk.clone()
	case 16:
		r.world.Network.Heal()
	case 17, 18:
		r.healAll()
	default:
		s.heal()
	}
}

func (c *testCluster) cycleAllPower() {
	for _, s := range c.stores {
		s.powerOff()
	}
	for _, s := range c.stores {
		s.start()
	}
}

// moveShard places a shard on three to five random stores, and tells most stores.
func (c *testCluster) moveShard() {
	random, stores := c.world.Rand(), slices.Clone(c.stores)
	random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	c.changePlacement(c.chooseShard(), stores[:min(len(stores), 3+random.IntN(3))]...)
	for _, s := range c.stores {
		if random.IntN(5) > 0 {
			s.deliverView()
		}
	}
}

func (r *faultRound) damageDisk() {
	s := r.faultTarget
	switch r.diskFault {
	case diskOld:
		s.restartWithDisk(r.backup)
	case diskEmpty:
		s.restartWithDisk(newTestDisk())
	case diskLogCorrupt:
		s.powerOff()
		s.flipLogBit()
		s.start()
	case diskLogDeleted:
		s.restartWithDisk(testDisk{newTestDisk().log, s.disk.shards})
	case diskLogOld:
		s.restartWithDisk(testDisk{r.backup.log, s.disk.shards})
	case diskStateCorrupt:
		if s.isRunning() {
			s.node.ReportCorruption(r.chooseShard(), errors.New("checksum mismatch"))
		}
	case diskStateDeleted:
		s.restartWithDisk(testDisk{s.disk.log, newTestDisk().shards})
	case diskStateOld:
		s.restartWithDisk(testDisk{s.disk.log, r.backup.shards})
	}
}

// recoverBlockedShards acts as the operator in the one case that needs one: faultTarget
// has no trace of its replica, and another replica has restarted. Only one disk has lost
// data, so forcing the best replica must lose nothing.
func (r *faultRound) recoverBlockedShards() {
	if r.diskFault != diskEmpty && r.diskFault != diskOld && r.diskFault != diskStateDeleted && r.diskFault != diskStateOld {
		return
	}
	r.world.RunFor(10 * time.Second)
	for shard := range protocol.ShardID(len(r.view.Shards)) {
		var best *testStore
		var isBlocked bool
		for _, s := range r.stores {
			if g := s.node.groups[shard]; g != nil && s != r.faultTarget {
				isBlocked = isBlocked || strings.Contains(g.getWaitReason(), fmt.Sprintf("no data on [%s]; start", r.faultTarget.id))
				if best == nil || best.node.groups[shard].log.getEnd().IsBehind(g.log.getEnd()) {
					best = s
				}
			}
		}
		if isBlocked && r.findLeader(shard) == nil {
			r.t.Logf("%v: forcing shard %d on %s\n%s", r.world.Elapsed(), shard, best.id, r.formatStatus())
			require.True(r.t, r.isBlockJustified(shard), "shard %d is blocked needlessly", shard)
			require.NoError(r.t, best.node.ForceRecover(shard))
		}
	}
}

// confirmIntactDisks acts as the operator if a quorum has rebooted while a voter was missing. It vouches for every disk but that of faultTarget.
func (r *faultRound) confirmIntactDisks() {
	hasWaitReason := func(text string) bool { return strings.Contains(r.formatStatus(), text) }
	for range 100 {
		if !hasWaitReason("cannot verify") {
			return
		}
		if hasWaitReason("had been missing") {
			r.t.Logf("%v: confirming the disks", r.world.Elapsed())
			require.GreaterOrEqual(r.t, r.view.Format, protocol.Format6, "an earlier format needs no operator")
			for _, s := range cloneWithout(r.stores, r.faultTarget) {
				s.node.ConfirmDisk()
				if r.hasLostRecord() { // This operator knows of every forced recovery, and so do the stores.
					s.node.RuleOutRecovery()
				}
			}
		}
		r.world.RunFor(50 * time.Millisecond)
	}
}

// hasLostRecord reports whether the first witness lacks the record of a shard.
func (c *testCluster) hasLostRecord() bool {
	records := c.witnesses[0].GetDurableState().Shards
	return len(records) < len(c.view.Shards) || slices.ContainsFunc(records, func(r protocol.ShardRecord) bool { return r.IsZero() })
}

// isBlockJustified does not rely on the wait reason. faultTarget must really lack a voter,
// and a replica that has restarted must be unable to intersect every quorum without that one.
func (r *faultRound) isBlockJustified(shard protocol.ShardID) bool {
	remnant := r.faultTarget.node.groups[shard]
	return slices.ContainsFunc(r.stores, func(s *testStore) bool {
		g := s.node.groups[shard]
		if s == r.faultTarget || g == nil || g.phase != phaseRecovering && g.isLogVerified() {
			return false
		}
		return !g.recovery.newest.intersectsEveryQuorum(func(voter protocol.Replica) bool {
			isLost := voter.Node == r.faultTarget.id && (remnant == nil || remnant.id < voter.ID)
			return voter.Node != s.id && !isLost
		})
	})
}

// runSeeds runs test in parallel with each seed that the flags select.
func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}
