package overload

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/pacing"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// UpdateInterval is the time between two calls of [Policy.Update].
	UpdateInterval = 100 * time.Millisecond
	// levelHoldTime is how long the delay must stay below a level's threshold before the policy falls by one level.
	levelHoldTime = 2 * time.Second
	// A signal counts once it has lasted for signalCount updates, because a single pause stays in it for up to 400 ms.
	signalCount = 6
	// The spectator interval falls by at most intervalStep per update. Its fall adds as large a share to the output: a tenth.
	intervalStep = UpdateInterval / 10
	// Below minFallingInterval, ordinary pacing takes over, because it may need longer rounds.
	minFallingInterval = 100 * time.Millisecond

	// minProbedDelay is above the 40 ms for which Linux delays an acknowledgment.
	minProbedDelay = 50 * time.Millisecond
	// roundPerExcess makes a round reach its maximum at a queue of 350 ms.
	roundPerExcess = 4

	// A machine is congested while its output queues for longer than congestionDelay, and for congestionHoldTime
	// after that. The hold covers the retransmissions of what a full queue has dropped.
	congestionDelay    = maxTargetDelay + minProbedDelay
	congestionHoldTime = protocol.HandoffDeadline

	// Each socket has its own limit on its lag, between minLagLimit and maxLagLimit. Closing therefore
	// ends as soon as the other sockets fit. The rest of the stall timeout is for one round and the network.
	minLagLimit = 6 * time.Second
	maxLagLimit = protocol.StallTimeout - 2*time.Second
)

// Policy has the [Level] of one loop. One value drives it: the delay of the loop's output, which is its wait in
// queues plus the lag that the byte limit has caused. The invariant is that the level is never below that
// of the current delay, and falls by at most one step per levelHoldTime. The zero value is ready to use.
//
// Suppose that a machine loses two thirds of its bandwidth. After about 0.3 s its writes have queued for 150 ms, and the policy limits
// the bytes of the spectators. The queue returns to 100 ms, so edits and confirmations pass, while the spectators fall behind by
// 0.7 s per second. Their lag raises the level further. If the bandwidth returns within 7 s, they catch up, and no socket has closed.
type Policy struct {
	level Level
	// holdStart is the last time at which the delay justified level, or at which level fell.
	holdStart         env.Instant
	delay, queueDelay time.Duration
	spectatorInterval time.Duration
	refusesJoins      bool
	congestionEndTime env.Instant
	// delayEndTime is when the last measured delay stops justifying the steps that clients notice.
	delayEndTime env.Instant

	signals Signals
	// recentDelays has the higher delay of each of the latest signals, newest first.
	recentDelays [signalCount]time.Duration
	// maxLag has the highest values that RecordLag has taken since the last update.
	maxLag Lag
	// clientProbe and linkProbe sample the writes to clients and to hosts. clientDelay is the former's last result.
	clientDelay            time.Duration
	clientProbe, linkProbe queueProbe
	limiter                byteLimiter
	transfers              transferBudget
}

// Signals are the inputs of a [Policy], apart from its writes.
type Signals struct {
	// LinkDelay is the median queueing delay of the loop's links to hosts.
	LinkDelay time.Duration
	// LoopDelay is what the lateness of the gateway's timers adds to a round trip. Links do not
	// show it if the process is often descheduled, because their round trips end while it runs.
	LoopDelay time.Duration
	// IsOutlier says that the controller has degraded the gateway, which it does only while most other gateways are healthy.
	IsOutlier bool
}

// Update must be called once per [UpdateInterval].
func (p *Policy) Update(now env.Instant, signals Signals) {
	p.signals = signals
	copy(p.recentDelays[1:], p.recentDelays[:])
	p.recentDelays[0] = max(signals.LinkDelay, signals.LoopDelay)
	outputDelay := p.measureOutputDelay(now)
	p.queueDelay = max(slices.Min(p.recentDelays[:]), outputDelay)
	p.delay = p.queueDelay + p.maxLag.Added
	p.updateLevel(now)
	if outputDelay > congestionDelay {
		p.congestionEndTime = now.Add(congestionHoldTime)
	}

	p.refusesJoins = signals.IsOutlier && (p.refusesJoins || p.level >= LevelRefuseJoins)
	p.updateSpectatorInterval()
	p.limiter.updateRate(outputDelay, p.maxLag.Wait)
	if p.level < LevelLimitOutput {
		p.limiter.removeLimit()
	}
	p.refillTransfers(now)
	p.maxLag = Lag{}
}

// measureOutputDelay returns the queue of the gateway's own machine. Late links
// alone can be the hosts' fault, and late clients alone their own, so it needs both.
func (p *Policy) measureOutputDelay(now env.Instant) time.Duration {
	p.clientDelay = p.clientProbe.measureDelay(now)
	if p.linkProbe.measureDelay(now) > minProbedDelay || flow.IsQueueing(p.recentDelays[0]) {
		return p.clientDelay
	}
	return 0
}

// CountNeededLinkWrites returns how many links the loop must write to after an update, for [Policy.RecordLinkWrite].
// A link's own round trips can take a second to show a new queue, because its probes wait for other messages.
func (p *Policy) CountNeededLinkWrites() int {
	if p.clientDelay <= minProbedDelay || flow.IsQueueing(p.recentDelays[0]) {
		return 0
	}
	return max(minLateCount-len(p.linkProbe.samples), 0)
}

// CountNeededClientWrites returns how many more clients must be written to before their delay can be measured.
func (p *Policy) CountNeededClientWrites() int {
	return max(minLateCount-len(p.clientProbe.samples), 0)
}

// RecordLinkWrite must directly follow a write to conn, which leads to a host.
func (p *Policy) RecordLinkWrite(now env.Instant, conn env.Conn) { p.linkProbe.recordWrite(now, conn) }

func (p *Policy) updateSpectatorInterval() {
	lowered := p.spectatorInterval - intervalStep
	if lowered < minFallingInterval {
		lowered = 0
	}
	p.spectatorInterval = max(levels[p.level].spectatorInterval, lowered)
}

func (p *Policy) updateLevel(now env.Instant) {
	switch level := findLevel(p.delay); {
	case level >= p.level:
		p.level, p.holdStart = level, now
	case now.Sub(p.holdStart) >= levelHoldTime:
		p.level, p.holdStart = p.level-1, now
	}
}

// RecordClientWrite must directly follow a write to conn, which leads to a client.
func (p *Policy) RecordClientWrite(now env.Instant, conn env.Conn) {
	p.clientProbe.recordWrite(now, conn)
}

// RecordLargeRoomOutput takes the size of a write to a socket of a large room.
func (p *Policy) RecordLargeRoomOutput(byteCount int) { p.limiter.recordBytes(byteCount) }

// RecordLag follows a write from which the byte limit has withheld a broadcast. It reports whether the socket must close.
func (p *Policy) RecordLag(id protocol.SocketID, lag Lag) (mustClose bool) {
	p.maxLag = Lag{Added: max(p.maxLag.Added, lag.Added), Wait: max(p.maxLag.Wait, lag.Wait)}
	// Fibonacci hashing spreads the IDs evenly, although they are consecutive.
	const goldenRatio, fractionBits = 0x9e3779b97f4a7c15, 16
	fraction := time.Duration(uint64(id) * goldenRatio >> (64 - fractionBits))
	return lag.Wait > minLagLimit+(maxLagLimit-minLagLimit)*fraction>>fractionBits
}

// GetLevel returns the current level.
func (p *Policy) GetLevel() Level { return p.level }

// GetDelay returns the value that drives the level.
func (p *Policy) GetDelay() time.Duration { return p.delay }

// HasQueue reports whether the loop's latest delay would slow its spectators. Unlike the level, it has no hold, and omits their lag.
func (p *Policy) HasQueue() bool { return findLevel(p.queueDelay) >= LevelSlowSpectators }

// HasLongQueue is like [Policy.HasQueue] for the delay that limits the output.
func (p *Policy) HasLongQueue() bool { return findLevel(p.queueDelay) >= LevelLimitOutput }

// HasRecentDelay reports whether a measured delay supports the level, which a CPU shortage alone can raise too.
func (p *Policy) HasRecentDelay(now env.Instant) bool { return now < p.delayEndTime }

// IsMachineCongested reports whether the writes to both clients and hosts have recently waited in a long queue.
func (p *Policy) IsMachineCongested(now env.Instant) bool { return now < p.congestionEndTime }

// IsSavingPackets reports whether presence and pings must wait. Small rooms have no other packets to save.
func (p *Policy) IsSavingPackets() bool { return p.level >= LevelLimitOutput }

// GetPresenceInterval returns how long after a room's round the next one must wait, if only presence needs it.
// Presence is replaced and not queued, so below LevelLimitOutput it follows the links' latest delay without a hold.
func (p *Policy) GetPresenceInterval(loop env.Loop) time.Duration {
	if p.IsSavingPackets() {
		return flow.MaxPresenceInterval
	}
	return flow.GetPresenceInterval(loop, p.signals.LinkDelay)
}

// GetSpectatorInterval returns the time between two writes to a socket of a large room that does not send, or zero.
func (p *Policy) GetSpectatorInterval() time.Duration { return p.spectatorInterval }

// GetMaxRound returns how long pacing may make the round of a room's other sockets. The byte limit
// keeps a standing queue on purpose, so they slow down only as far as it fails to hold that at its target.
func (p *Policy) GetMaxRound() time.Duration {
	if !p.limiter.isLimiting() {
		return pacing.MaxRoundDuration
	}
	return roundPerExcess * (p.limiter.lastDelay - flow.TargetDelay)
}

// IsLimitingBytes reports whether [Policy.GetByteQuota] applies.
func (p *Policy) IsLimitingBytes() bool { return p.limiter.isLimiting() }

// GetByteRate returns the byte limit per second, or zero without one.
func (p *Policy) GetByteRate() int { return int(p.limiter.rate) }

// GetClientDelay returns by how much the clients' acknowledgments were late at the last update.
func (p *Policy) GetClientDelay() time.Duration { return p.clientDelay }

// GetByteQuota returns how much each of socketCount sockets may be written per spectator interval.
// The quotas are equal, so the rooms with the most output fall behind first.
func (p *Policy) GetByteQuota(socketCount int) int {
	byteCount := p.transfers.getFreeShare() * p.limiter.rate * p.spectatorInterval.Seconds()
	return max(minByteQuota, int(byteCount)/max(socketCount, 1))
}

// RefusesJoins holds from LevelRefuseJoins until the gateway is no longer an outlier, because it can look healthy only for lack of clients.
func (p *Policy) RefusesJoins() bool { return p.refusesJoins }
