package protocol

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// GatewayRoster lists the gateways that may be serving according to one view. A forced recovery must ask all of them.
// The roster of a later view replaces that of an earlier one.
type GatewayRoster struct {
	View ViewVersion
	// IDs is sorted and immutable.
	IDs []NodeID
}

func (r *GatewayRoster) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.View)
	wire.ListFunc(c, &r.IDs, wire.String)
}

// BuildGatewayRoster includes the evicted gateways, which still serve if they are only cut off.
func (v *View) BuildGatewayRoster() GatewayRoster {
	roster := GatewayRoster{View: v.Version}
	for index := range v.Members {
		if member := &v.Members[index]; member.Role == RoleGateway {
			roster.IDs = append(roster.IDs, member.ID)
		}
	}
	for _, eviction := range v.Evictions {
		if eviction.Member.Role == RoleGateway {
			roster.IDs = append(roster.IDs, eviction.Member.ID)
		}
	}
	slices.Sort(roster.IDs)
	return roster
}
