package controller

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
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
	sentEntries             []protocol.CommittedEntry
	startTime, lastSendTime time.Duration
}

// mergeAcknowledgedCommits adopts what the session's host has reported, once the controller knows its cluster.
func (s *session) mergeAcknowledgedCommits() {
	c, reported := s.controller.cluster, s.peer.unmergedCommits
	if reported == nil || c.view == nil || reported.Cluster != c.view.Cluster {
		return
	}
	s.peer.unmergedCommits = nil
	c.acknowledgedCommits.Cluster = reported.Cluster
	for shard, entry := range reported.Entries {
		c.acknowledgedCommits.RaiseEntry(protocol.ShardID(shard), entry)
	}
}

// relayAcknowledgedCommits tells the session's store what the hosts know. A new link gets every change, because its store may be recovering.
func (s *session) relayAcknowledgedCommits() {
	c, relay := s.controller.cluster, &s.commitRelay
	isDue := c.uptime-relay.startTime < commitRelayInterval || c.uptime-relay.lastSendTime >= commitRelayInterval
	if isDue && !slices.Equal(relay.sentEntries, c.acknowledgedCommits.Entries) {
		relay.sentEntries = append(relay.sentEntries[:0], c.acknowledgedCommits.Entries...)
		relay.lastSendTime = c.uptime
		s.link.Send(&c.acknowledgedCommits)
	}
}
