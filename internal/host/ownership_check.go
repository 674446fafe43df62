package host

import (
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

const (
	// ownershipCheckDelay is the time without a new confirmation of membership after which the check starts. It exceeds a controller's takeover.
	ownershipCheckDelay = 500 * time.Millisecond
	// ownershipCheckAge is the age of the last confirmation at which the check starts although confirmations keep arriving,
	// so that the data shards have answered by isolationTimeout.
	ownershipCheckAge = isolationTimeout - ownershipCheckDelay
	// ownershipRoundDuration keeps the confirmed time younger than a gateway's earliest deadline, which is 1 s.
	ownershipRoundDuration = 400 * time.Millisecond
	// maxShardReads bounds the outstanding reads per shard, so that a blocked shard delays no other, and a slow one is not flooded.
	maxShardReads = 256
)

// ownershipCheck lets a host serve while nothing confirms its membership, as when the system shard has no quorum and a
// controller is down. The host may have been removed, but a room has no other owner until its own shard says so.
//
// The check reads the header of every attached room once per round. Its invariant is that of [protocol.Confirmation]: the
// confirmed time advances to the start of a round only when each attached room has been read since then.
//
// Until isolationTimeout, the membership alone lets the host serve every room, so the check only adds confirmations. After it,
// a room that is not read within the round is detached, and an attach waits until its room has been read in the current round.
//
// Suppose that the membership was confirmed at 0 s, room A is in a healthy shard and room B in a blocked one. A round starts at
// 0.5 s. At 1.5 s, B is detached with the confirmed time of 0 s, from which its handoff deadline counts. The gateways then learn
// that A had its owner until 0.5 s, and the next round starts.
type ownershipCheck struct {
	host       *Host
	roundStart env.Instant
	// isRequired is set once isolationTimeout has passed. From then on, no room is attached without a read.
	isRequired bool
	// partialRoundStart is the start of the last round that was confirmed without the reads of some rooms that have streams.
	partialRoundStart env.Instant
	// readTimes has the start of the last read that showed each room's ownership.
	readTimes map[*room]env.Instant
	shards    map[protocol.ShardID]*shardReads
	// isPending marks the rooms whose read is queued or outstanding.
	isPending map[*room]bool
	// probeIndex names the last nonexistent room whose read was answered.
	probeIndex int
	probes     []*storeclient.Request
}

// shardReads has the reads of one shard's rooms.
type shardReads struct {
	queued      []*room
	outstanding slicesx.OrderedSet[*storeclient.Request]
}

// updateOwnershipCheck starts, advances or ends the check. It runs on every tick.
func (h *Host) updateOwnershipCheck(now env.Instant) {
	h.contact.recordProgress(now)
	if !h.needsOwnershipCheck(now) {
		h.endOwnershipCheck()
		return
	}
	if h.ownershipCheck == nil {
		h.ownershipCheck = &ownershipCheck{
			host: h, readTimes: map[*room]env.Instant{}, shards: map[protocol.ShardID]*shardReads{}, isPending: map[*room]bool{},
		}
		h.ownershipCheck.startRound(now)
	}
	c := h.ownershipCheck
	c.isRequired = c.isRequired || h.contact.mayBeRemoved(now)
	c.advanceRound(now)
	c.requestMissingReads()
	c.probeDataShards(now)
}

// needsOwnershipCheck is false while confirmations of the membership keep arriving and are younger than ownershipCheckAge.
func (h *Host) needsOwnershipCheck(now env.Instant) bool {
	switch {
	case h.contact.removalTime != 0:
		return false
	case h.contact.mayBeRemoved(now), now.Sub(h.contact.lastProgress) >= ownershipCheckDelay:
		return true
	case h.ownershipCheck != nil && h.ownershipCheck.isRequired:
		// A room that was not read may attach only when the membership covers what the gateways were told.
		return h.contact.lastConfirmed < h.ownershipCheck.partialRoundStart
	default:
		return now.Sub(h.contact.lastConfirmed) >= ownershipCheckAge
	}
}

func (h *Host) endOwnershipCheck() {
	c := h.ownershipCheck
	if c == nil {
		return
	}
	h.ownershipCheck = nil
	for _, request := range c.probes {
		request.Cancel()
	}
	for _, shard := range c.shards {
		for _, request := range shard.outstanding.Items {
			request.Cancel()
		}
	}
	for _, r := range h.rooms.CopyItems() {
		r.resumeAttaches()
	}
}

// resumeAttaches handles the attaches that have waited for the ownership check.
func (r *room) resumeAttaches() {
	if r.phase == phaseServing {
		replayAttaches(r.takeWaitingAttaches())
	}
}

// needsRead reports whether r may be attached only after a read. c is nil while the membership is confirmed.
func (c *ownershipCheck) needsRead(r *room) bool { return c != nil && c.isRequired && !c.hasRead(r) }

func (c *ownershipCheck) hasRead(r *room) bool { return c.readTimes[r] >= c.roundStart }

// blocksRound reports whether the round lacks the read of r. A detached stream counts as long as it could attach without a read.
func (c *ownershipCheck) blocksRound(r *room) bool {
	return len(r.streams) > 0 && (!c.isRequired || r.streams.countAttached() > 0) && !c.hasRead(r)
}

func (c *ownershipCheck) startRound(now env.Instant) {
	c.roundStart = now
	clear(c.readTimes)
}

func (c *ownershipCheck) requestMissingReads() {
	for _, r := range c.host.rooms.Items {
		if c.blocksRound(r) {
			c.requestRead(r)
		}
	}
}

func (c *ownershipCheck) advanceRound(now env.Instant) {
	h := c.host
	if h.contact.lastShardAnswer < c.roundStart {
		return // No room would gain by the detach of the others. The isolation timeout applies.
	}
	isRoundOver := now.Sub(c.roundStart) >= ownershipRoundDuration
	if h.contact.ownershipEnd < c.roundStart {
		if c.isRequired && !h.contact.mayBeRemoved(now) {
			return // The membership is confirmed again, and ends the check when it reaches partialRoundStart.
		}
		mayDetach := c.isRequired && isRoundOver
		if !mayDetach && slices.ContainsFunc(h.rooms.Items, c.blocksRound) {
			return
		}
		for _, r := range slicesx.Filter(h.rooms.Items, c.blocksRound) {
			r.detachStreams(h.contact.ownershipEnd)
		}
		if slices.ContainsFunc(h.rooms.Items, func(r *room) bool { return len(r.streams) > 0 && !c.hasRead(r) }) {
			c.partialRoundStart = c.roundStart
		}
		h.contact.ownershipEnd = c.roundStart
		for _, g := range slicesx.Filter(h.gatewayLinks.Items, (*gatewayLink).hasStreams) {
			g.sendConfirmationNow()
		}
	}
	if isRoundOver {
		c.startRound(now)
	}
}

func (c *ownershipCheck) requestRead(r *room) {
	if c.isPending[r] {
		return
	}
	shard := c.shards[r.getShard()]
	if shard == nil {
		shard = &shardReads{}
		c.shards[r.getShard()] = shard
	}
	c.isPending[r] = true
	shard.queued = append(shard.queued, r)
	c.submitReads(shard)
}

func (c *ownershipCheck) submitReads(shard *shardReads) {
	for len(shard.queued) > 0 && len(shard.outstanding.Items) < maxShardReads {
		r, sendTime := shard.queued[0], c.host.loop.Now()
		shard.queued = slicesx.DropPrefix(shard.queued, 1)
		var request *storeclient.Request
		request = c.host.store.Submit(protocol.Command{Operation: protocol.OpInspect, Room: r.id}, func(result protocol.Result) {
			shard.outstanding.Remove(request)
			delete(c.isPending, r)
			c.handleHeader(r, result.Header, sendTime)
			c.submitReads(shard)
		})
		shard.outstanding.Add(request)
	}
}

func (c *ownershipCheck) handleHeader(r *room, header *protocol.RoomHeader, sendTime env.Instant) {
	h := c.host
	h.contact.recordShardAnswer(sendTime)
	switch isOwned := header.Epoch == r.header.Epoch && header.Owner == h.agent.Incarnation(); {
	case r.phase == phaseDropped:
	case !isOwned && r.phase == phaseServing:
		r.dropFenced()
	case !isOwned: // The room's own transfer or release may have applied, and its reply decides.
	case sendTime < c.roundStart:
		c.requestRead(r)
	default:
		c.readTimes[r] = sendTime
		r.resumeAttaches()
	}
}

// probeDataShards tells a host without attached rooms whether it is cut off. It reads a room that cannot
// exist, and while that gets no answer, tries other names, which hash to other shards.
func (c *ownershipCheck) probeDataShards(now env.Instant) {
	h, index := c.host, c.probeIndex
	if now.Sub(h.contact.lastShardAnswer) > 2*tickInterval {
		index = h.tickCount
	}
	if len(c.probes) == maxProbes {
		c.probes[0].Cancel()
		c.probes = slices.Delete(c.probes, 0, 1)
	}
	command := protocol.Command{Operation: protocol.OpInspect, Room: protocol.RoomID(fmt.Sprint("_probe/", index))}
	c.probes = append(c.probes, h.store.Submit(command, func(protocol.Result) {
		c.probeIndex = index
		h.contact.recordShardAnswer(now)
	}))
}
