package gateway

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Writing the epoch message to a socket costs a gateway more than attaching its stream, and no client of an idle room waits for it.
// While other streams wait for the window of the [attachQueue], a loop therefore postpones that message for idle rooms.
//
// The invariant is that the message precedes every output and acknowledgment that follows its handoff.
// For the client, the handoff lasts until then, so its frames keep protocol.HandoffDeadline.
//
// Suppose that 13,000 idle streams of a loop lose their host. All attach within 0.8 s, and their sockets get the
// message during the next 1.3 s. A room that is edited at 0.5 s gets it at once, ahead of the edit.

const (
	// maxAnnouncementDelay is the age at which an announcement is due although streams still wait.
	maxAnnouncementDelay = protocol.HandoffDeadline
	// announcementsPerSweep keeps the postponed writes from delaying the edits that follow a takeover.
	announcementsPerSweep = 1024
)

type postponedAnnouncement struct {
	stream  *stream
	dueTime env.Instant
}

func (st *stream) canPostponeAnnouncement(now env.Instant) bool {
	hasInput := len(st.events) > 0 || len(st.pausedSockets) > 0
	return st.worker.attachQueue.idle.Len() > 0 && !hasInput && !st.hasRecentEdit(now)
}

func (st *stream) postponeAnnouncement(now env.Instant) {
	if !st.handoff.IsAnnouncementPostponed {
		st.handoff.IsAnnouncementPostponed = true
		st.worker.postponedAnnouncements.PushBack(postponedAnnouncement{st, now.Add(maxAnnouncementDelay)})
	}
}

// sendPostponedAnnouncement does nothing unless the stream has one.
func (st *stream) sendPostponedAnnouncement(now env.Instant) {
	if st.handoff.IsAnnouncementPostponed && st.state != streamForgotten {
		st.handoff.RecordLateAnnouncement(now)
		st.queueEpochMessage()
	}
}

func (w *worker) sendDueAnnouncements(now env.Instant) {
	queue := &w.postponedAnnouncements
	for range min(queue.Len(), announcementsPerSweep) {
		if w.attachQueue.idle.Len() > 0 && now < queue.Front().dueTime {
			return
		}
		queue.PopFront().stream.sendPostponedAnnouncement(now)
	}
}
