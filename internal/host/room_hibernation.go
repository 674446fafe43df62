package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/host/presence"
)

const (
	// minReleaseAlarmDelay keeps a room without streams owned if its alarm is this near.
	minReleaseAlarmDelay = time.Minute
)

// hibernateIdleRooms checks a tenth of the awake rooms, so each about once per second.
func (h *Host) hibernateIdleRooms() {
	now := h.loop.Now()
	// Descending, because hibernation moves the last room to the current index.
	for index := len(h.awakeRooms.Items) - 1 - h.tickCount%ticksPerSecond; index >= 0; index -= ticksPerSecond {
		r := h.awakeRooms.Items[index]
		a := r.activity
		switch {
		case now.Sub(a.lastUsed) >= h.config.IdleTimeout && r.isQuiescent() && !r.hasTimers():
			r.enterHibernation()
		case now.Sub(a.lastEviction) >= h.config.IdleTimeout && a.instance != nil && r.isBetweenBatches():
			a.lastEviction = now
			a.instance.EvictIdle()
			r.updateCacheBytes()
		}
	}
}

// isQuiescent reports whether the room serves and has no work in progress.
func (r *room) isQuiescent() bool {
	if r.phase != phaseServing || r.outgoing != nil || !r.isBetweenBatches() || r.getReversionState() == reversionRunning {
		return false
	}
	a := r.activity
	return a == nil || a.queue.Len() == 0 && a.pipeline.GetInFlightCount() == 0 && a.taskCount == 0 && a.pipeline.GetUrgency() != pipeline.Urgent
}

// enterHibernation frees the activity of a quiescent room, unless that has timers. If a commit is needed first, a
// later check continues.
func (r *room) enterHibernation() {
	if r.hasTimers() {
		return
	}
	if r.getHostState().HasTimers {
		r.storeTimerFlag(false)
		return
	}
	if r.hasUnsubmittedChanges() || r.outbox.GetStaleBytes() > maxStaleOutboxBytes || len(r.streams) == 0 && r.outbox.GetStaleBytes() > 0 {
		r.requestCommit()
		return
	}
	r.host.metrics.hibernations.Inc()
	r.discardActivity()
	r.outbox.ReleaseMemory()
	if r.presence.Len() == 0 {
		r.presence = presence.Table{}
	}
	if r.hasMessageWork() {
		return
	}
	r.messages = nil
	if len(r.streams) == 0 && !r.hasImminentAlarm() {
		r.releaseOwnership(r.restartActivation)
	}
}

// hasImminentAlarm also counts the timers of instances.
func (r *room) hasImminentAlarm() bool {
	delay, hasAlarm := r.getAlarmDelay()
	return r.hasTimers() || hasAlarm && (delay < minReleaseAlarmDelay || r.hasSuspendedSockets()) // A release would discard the tail.
}

// enforceCacheLimit discards the least recently used instances, down to 90% of
// the limit so that the sort is not repeated on every tick. Rooms with timers come last.
func (h *Host) enforceCacheLimit() {
	if h.cacheBytes <= h.config.MaxCacheBytes {
		return
	}
	rooms := h.awakeRooms.CopyItems()
	slices.SortFunc(rooms, func(a, b *room) int {
		switch {
		case a.hasTimers() == b.hasTimers():
			return cmp.Compare(a.activity.lastUsed, b.activity.lastUsed)
		case a.hasTimers():
			return 1
		}
		return -1
	})
	for _, r := range rooms {
		if h.cacheBytes <= h.config.MaxCacheBytes/10*9 {
			return
		}
		if a := r.activity; a.instance != nil && a.taskCount == 0 && r.isBetweenBatches() {
			h.metrics.cacheEvictions.Inc()
			if r.hasTimers() {
				h.logger.Warn("the full cache has ended a room's timers; constructing its root again", "room", r.id)
			}
			r.discardInstance()
		}
	}
}
