package host

import (
	"cmp"
	"errors"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	// isolationTimeout is how long a host serves without confirmation from either.
	// It exceeds a store's election, during which neither can confirm anything.
	isolationTimeout = 1500 * time.Millisecond
	// minTakeoverDelay is below the time from a controller's last confirmation of a running host to its removal for silence.
	minTakeoverDelay = 2 * membership.HeartbeatInterval
	// maxProbes allows the two reads of each tick to take isolationTimeout.
	maxProbes = 2 * int(isolationTimeout/tickInterval)
)

var errIsolated = errors.New("neither a controller nor the store confirms the host's membership")

// contactState is the evidence that the host is, or is not, still a member.
type contactState struct {
	lastConfirmed env.Instant
	// lastProgress is the last tick at which lastConfirmed had advanced, and confirmedAtProgress is its value then.
	lastProgress, confirmedAtProgress env.Instant
	// No other host can have taken over a room before ownershipEnd.
	ownershipEnd env.Instant
	// listedCommitSeq is a commit of the system room that had not removed the host.
	listedCommitSeq uint64
	// removalTime is when a probe found the host unlisted. Only a controller's later confirmation outweighs that.
	removalTime env.Instant
	// lastShardAnswer is the start of the latest read of the ownershipCheck that a data shard has answered.
	lastShardAnswer env.Instant
	// lastWithoutController is the last tick at which no active controller was in contact.
	lastWithoutController env.Instant
	isIsolated            bool
}

// getOwnershipTime returns a time until which no other host can have taken over a room.
func (c *contactState) getOwnershipTime(now env.Instant) env.Instant {
	return min(now, cmp.Or(c.ownershipEnd, now))
}

// recordConfirmation notes that the host was a member at confirmedTime, and keeps its rooms for takeoverDelay after it.
func (c *contactState) recordConfirmation(confirmedTime env.Instant, takeoverDelay time.Duration) {
	c.lastConfirmed, c.ownershipEnd = max(c.lastConfirmed, confirmedTime), max(c.ownershipEnd, confirmedTime.Add(takeoverDelay))
}

// recordControllerTimes takes the last confirmations by the active controller, and by all controllers.
func (c *contactState) recordControllerTimes(activeTime, unanimousTime, now env.Instant) {
	if activeTime > c.removalTime {
		c.removalTime = 0
	}
	if c.lastConfirmed == 0 {
		c.recordConfirmation(now, minTakeoverDelay)
	}
	c.recordConfirmation(max(activeTime, unanimousTime), minTakeoverDelay)
}

// recordProgress runs on every tick. It lets the host tell a slow system shard from a silent one.
func (c *contactState) recordProgress(now env.Instant) {
	if c.lastConfirmed > c.confirmedAtProgress {
		c.lastProgress = now
		c.confirmedAtProgress = c.lastConfirmed
	}
}

func (c *contactState) mayBeRemoved(now env.Instant) bool {
	return c.removalTime != 0 || now.Sub(c.lastConfirmed) > isolationTimeout
}

func (c *contactState) recordShardAnswer(sendTime env.Instant) {
	c.lastShardAnswer = max(c.lastShardAnswer, sendTime)
}

// canCheckOwnership reports whether the data shards can confirm the rooms of a host whose removal is not known.
func (c *contactState) canCheckOwnership(now env.Instant) bool {
	return c.removalTime == 0 && c.lastShardAnswer != 0 && now.Sub(c.lastShardAnswer) <= isolationTimeout
}

func (h *Host) hasController() bool {
	return h.loop.Now().Sub(h.agent.LastConfirmed()) <= membership.ControllerTimeout
}

// checkContact detaches all streams when the host may have been removed without
// being told, and no [ownershipCheck] is possible.
// Fencing alone protects the state, but a room that commits nothing
// would never notice it, and its viewers would silently miss the new owner's output.
func (h *Host) checkContact() {
	if h.agent.Self() == nil {
		return
	}
	now := h.loop.Now()
	h.contact.recordControllerTimes(h.agent.LastConfirmed(), h.agent.GetUnanimousTime(), now)
	h.detachUnansweredTransfers(now)
	h.updateOwnershipCheck(now)
	for _, g := range h.gatewayLinks.Items {
		g.handleTick(now)
	}
	if !h.hasController() {
		h.contact.lastWithoutController = now
		h.cancelProbes(maxProbes - 1)
		h.probeSystemRoom()
	}

	wasIsolated := h.contact.isIsolated
	h.contact.isIsolated = h.contact.mayBeRemoved(now) && !h.contact.canCheckOwnership(now)
	if h.contact.isIsolated && !wasIsolated {
		h.logger.Warn("detaching all streams", "reason", errIsolated)
		for _, g := range h.gatewayLinks.Items {
			g.Fail(errIsolated)
		}
	} else if wasIsolated && !h.contact.isIsolated {
		h.logger.Info("membership or ownership is confirmed again")
	}
}

// probeSystemRoom confirms that the last committed view lists the host. It may be
// removed immediately afterwards, because the controllers have already missed its heartbeats.
func (h *Host) probeSystemRoom() {
	sendTime := h.loop.Now()
	h.probes.PushBack(h.store.Submit(protocol.Command{Operation: protocol.OpInspect, Room: protocol.SystemRoom}, func(result protocol.Result) {
		if result.Header.CommitSeq == h.contact.listedCommitSeq {
			h.contact.recordConfirmation(sendTime, 0)
		} else {
			h.probeRegistration(result.Header, sendTime)
		}
	}))
}

// probeRegistration reads the host's entry in the system room, whose header was current at inspectTime or later.
func (h *Host) probeRegistration(header *protocol.RoomHeader, inspectTime env.Instant) {
	self := h.agent.Self()
	if self == nil {
		return
	}
	key := protocol.MemberKeyPrefix + self.ID
	command := protocol.Command{
		Operation: protocol.OpLoad, Room: protocol.SystemRoom, Epoch: header.Epoch, CommitSeq: header.CommitSeq,
		Range: protocol.KeyRange{Start: []byte(key), End: []byte(key + "\x00"), MaxBytes: 1},
	}
	h.probes.PushBack(h.store.Submit(command, func(result protocol.Result) {
		var stored protocol.Registration
		switch entries := result.Page.Entries; {
		case result.Status != protocol.StatusOK: // another controller has taken over, so the next probe decides
		case len(entries) == 1 && wire.Decode(entries[0].Value, &stored) == nil && stored.Member.Incarnation == self.Incarnation:
			h.contact.listedCommitSeq = command.CommitSeq
			h.contact.recordConfirmation(inspectTime, 0)
		default:
			h.contact.removalTime = h.loop.Now()
		}
	}))
}

func (h *Host) cancelProbes(keptCount int) {
	for h.probes.Len() > keptCount {
		h.probes.PopFront().Cancel()
	}
}
