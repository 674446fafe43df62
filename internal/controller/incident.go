package controller

import (
	"maps"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxIndependentFaults is the number of affected hosts above which a common cause is assumed.
	maxIndependentFaults = 6
	// A host counts as affected for reportLifetime after it reported a store, and for
	// evictionLifetime after it was evicted on suspicion.
	reportLifetime   = 5 * time.Second
	evictionLifetime = time.Minute
	// During an incident, a host is evicted only if it has been partitioned continuously
	// for incidentPartitionTimeout, and only one per incidentEvictionInterval.
	incidentPartitionTimeout = 10 * time.Second
	incidentEvictionInterval = 5 * time.Second
	// incidentSettleDelay is how long load shedding stays suspended after an incident.
	incidentSettleDelay = 30 * time.Second
)

// incident detects a fault that affects many hosts. An overloaded store looks
// unreachable to some of them, and moving their rooms would add to its load.
// Likewise an overloaded host looks unreachable to some gateways.
type incident struct {
	// expiryTimes says until when each host counts as affected.
	expiryTimes      map[protocol.NodeID]env.Instant
	nextEvictionTime env.Instant
}

func (i *incident) addHost(id protocol.NodeID, expiryTime env.Instant) {
	if i.expiryTimes == nil {
		i.expiryTimes = make(map[protocol.NodeID]env.Instant)
	}
	i.expiryTimes[id] = max(i.expiryTimes[id], expiryTime)
}

func (i *incident) expireHosts(now env.Instant) {
	maps.DeleteFunc(i.expiryTimes, func(_ protocol.NodeID, expiryTime env.Instant) bool { return now >= expiryTime })
}

func (i *incident) isActive() bool { return len(i.expiryTimes) > maxIndependentFaults }

// delaysEviction reports whether host, which heartbeats, must stay in the view for now.
func (i *incident) delaysEviction(host *peer, now env.Instant) bool {
	return i.isActive() && (host.partitionedFor < incidentPartitionTimeout || now < i.nextEvictionTime)
}
