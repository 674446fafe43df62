package replication

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxCampaignBackoff is how many times the interval between campaigns may double.
const maxCampaignBackoff = 3

// electionTimer replaces Raft's own, which would draw from a global source of randomness.
type electionTimer struct {
	// term and leaderID are as of the last Ready. leaderID is zero if none is known.
	term     uint64
	leaderID protocol.ReplicaID

	leaderContactAt, leaderFoundAt, leaderLostAt, campaignAt tick
	// leaderContactTime is leaderContactAt by the clock.
	leaderContactTime env.Instant
	// termCount counts the terms that began since the last leader. It lengthens the
	// interval between campaigns, so that votes on slow disks have time to arrive.
	termCount int
	// firstCampaignAt is when the replica first campaigned for campaignTerm.
	campaignTerm    uint64
	firstCampaignAt tick
}

// observeLeader records a change of the term or of its leader.
func (e *electionTimer) observeLeader(now tick, term uint64, leaderID protocol.ReplicaID, random *rand.Rand) {
	switch {
	case leaderID != raft.None:
		e.leaderContactAt, e.termCount = now, 0
	case term != e.term:
		e.delayCampaign(now, random)
		e.termCount++
	}
	if leaderID == raft.None && e.hasLeader() {
		e.leaderLostAt = now
	}
	if leaderID != raft.None && leaderID != e.leaderID {
		e.leaderFoundAt = now
	}
	e.term, e.leaderID = term, leaderID
}

func (e *electionTimer) delayCampaign(now tick, random *rand.Rand) {
	interval := resendInterval << min(e.termCount, maxCampaignBackoff)
	e.campaignAt = now + interval + tick(random.Int64N(int64(interval)))
}

func (e *electionTimer) recordCampaign(now tick, term uint64) {
	if term != e.campaignTerm {
		e.campaignTerm, e.firstCampaignAt = term, now
	}
}

func (e *electionTimer) hasLeader() bool { return e.leaderID != raft.None }

// isExpired reports whether the replica should campaign.
func (e *electionTimer) isExpired(now tick) bool {
	if e.hasLeader() {
		return now-e.leaderContactAt >= peerTimeout
	}
	return now >= e.campaignAt
}

// isDelayedByLateTicks reports whether the leader has long been silent by the clock, while fewer ticks have passed than
// that time contains. minSilentTickCount shows that the loop has read its links meanwhile, which a paused one has not.
func (e *electionTimer) isDelayedByLateTicks(now tick, clock env.Instant) bool {
	const minSilentTickCount, minSilence = 2, peerTimeout - resendInterval
	tickCount, silence := now-e.leaderContactAt, clock.Sub(e.leaderContactTime)
	return e.hasLeader() && tickCount >= minSilentTickCount && silence > max(minSilence, tickCount+1).toDuration()
}

// isFirstAttempt reports whether no campaign of the replica for term can have failed yet,
// because it has only just lost the leader or begun the first one.
func (e *electionTimer) isFirstAttempt(now tick, term uint64) bool {
	hasJustLostLeader := e.termCount == 0 && now-e.leaderLostAt < resendInterval
	hasJustCampaigned := term == e.campaignTerm && now-e.firstCampaignAt < resendInterval
	return !e.hasLeader() && (hasJustLostLeader || hasJustCampaigned)
}
