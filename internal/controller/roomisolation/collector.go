package roomisolation

import (
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// evidenceLifetime is how long the evidence of a closed link waits for its controller to be active.
const evidenceLifetime = 30 * time.Second

// Collector holds the latest evidence from the monitor of each host. The zero value is ready to use.
type Collector struct {
	monitors []*monitorLink
	history  failureHistory
}

type monitorLink struct {
	host     protocol.NodeID
	evidence protocol.CrashEvidence
	isClosed bool
	onClose  func()
}

// AcceptLink returns the handler for the link of the monitor of host.
func (c *Collector) AcceptLink(loop env.Loop, host protocol.NodeID) link.Handler {
	monitor := &monitorLink{host: host}
	monitor.onClose = func() {
		loop.AfterFunc(evidenceLifetime, func() {
			c.monitors = slices.DeleteFunc(c.monitors, func(other *monitorLink) bool { return other == monitor })
		})
	}
	c.monitors = append(c.monitors, monitor)
	return monitor
}

func (m *monitorLink) OnMessage(l *link.Link, message protocol.Message) {
	if evidence, ok := message.(*protocol.CrashEvidence); ok {
		m.evidence = *evidence
	} else {
		l.Fail(fmt.Errorf("unexpected message %T", message))
	}
}

func (m *monitorLink) OnClose(*link.Link, error) {
	m.isClosed = true
	m.onClose()
}

// IsAwaited reports whether the monitor of host may still send evidence. Neither argument suffices: a host can run rooms
// under an incarnation that its monitor has not reported yet, and main can choose another ID in the monitor's process.
func (c *Collector) IsAwaited(host protocol.NodeID, incarnation protocol.Incarnation) bool {
	return slices.ContainsFunc(c.monitors, func(m *monitorLink) bool {
		return (m.host == host || m.evidence.Host == incarnation) && !m.isClosed
	})
}

// AddEvidence moves the evidence about each host that is not in the successor of view to delta, and releases refuted suspects.
func (c *Collector) AddEvidence(delta *protocol.ViewDelta, view *membership.View, now time.Time) {
	c.history.pruneFailures(view.IsolatedRooms, now)
	for _, monitor := range c.monitors {
		evidence := &monitor.evidence
		if evidence.RefutedCause != "" {
			releaseSuspects(delta, view, evidence.RefutedCause)
			evidence.RefutedCause = ""
		}
		if len(evidence.Rooms)+len(evidence.RecentRooms) == 0 {
			continue
		}
		if host := view.FindByIncarnation(evidence.Host); host == nil || slices.Contains(delta.Removed, host.ID) {
			delta.IsolatedRooms = append(delta.IsolatedRooms, evidence.Rooms...)
			delta.IsolatedRooms = append(delta.IsolatedRooms, c.history.addFailure(evidence, view.IsolatedRooms, now)...)
			evidence.Rooms, evidence.RecentRooms = nil, nil
		}
	}
}

func releaseSuspects(delta *protocol.ViewDelta, view *membership.View, cause string) {
	for _, entry := range view.IsolatedRooms {
		if !entry.IsConfirmed && entry.Cause == cause {
			delta.ReleasedRooms = append(delta.ReleasedRooms, entry.Room)
		}
	}
}
