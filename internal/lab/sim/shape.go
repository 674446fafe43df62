package sim

import (
	"math/rand/v2"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/period"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// shape is the size and tuning of a simulated cluster. Small limits make rare
// paths, such as snapshots and cache eviction, common. Zero selects a role's default.
type shape struct {
	// hasMailboxes gives the hosts proberoom.MailboxType, and hasCopyableRooms proberoom.CopyableType.
	hasMailboxes, hasCopyableRooms bool

	controllerCount, storeCount, hostCount, gatewayCount int
	shardCount, gatewayLoopCount, zoneCount              int
	// hostMachineCount and gatewayMachineCount, if positive, spread a role over that many physical machines, each with one network interface.
	hostMachineCount, gatewayMachineCount int
	// storeMachineCount does the same for the stores, whose first machines also run the controllers.
	storeMachineCount int

	networkLatency, diskLatency, computeLatency simenv.Latency
	loopPeriod                                  time.Duration
	cpuPressure                                 float64
	disablesRelaying                            bool
	tcpWindowSize                               int

	checkpointBytes, logSegmentBytes, storeCacheBytes int
	hostCacheBytes                                    int
	idleTimeout, gatewayTimeout, storeReplaceDelay    time.Duration
	// storeCPUPermille, unless it is zero, is the load that stores report. A low one concentrates their leaderships.
	storeCPUPermille uint32
	// hasClockEpochs gives the cluster the epochs of a new one. Otherwise it has those of one that was upgraded from release 0.6.0.
	hasClockEpochs bool
	// hasNoDiskFaults saves the copy of a file that each sync makes for them.
	hasNoDiskFaults bool
}

func (s shape) getPruneInterval() time.Duration { return 10 * s.idleTimeout }

func drawShape(random *rand.Rand, profile profile) shape {
	drawLatency := func(limits ...time.Duration) simenv.Latency {
		limit := chooseRandom(random, limits...)
		return simenv.Latency{Min: limit / 10, Max: limit}
	}
	s := shape{
		controllerCount:  chooseRandom(random, 2, 2, 3),
		storeCount:       chooseRandom(random, 3, 3, 3, 4, 5),
		hostCount:        chooseRandom(random, 2, 3, 3, 4),
		gatewayCount:     chooseRandom(random, 1, 2, 2, 3),
		shardCount:       chooseRandom(random, 1, 2, 4),
		gatewayLoopCount: chooseRandom(random, 1, 1, 2),

		networkLatency: drawLatency(200*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		diskLatency:    drawLatency(300*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		computeLatency: drawLatency(20*time.Microsecond, 20*time.Microsecond, 3*time.Millisecond),
		tcpWindowSize:  chooseRandom(random, 64<<10, 256<<10, 1<<20),

		checkpointBytes: chooseRandom(random, 64<<10, 256<<10, 4<<20),
		logSegmentBytes: chooseRandom(random, 8<<10, 32<<10),
		storeCacheBytes: chooseRandom(random, 1<<10, 1<<20),
		hostCacheBytes:  chooseRandom(random, 0, 0, 64<<10),
		idleTimeout:     chooseRandom(random, 0, 100*time.Millisecond, time.Second),
	}
	if s.computeLatency.Max > time.Millisecond {
		s.cpuPressure = 1
	}
	if s.tcpWindowSize > 64<<10 { // The two are unrelated, but another draw would change every seed's run.
		s.loopPeriod = period.Ordinary + time.Duration(s.cpuPressure)*(period.Max-period.Ordinary)
	}
	if s.logSegmentBytes == 8<<10 { // half of the seeds
		s.storeCPUPermille = 50
	}
	s.hasClockEpochs = s.storeCacheBytes == 1<<20 // half of the seeds
	if profile.hasLastingFault {
		scale := chooseRandom(random, 1, 1, 1, 2)
		s.storeCount, s.hostCount, s.gatewayCount, s.zoneCount = scale*s.storeCount, scale*s.hostCount, scale*s.gatewayCount, 3
	}
	if !profile.keepsSocketsOpen {
		s.disablesRelaying = s.tcpWindowSize == 64<<10 // a third of the seeds
		s.gatewayTimeout = chooseRandom(random, 0, 2*time.Second, 4*time.Second, 4*time.Second)
		s.storeReplaceDelay = chooseRandom(random, 0, 2*time.Second)
	}
	return s
}
