package controller

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// rankDelay separates the takeover attempts of successive standbys.
	rankDelay = 250 * time.Millisecond
	// electionBackoff delays a retry, so that the elected controller reaches the nodes first.
	electionBackoff = 2 * rankDelay
)

// election decides when a standby tries to acquire the system room, and holds the outcome.
type election struct {
	// term is nil on a standby.
	term *term

	isAnticipated, isInProgress bool
	// neededFor is how long the nodes have needed a controller. A backoff makes it negative.
	neededFor time.Duration
	// lastError says why the system room was unreadable.
	lastError error
}

func (e *election) isActive() bool { return e.term != nil && e.term.IsConfirmed() }

// recordTick reports whether the standby of the given rank should try now. The attempt
// ends with becomeActive or becomeStandby.
func (e *election) recordTick(isTakeoverNeeded bool, rank int) (isAttemptDue bool) {
	if e.isInProgress {
		return false
	}
	e.neededFor += tickInterval
	if !isTakeoverNeeded {
		e.neededFor = min(e.neededFor, 0)
	}
	e.isInProgress = e.neededFor > time.Duration(rank)*rankDelay
	return e.isInProgress
}

func (e *election) becomeActive(t *term) { e.term, e.isInProgress, e.lastError = t, false, nil }

func (e *election) becomeStandby() {
	e.term, e.isInProgress, e.neededFor = nil, false, -electionBackoff
}

// getRank counts the live controllers that precede this one in a takeover.
func (c *clusterState) getRank() int {
	return slicesx.Count(c.peers.all, func(p *peer) bool { return p.Role == protocol.RoleController && p.isAlive() && p.ID < c.self })
}

// isTakeoverNeeded makes the nodes the witnesses, because a standby that cannot
// reach the active controller cannot tell which of them is cut off. Majorities
// intersect, so no standby qualifies while another controller answers most members
// and most voters of the system shard. Two controllers therefore never alternate in a partial partition.
func (c *clusterState) isTakeoverNeeded() bool {
	if !c.isClusterConfirmed || !c.hasSystemMajority((*peer).isAlive) || c.view.Version == 1 && !c.isBootstrapComplete() {
		return false
	}
	needsController := func(p *peer) bool { return p.isAlive() && p.heartbeat.NeedsController }
	memberCount := slicesx.Count(c.peers.all, func(p *peer) bool { return p.listing != nil && needsController(p) })
	return 2*memberCount > len(c.view.Members) || c.hasSystemMajority(needsController)
}

// anticipateTakeover returns the hosts that still postpone their heartbeats, at the moment when most have
// stopped. Asking them for one detects on time a host that failed with the active controller.
func (e *election) anticipateTakeover(hosts []*peer) []*peer {
	postponing := slicesx.Filter(hosts, func(p *peer) bool { return p.isAlive() && p.ExtraDelay > 0 })
	wasAnticipated := e.isAnticipated
	e.isAnticipated = 2*len(postponing) <= len(hosts)
	if wasAnticipated || !e.isAnticipated {
		return nil
	}
	return postponing
}

// describeStandby says why the controller is not active.
func (e *election) describeStandby(c *clusterState) string {
	switch {
	case c.view == nil && c.expectedCluster != 0:
		return fmt.Sprintf("no store of cluster %s, which the controllers' records name, has connected "+
			"(a new cluster needs the init command, and another existing one needs controllers with an empty --data-dir; that of %q is %s)",
			formatCluster(c.expectedCluster), c.self, c.dataDirectory)
	case c.view == nil:
		return "no store of an initialized cluster has connected (a new cluster needs the init command)"
	case c.view.Version == 1:
		return "the cluster's initialization is incomplete (repeat the init command if it failed)"
	case !c.isClusterConfirmed && c.findLargerCluster(c.view.Cluster) != 0:
		return fmt.Sprintf("most nodes belong to cluster %s, and the connected stores to cluster %s; start the stores of the former, or stop its nodes",
			formatCluster(c.findLargerCluster(c.view.Cluster)), formatCluster(c.view.Cluster))
	case e.lastError != nil:
		return e.lastError.Error()
	case e.term != nil, e.isInProgress, !c.hasSystemMajority((*peer).isAlive), c.isClusterChoiceDue():
		return fmt.Sprintf("waiting for the system shard on stores %v", c.view.Shards[protocol.SystemShard].Stores)
	}
	return "it is a standby"
}
