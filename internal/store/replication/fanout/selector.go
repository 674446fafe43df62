// Package fanout decides which of two followers a leader sends its entries late and in batches.
//
// A commit needs two of three replicas, so the third can save its wake-ups, packets and syncs. That is free only
// while the other two are about as fast as any two. A [Selector] therefore alternates between two states:
//
//   - Measuring. Both followers get every entry at once, and the selector times the three acknowledgments.
//   - Settled. One follower is deferred, unless the leader's own disk is the slowest.
//
// The invariant is that while a follower is deferred, a timer covers the unacknowledged entries. Suppose that commits
// take 2 ms, and the first follower stops. After 5 ms the selector has the deferred entries sent, and measures again.
// That measurement lasts until the first follower answers, so no later commit waits for it.
//
// The selector decides only when messages are sent, never what commits. See journal/cheaper-commits.md.
package fanout

import (
	"math"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Member is one of the three replicas.
type Member uint8

// The members. Of two equally fast followers, SecondFollower is deferred.
const (
	Leader Member = iota
	FirstFollower
	SecondFollower
	// NoMember is the result of [Selector.GetDeferred] while no follower is deferred.
	NoMember
)

const (
	// settledDuration bounds how long a member can be slow by less than the timeout without being noticed.
	settledDuration = time.Second
	// maxSampleCount is the length of a measurement that does not end by deferring SecondFollower.
	maxSampleCount = 8
	// maxSampleAge ends the wait for an acknowledgment that may never come, as after a change of leader.
	maxSampleAge = 500 * time.Millisecond
	// A quorum is fast enough within a quarter of the best one's latency, plus latencyTolerance.
	latencyTolerance = 500 * time.Microsecond
	// The timeout of an entry is twice the mean latency, plus timeoutMargin.
	timeoutMargin = time.Millisecond
	// latencySmoothing is the inverse weight of a new sample in the mean latency.
	latencySmoothing = 8
)

// sample follows one entry until the members that it was sent to have acknowledged it.
type sample struct {
	shard protocol.ShardID
	// index is zero if there is no entry.
	index     uint64
	sendTimes [NoMember]env.Instant
	// ackTimes are zero for the members that have not acknowledged the entry.
	ackTimes [NoMember]env.Instant
}

// Selector serves all shards that one store leads with the same two followers. It must be used only on its loop.
type Selector struct {
	loop         env.Loop
	sendDeferred func()
	timer        env.Timer

	// A store's links and log keep their order, so the entries between these two need no samples.
	oldest, newest sample

	deferred Member
	// measureTime is when the selector measures again, or zero while it does.
	measureTime env.Instant
	// latencySums and sampleCount are those of the current measurement.
	latencySums [NoMember]time.Duration
	sampleCount int
	// quorumLatency is the mean time until the members other than deferred have acknowledged an entry.
	quorumLatency time.Duration
}

// NewSelector returns a selector that is measuring. It calls sendDeferred when a follower ceases to be deferred.
func NewSelector(loop env.Loop, sendDeferred func()) *Selector {
	s := &Selector{loop: loop, sendDeferred: sendDeferred, deferred: NoMember}
	s.timer = loop.AfterFunc(settledDuration, s.onTimeout)
	s.timer.Stop()
	return s
}

// GetDeferred returns the follower whose entries may wait, or NoMember.
func (s *Selector) GetDeferred() Member { return s.deferred }

// RecordAppend must precede the transmission of the entry at index of shard.
// Repeating the call for the other follower changes nothing.
func (s *Selector) RecordAppend(shard protocol.ShardID, index uint64) {
	if s.oldest.isEntry(shard, index) || s.newest.isEntry(shard, index) {
		return
	}
	now := s.loop.Now()
	if s.oldest.index != 0 && now.Sub(s.oldest.sendTimes[Leader]) > maxSampleAge && s.deferred == NoMember {
		s.oldest, s.newest = sample{}, sample{}
	}
	if s.measureTime != 0 && now >= s.measureTime {
		s.oldest, s.newest = sample{}, sample{}
		s.startMeasurement()
	}
	s.newest = sample{shard: shard, index: index, sendTimes: [NoMember]env.Instant{now, now, now}}
	if s.oldest.index == 0 {
		s.advanceSamples(now)
	}
}

// RecordAck records that member has synced the log of shard up to index.
func (s *Selector) RecordAck(member Member, shard protocol.ShardID, index uint64) {
	now := s.loop.Now()
	s.oldest.recordAck(member, shard, index, now)
	s.newest.recordAck(member, shard, index, now)
	for s.oldest.isComplete(s.deferred) {
		s.addSample(now)
		s.advanceSamples(now)
	}
}

func (s *sample) isEntry(shard protocol.ShardID, index uint64) bool {
	return s.shard == shard && s.index == index
}

func (s *sample) recordAck(member Member, shard protocol.ShardID, index uint64, now env.Instant) {
	if s.index != 0 && s.shard == shard && s.index <= index && s.ackTimes[member] == 0 {
		s.ackTimes[member] = now
	}
}

func (s *sample) isComplete(deferred Member) bool {
	for member := range NoMember {
		if member != deferred && s.ackTimes[member] == 0 {
			return false
		}
	}
	return true
}

func (s *sample) getLatencies() (latencies [NoMember]time.Duration) {
	for member := range NoMember {
		latencies[member] = s.ackTimes[member].Sub(s.sendTimes[member])
	}
	return latencies
}

// advanceSamples replaces the oldest sample by the newest, and moves the timer to it.
func (s *Selector) advanceSamples(now env.Instant) {
	s.oldest, s.newest = s.newest, sample{}
	if s.oldest.index == 0 || s.deferred == NoMember {
		s.timer.Stop()
	} else {
		s.timer.Reset(2*s.quorumLatency + timeoutMargin - now.Sub(s.oldest.sendTimes[Leader]))
	}
}

// addSample evaluates the oldest sample, which is complete.
func (s *Selector) addSample(now env.Instant) {
	latencies := s.oldest.getLatencies()
	if s.measureTime != 0 {
		s.quorumLatency += (getQuorumLatency(latencies, s.deferred) - s.quorumLatency) / latencySmoothing
		return
	}
	s.sampleCount++
	var means [NoMember]time.Duration
	for member := range NoMember {
		s.latencySums[member] += latencies[member]
		means[member] = s.latencySums[member] / time.Duration(s.sampleCount)
	}
	if deferred := chooseDeferred(means); deferred == SecondFollower || s.sampleCount == maxSampleCount {
		s.deferred, s.quorumLatency, s.measureTime = deferred, getQuorumLatency(means, deferred), now.Add(settledDuration)
	}
}

// onTimeout keeps the overdue entry as the first sample, so a long delay rules out the slow member, and a short one does not.
func (s *Selector) onTimeout() {
	now := s.loop.Now()
	for _, overdue := range [...]*sample{&s.oldest, &s.newest} {
		if overdue.ackTimes[s.deferred] == 0 {
			overdue.sendTimes[s.deferred] = now
		}
	}
	s.startMeasurement()
}

func (s *Selector) startMeasurement() {
	s.deferred, s.measureTime = NoMember, 0
	s.latencySums, s.sampleCount = [NoMember]time.Duration{}, 0
	s.timer.Stop()
	s.sendDeferred()
}

// chooseDeferred returns a follower without which the quorum is fast enough, or NoMember.
func chooseDeferred(latencies [NoMember]time.Duration) Member {
	best := getQuorumLatency(latencies, NoMember)
	for _, follower := range [...]Member{SecondFollower, FirstFollower} {
		if getQuorumLatency(latencies, follower) <= best+best/4+latencyTolerance {
			return follower
		}
	}
	return NoMember
}

// getQuorumLatency returns the time until two members other than deferred have acknowledged.
func getQuorumLatency(latencies [NoMember]time.Duration, deferred Member) time.Duration {
	if deferred != NoMember {
		latencies[deferred] = math.MaxInt64
	}
	slices.Sort(latencies[:])
	return latencies[1]
}
