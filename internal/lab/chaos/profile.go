package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// schedulingDelay is allowed on top of each limit that a gateway enforces.
	schedulingDelay = 500 * time.Millisecond
	maxHandoffPause = protocol.HandoffDeadline + schedulingDelay
)

// profile is a family of schedules, with what the cluster promises under it.
type profile struct {
	kinds               []*faultKind
	roles               []protocol.Role
	maxConcurrentFaults int
	// keepsSocketsOpen makes any closed socket a failure.
	keepsSocketsOpen bool
	// keepsSessionsOpen does so for the sockets of roomd.v1 clients.
	keepsSessionsOpen bool
	// keepsBusyClients says that no client of a busy room leaves, so that the recipients of a held message remain.
	keepsBusyClients bool
	// connectionLosses applies to every client.
	connectionLosses workload.ConnectionLosses
	// maxPause bounds the time for which an open socket is owed a frame.
	maxPause time.Duration
	// faultDuration is zero for random durations.
	faultDuration time.Duration
}

var profiles = map[string]profile{
	"combined": {
		kinds:               faultKinds,
		roles:               devcluster.Roles,
		maxConcurrentFaults: 4,
		maxPause:            protocol.StallTimeout + schedulingDelay,
	},
	"single": {
		kinds:               selectKinds(faultKinds, "kill", "restart", "pause", "clock-step", "isolation"),
		roles:               []protocol.Role{protocol.RoleHost, protocol.RoleStore, protocol.RoleController},
		maxConcurrentFaults: 1,
		keepsSocketsOpen:    true,
		maxPause:            maxHandoffPause,
	},
	"lasting": {
		kinds:               lastingKinds,
		roles:               devcluster.Roles,
		maxConcurrentFaults: 1,
		keepsSocketsOpen:    true,
		maxPause:            maxHandoffPause,
		faultDuration:       protocol.StallTimeout + protocol.HandoffDeadline,
	},
	"gateway-deploy": {
		kinds:               selectKinds(faultKinds, "restart"),
		roles:               []protocol.Role{protocol.RoleGateway},
		maxConcurrentFaults: 1,
		keepsSessionsOpen:   true,
		maxPause:            maxHandoffPause,
	},
	"reconnect": {
		kinds:               faultKinds,
		roles:               []protocol.Role{protocol.RoleGateway, protocol.RoleHost},
		maxConcurrentFaults: 2,
		connectionLosses:    workload.ConnectionLosses{Interval: 3 * time.Second, Duration: 300 * time.Millisecond},
		maxPause:            protocol.StallTimeout + schedulingDelay,
	},
	"takeover": {
		kinds:               []*faultKind{lateOutputKind},
		roles:               []protocol.Role{protocol.RoleHost},
		maxConcurrentFaults: 1,
		keepsBusyClients:    true,
		maxPause:            protocol.StallTimeout + schedulingDelay,
	},
	"outage": {
		kinds:               selectKinds(faultKinds, "kill", "kill-role", "pause", "isolation"),
		roles:               []protocol.Role{protocol.RoleHost, protocol.RoleController},
		maxConcurrentFaults: 5,
		maxPause:            maxHandoffPause,
	},
}

// resolveProfile returns the named profile, limited to faultNames unless that is empty.
func resolveProfile(name string, faultNames []string) (*profile, error) {
	p, ok := profiles[name]
	if !ok {
		return nil, fmt.Errorf("--profile is %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(profiles)), ", "))
	}
	for _, faultName := range faultNames {
		if len(selectKinds(p.kinds, faultName)) == 0 {
			return nil, fmt.Errorf("--faults has %q, but --profile %s has only %s", faultName, name, formatKinds(p.kinds))
		}
	}
	if len(faultNames) > 0 {
		p.kinds = selectKinds(p.kinds, faultNames...)
	}
	return &p, nil
}

func selectKinds(kinds []*faultKind, names ...string) []*faultKind {
	return slices.DeleteFunc(slices.Clone(kinds), func(kind *faultKind) bool { return !slices.Contains(names, kind.name) })
}

func formatKinds(kinds []*faultKind) string {
	var names []string
	for _, kind := range kinds {
		names = append(names, kind.name)
	}
	return strings.Join(names, ", ")
}
