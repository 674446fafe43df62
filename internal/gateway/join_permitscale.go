package gateway

import (
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxPermitScale is reached when a third of the gateways are degraded, which is the controller's limit.
const maxPermitScale = 1.5

// getPermitScale returns the factor by which the gateways in service take over the permits of the degraded ones.
// The invariant is that together they have no more permits than all gateways would.
//
// Suppose that a zone heals while a quarter of the gateways are degraded, so that load balancers send them no client.
// Joins complete at the number of permits divided by their latency, and the rejoins would take a third longer.
func getPermitScale(view *membership.View, self *protocol.Member) float64 {
	if self.State != protocol.MemberActive {
		return 1
	}
	counts := map[protocol.MemberState]int{}
	for _, member := range view.ListMembers(protocol.RoleGateway) {
		counts[member.State]++
	}
	return min(1+float64(counts[protocol.MemberDegraded])/float64(counts[protocol.MemberActive]), maxPermitScale)
}
