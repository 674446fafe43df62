package controller

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
)

const (
	// hostReportDelay is the time that running hosts need to report to a controller that has started.
	// It is below the 400 ms for which a restarted replica waits for an attestation.
	hostReportDelay = 2 * membership.HeartbeatInterval
	// commitRelayInterval is the least time between two [protocol.AcknowledgedCommits] on a store's link, once that is as old.
	commitRelayInterval = time.Second
)

// commitRelay is what a session has last sent of the hosts' acknowledged commits, and when in the controller's uptime.
type commitRelay struct {
	sentRevision            uint64
	startTime, lastSendTime time.Duration
}

// mergeAcknowledgedCommits adopts what the session's host has reported, once the controller knows its cluster.
func (s *session) mergeAcknowledgedCommits() {
	c, reported := s.controller.cluster, s.peer.unmergedCommits
	if reported == nil || c.view == nil || reported.Cluster != c.view.Cluster {
		return
	}
	s.peer.unmergedCommits = nil
	c.acknowledgedCommits.AddCommits(reported)
}

// relayAcknowledgedCommits tells the session's store what the hosts know. A new link gets every change, because its store may be recovering.
func (s *session) relayAcknowledgedCommits() {
	c, relay := s.controller.cluster, &s.commitRelay
	isDue := c.uptime-relay.startTime < commitRelayInterval || c.uptime-relay.lastSendTime >= commitRelayInterval
	if revision := c.acknowledgedCommits.GetRevision(); isDue && revision != relay.sentRevision {
		s.link.Send(c.acknowledgedCommits.ListChanges(c.view.Cluster, relay.sentRevision))
		relay.sentRevision, relay.lastSendTime = revision, c.uptime
	}
}
