package link

import (
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// directory lists the nodes that accept links, and can therefore relay them.
type directory struct {
	members     []protocol.Member
	controllers []string
}

func acceptsLinks(member protocol.Member) bool { return member.Role != protocol.RoleGateway }

func (d *directory) hasAddress(address string) bool {
	return slices.Contains(d.controllers, address) ||
		slices.ContainsFunc(d.members, func(member protocol.Member) bool { return member.Address == address && acceptsLinks(member) })
}

// mayBeReachable reports whether another path to address could help. It cannot if the controller finds that node slow or down.
func (d *directory) mayBeReachable(address string) bool {
	for index := range d.members {
		if member := &d.members[index]; member.Address == address && acceptsLinks(*member) {
			return member.State != protocol.MemberDegraded && member.State != protocol.MemberDown
		}
	}
	return slices.Contains(d.controllers, address)
}

func (d *directory) isNodeDegraded(id protocol.NodeID) bool {
	return slices.ContainsFunc(d.members, func(member protocol.Member) bool { return member.ID == id && member.State == protocol.MemberDegraded })
}

// drawRelays returns the addresses of up to count nodes that may connect self with destination. The first and third are in the zone of
// neither, which avoids a cut between zones, and the second is a store, which avoids one from all hosts. The others are
// preferably on the machine of neither. A controller is no likelier than a member, or a large fleet's races would overload it.
func (d *directory) drawRelays(self protocol.NodeID, destination string, count int, random *rand.Rand) (relays []string) {
	var zones, machines []string
	isEnd := func(member *protocol.Member) bool { return member.ID == self || member.Address == destination }
	for index := range d.members {
		if member := &d.members[index]; isEnd(member) {
			zones, machines = append(zones, member.Zone), append(machines, member.Machine)
		}
	}
	var inOtherZones, onOtherMachines, stores, all []string
	for index := range d.members {
		member := &d.members[index]
		if isEnd(member) || !acceptsLinks(*member) || member.State != protocol.MemberActive {
			continue
		}
		all = append(all, member.Address)
		if !slices.Contains(machines, member.Machine) {
			onOtherMachines = append(onOtherMachines, member.Address)
			if member.Role == protocol.RoleStore {
				stores = append(stores, member.Address)
			}
		}
		if !slices.Contains(zones, member.Zone) {
			inOtherZones = append(inOtherZones, member.Address)
		}
	}
	drawFromFirstNonEmpty := func(lists ...[]string) {
		for _, list := range lists {
			list = slices.DeleteFunc(slices.Clone(list), func(address string) bool {
				return address == destination || slices.Contains(relays, address)
			})
			if len(list) > 0 {
				relays = append(relays, list[random.IntN(len(list))])
				return
			}
		}
	}
	drawFromFirstNonEmpty(inOtherZones, onOtherMachines, all)
	drawFromFirstNonEmpty(stores)
	drawFromFirstNonEmpty(inOtherZones)
	for range count - len(relays) {
		drawFromFirstNonEmpty(slices.Concat(onOtherMachines, d.controllers), all)
	}
	return relays
}
