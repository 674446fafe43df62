package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// describeProblems adds to status the problems and notes about peers, their links and evictions.
func (c *clusterState) describeProblems(status *admin.Status, peers []*peer, evictions []protocol.Eviction) {
	var problems, notes []finding
	for _, p := range peers {
		problems = append(problems, c.listNodeProblems(p)...)
		if p.hasCorruptState { // No other problem of the store may hide this one.
			problems = append(problems, newNodeFinding(p.Machine,
				"store %q has a corrupt database, and keeps it until other stores can restore all its shards; rooms that it cannot read need an intact replica", p.ID))
		}
		if condition := c.health.GetCondition(p.ID); p.getState() == admin.NodeDegraded && !condition.IsFaulty {
			notes = append(notes, newNodeFinding(p.Machine, "%s %q returns to service in %v if it stays healthy; its last fault: %s",
				p.Role, p.ID, condition.RemainingHoldTime.Round(time.Second), cmp.Or(condition.Reason, "unknown")))
		}
	}
	for _, p := range c.peers.all { // Unlike peers, these include the other controllers.
		for _, reason := range []string{p.reloadError, p.recordError, c.describeRecordConflict(p)} {
			if reason != "" && p.isAlive() {
				problems = append(problems, newNodeFinding(p.Machine, "%s %q %s", p.Role, p.ID, reason))
			}
		}
		if p.Role == protocol.RoleController && p.isAlive() && !c.isForeign(p) && !c.isFormatReadableBy(p) {
			problems = append(problems, newNodeFinding(p.Machine, "%s", p.describeUnreadableFormat(c.view.Format)))
		}
	}
	for _, eviction := range evictions {
		node, age := eviction.Member, max(status.Time.Sub(time.UnixMilli(eviction.Time)), 0)
		problems = append(problems, newNodeFinding(node.Machine, "%s %q was removed as failed %v ago, and has not rejoined", node.Role, node.ID, age.Round(time.Second)))
	}
	status.IsOverloaded = c.health.IsOverloaded()
	if status.IsOverloaded {
		status.Problems = append(status.Problems, fmt.Sprintf("hosts are overloaded: many have queues of over %v", diagnosis.CongestionDelay))
	} else {
		problems = append(problems, c.listLinkProblems()...)
	}
	// If all nodes share one machine, then it explains none of their problems.
	hasSeveralMachines := slices.ContainsFunc(peers, func(p *peer) bool { return p.Machine != peers[0].Machine })
	status.Problems = append(status.Problems, summarizeFindings(problems, hasSeveralMachines)...)
	status.Notes = summarizeFindings(notes, hasSeveralMachines)
}

// listNodeProblems returns the most important problem of p. One about paths has a finding for each.
func (c *clusterState) listNodeProblems(p *peer) []finding {
	newProblem := func(format string, args ...any) []finding {
		return []finding{newNodeFinding(p.Machine, format, args...)}
	}
	switch {
	case c.isForeign(p):
		return []finding{{kind: "foreign", text: c.describeForeign(p), machine: p.Machine}}
	case p.Role == protocol.RoleStore && !p.isAlive() && c.directory.isStoreAlive(p.ID):
		return newProblem("store %q has restarted, and the view still lists its previous process", p.ID)
	case p.getState() == admin.NodeDown:
		return newProblem("%s %q does not heartbeat", p.Role, p.ID)
	case p.store.IsDiskFull:
		return newProblem("store %q refuses writes because its disk is full", p.ID)
	case p.lacksReplicaSpace:
		return newProblem("store %q gets no further replicas, because the last one did not fit on its disk", p.ID)
	case c.omitsController(p):
		return []finding{{kind: "omission", text: c.describeOmission(p), machine: p.Machine}}
	case len(p.host.UnreachableStores) > 0:
		problem := newNodeFinding(p.Machine, "host %q cannot reach stores %q", p.ID, p.host.UnreachableStores)
		return listPathFindings(problem, p.host.UnreachableStores, c.findPeerByID)
	case len(p.gateway.UnreachableHosts) > 0:
		problem := newNodeFinding(p.Machine, "gateway %q cannot reach %d of the hosts", p.ID, len(p.gateway.UnreachableHosts))
		return listPathFindings(problem, p.gateway.UnreachableHosts, func(host protocol.Incarnation) *peer { return c.peers.byIncarnation[host] })
	case p.notice != "":
		return []finding{{kind: "notice", text: p.notice, machine: p.Machine}}
	}
	if fault := c.describeFault(p); fault != "" {
		return []finding{{kind: "fault", text: fault, machine: p.Machine}}
	}
	return nil
}

// listPathFindings repeats problem for the path to each of targets. findPeer may return nil.
func listPathFindings[T any](problem finding, targets []T, findPeer func(T) *peer) (findings []finding) {
	for _, target := range targets {
		var machine string
		if p := findPeer(target); p != nil {
			machine = p.Machine
		}
		findings = append(findings, problem.withPeerMachine(machine))
	}
	return findings
}

// findPeerByID is like findMember, but also works before the controller has a view.
func (c *clusterState) findPeerByID(id protocol.NodeID) *peer {
	if c.view == nil {
		return nil
	}
	return c.findMember(id)
}

// listLinkProblems returns the links that are relayed or degraded.
func (c *clusterState) listLinkProblems() (problems []finding) {
	idsByAddress, machines := map[string]protocol.NodeID{}, map[protocol.NodeID]string{}
	for _, p := range c.peers.all {
		idsByAddress[p.Address] = p.ID
		machines[p.ID] = p.Machine
	}
	getName := func(address string) protocol.NodeID { return cmp.Or(idsByAddress[address], protocol.NodeID(address)) }
	for _, p := range slicesx.Filter(c.peers.all, (*peer).isAlive) {
		for _, detour := range p.links.Detours {
			destination := getName(detour.Destination)
			problem := newNodeFinding(p.Machine, "%q reaches %q only through %q", p.ID, destination, getName(detour.Relay))
			problems = append(problems, problem.withPeerMachine(machines[destination]))
		}
	}
	for _, l := range c.health.Latest.BadLinks {
		problem := newNodeFinding(machines[l.Node], "the link between %q and %q is degraded: %d ms of delay and %.1f%% loss",
			l.Node, l.Peer, l.Delay.Round(time.Millisecond).Milliseconds(), float64(l.LossPermille)/10)
		problems = append(problems, problem.withPeerMachine(machines[l.Peer]))
	}
	return problems
}

// listServiceProblems describes what clients cannot do for lack of a suitable node.
func listServiceProblems(peers []*peer) (problems []string) {
	serving := slicesx.Filter(peers, (*peer).isServing)
	hosts := slicesx.Filter(serving, func(p *peer) bool { return p.Role == protocol.RoleHost && !p.isCanary() })
	if !slices.ContainsFunc(serving, func(p *peer) bool { return p.Role == protocol.RoleGateway }) {
		problems = append(problems, "no gateway is active, so no client can connect")
	}
	if len(hosts) == 0 && slices.ContainsFunc(serving, (*peer).isCanary) {
		return append(problems, "only canary hosts are active, so no room outside their cohort can start")
	}
	if len(hosts) == 0 {
		return append(problems, "no host is active, so no room can start")
	}
	isReported := make(map[protocol.RoomType]bool)
	for _, p := range slicesx.Filter(peers, (*peer).isAlive) {
		for _, room := range p.unrunnableRooms {
			needed := protocol.RoomType{Name: room.Room.Type(), Schema: room.Schema}
			if !isReported[needed] && !slices.ContainsFunc(serving, func(host *peer) bool { return host.canActivate(needed) }) {
				problems = append(problems, fmt.Sprintf("no active host can run rooms of type %q with schema %d, such as %q", needed.Name, needed.Schema, room.Room))
			}
			isReported[needed] = true
		}
	}
	return problems
}

func listShardProblems(shards []admin.ShardStatus) (problems []string) {
	if unavailable := slicesx.Filter(shards, func(s admin.ShardStatus) bool { return s.State == admin.ShardUnavailable }); len(unavailable) > 0 {
		first := unavailable[0]
		problems = append(problems, fmt.Sprintf("%d of %d shards have no leader; shard %d: %s",
			len(unavailable), len(shards), first.Shard, cmp.Or(strings.Join(first.WaitReasons, "; "), "no replica reports a reason")))
	}
	if count := slicesx.Count(shards, func(s admin.ShardStatus) bool {
		return s.Leader != "" && len(s.Voters)-len(s.Lagging) < len(s.Stores)
	}); count > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d shards have a replica that is missing, unreachable or behind", count, len(shards)))
	}
	return problems
}
