package membership

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// BaseWeight is the weight of every host that a deploy does not prefer, so that
	// a delta has to list only the preferred ones.
	BaseWeight = 100
	// RelapsedWeight replaces BaseWeight for a host whose faults recur.
	RelapsedWeight = BaseWeight / 2
)

// ranking is the order in which a room prefers hosts.
type ranking struct {
	// salt selects an order that is independent of the room's usual one, unless it is zero.
	salt uint64
	// isEven limits the weights to the range from RelapsedWeight to BaseWeight.
	isEven bool
}

func (r ranking) getWeight(class *weightClass) uint32 {
	if r.isEven {
		return min(max(class.weight, RelapsedWeight), BaseWeight)
	}
	return class.weight
}

// hostPool holds the active hosts of one room type. It has at least one.
type hostPool struct {
	// If the pool has windows, ring is in the order of [hostring.SortHosts]. Otherwise windowSize
	// is len(ring), and ringIndexes is nil.
	ring        []*protocol.Member
	ringIndexes map[protocol.Incarnation]int
	windowSize  int
	classes     []weightClass
}

// weightClass holds the hosts of one weight. Within it the highest hash has the
// best score, so placement takes one logarithm per class instead of one per host.
type weightClass struct {
	weight     uint32
	candidates []candidate
}

type candidate struct {
	seed      uint64
	schema    uint32
	ringIndex int
	member    *protocol.Member
}

// PlaceRoom chooses a host for room by weighted rendezvous hashing, among the
// active hosts that run its type with at least minSchema and are not excluded.
// It returns nil if there is none. If the view has host windows, it leaves the room's window only if
// no host of that qualifies. A room in the cohort of a running rollout gets a regular host
// only if no canary host qualifies, and any other room gets a canary host only if [View.NeedsCanary].
func (v *View) PlaceRoom(room protocol.RoomID, minSchema uint32, excluded ...protocol.Incarnation) *protocol.Member {
	return v.placeRoom(room, minSchema, excludeHosts(excluded), ranking{})
}

// PlaceRoomAmong is like PlaceRoom, but chooses among the hosts for which isEligible is true.
// It does not leave the room's window, or fall back to a regular host if the room has a canary host that is not eligible.
func (v *View) PlaceRoomAmong(room protocol.RoomID, minSchema uint32, isEligible func(protocol.Incarnation) bool) *protocol.Member {
	pool := v.findPool(room)
	if pool == nil {
		return nil
	}
	return pool.chooseInWindow(room, pool.windowSize, minSchema, isEligible, ranking{})
}

// findPool returns the hosts among which room belongs, or nil.
func (v *View) findPool(room protocol.RoomID) *hostPool {
	if v.HasCanaryFor(room) {
		return v.canariesByRoomType[room.Type()]
	}
	return v.byRoomType[room.Type()]
}

// MayRun reports whether host may acquire room, as far as rollouts are concerned.
func (v *View) MayRun(host *protocol.Member, room protocol.RoomID) bool {
	return !host.IsCanary || v.Rollout.Assigns(room, host.Build)
}

// HasActiveCanary reports whether a rollout is running, and its build has an active host.
func (v *View) HasActiveCanary() bool { return len(v.canariesByRoomType) > 0 }

// HasCanaryFor reports whether room is in the cohort of a running rollout, and an active canary host runs its type.
func (v *View) HasCanaryFor(room protocol.RoomID) bool {
	return v.HasActiveCanary() && v.canariesByRoomType[room.Type()] != nil && v.Rollout.Cohort.Contains(room)
}

func excludeHosts(excluded []protocol.Incarnation) (isEligible func(protocol.Incarnation) bool) {
	return func(host protocol.Incarnation) bool { return !slices.Contains(excluded, host) }
}

// PlaceRoomEvenly is like PlaceRoom, but ignores a deploy's preference. The few hosts
// that it prefers can neither redirect the joins of a whole fleet, nor bear a takeover.
//
// lastOwner is zero if it is unknown. Each other value selects an independent order of the hosts, so the rooms of a
// failed host spread evenly however they came there. Suppose that a deploy has moved all rooms of host A to host B, which
// then fails. In their usual order, all of them would return to A.
func (v *View) PlaceRoomEvenly(
	room protocol.RoomID, minSchema uint32, lastOwner protocol.Incarnation, excluded ...protocol.Incarnation,
) *protocol.Member {
	return v.placeRoom(room, minSchema, excludeHosts(excluded), ranking{salt: mixBits(uint64(lastOwner)), isEven: true})
}

func (v *View) placeRoom(room protocol.RoomID, minSchema uint32, isEligible func(protocol.Incarnation) bool, order ranking) *protocol.Member {
	if v.HasCanaryFor(room) {
		if host := v.canariesByRoomType[room.Type()].chooseHost(room, minSchema, isEligible, order); host != nil {
			return host
		}
	}
	if v.NeedsCanary(room, minSchema) {
		return v.schemas.revertingCanaries[room.Type()].chooseHost(room, minSchema, isEligible, order)
	}
	return v.byRoomType[room.Type()].chooseHost(room, minSchema, isEligible, order)
}

// chooseHost doubles the room's window until a host qualifies, because the nearest hosts are the likeliest to be linked.
// A nil pool has no hosts.
func (p *hostPool) chooseHost(room protocol.RoomID, minSchema uint32, isEligible func(protocol.Incarnation) bool, order ranking) *protocol.Member {
	if p == nil {
		return nil
	}
	for windowSize := p.windowSize; ; windowSize *= 2 {
		if host := p.chooseInWindow(room, windowSize, minSchema, isEligible, order); host != nil || windowSize >= len(p.ring) {
			return host
		}
	}
}

func (p *hostPool) chooseInWindow(
	room protocol.RoomID, windowSize int, minSchema uint32, isEligible func(protocol.Incarnation) bool, order ranking,
) *protocol.Member {
	roomHash := room.Hash()
	window := hostring.GetWindow(roomHash, windowSize, len(p.ring))
	var best *protocol.Member
	var bestScore float64
	for _, class := range p.classes {
		var winner *protocol.Member
		var highestHash uint64
		for _, host := range class.candidates {
			if !window.Contains(host.ringIndex) {
				continue
			}
			hash := mixBits(roomHash ^ order.salt ^ host.seed)
			if hash >= highestHash && host.schema >= minSchema && isEligible(host.member.Incarnation) {
				winner, highestHash = host.member, hash
			}
		}
		if winner == nil {
			continue
		}
		score := float64(order.getWeight(&class)) / -math.Log((float64(highestHash>>12)+0.5)/(1<<52))
		if score > bestScore {
			best, bestScore = winner, score
		}
	}
	return best
}

// indexHosts groups the active hosts by room type.
func indexHosts(hosts []*protocol.Member, hasWindows bool) map[string]*hostPool {
	hostsByType := make(map[string][]*protocol.Member)
	for _, host := range hosts {
		if host.State != protocol.MemberActive {
			continue
		}
		for _, roomType := range host.RoomTypes {
			hostsByType[roomType.Name] = append(hostsByType[roomType.Name], host)
		}
	}
	pools := make(map[string]*hostPool)
	for typeName, hosts := range hostsByType {
		pools[typeName] = newHostPool(typeName, hosts, hasWindows)
	}
	return pools
}

// newHostPool groups hosts, which run typeName, by weight. A zero weight counts as 1.
func newHostPool(typeName string, hosts []*protocol.Member, hasWindows bool) *hostPool {
	p := &hostPool{ring: hosts, windowSize: len(hosts)}
	if hasWindows && len(hosts) > hostring.WindowSize {
		p.ring, p.windowSize = hostring.SortHosts(hosts), hostring.WindowSize
		p.ringIndexes = make(map[protocol.Incarnation]int, len(hosts))
		for ringIndex, host := range p.ring {
			p.ringIndexes[host.Incarnation] = ringIndex
		}
	}
	for ringIndex, host := range p.ring {
		weight := max(host.Weight, 1)
		classIndex := slices.IndexFunc(p.classes, func(class weightClass) bool { return class.weight == weight })
		if classIndex < 0 {
			classIndex, p.classes = len(p.classes), append(p.classes, weightClass{weight: weight})
		}
		typeIndex := slices.IndexFunc(host.RoomTypes, func(roomType protocol.RoomType) bool { return roomType.Name == typeName })
		class := &p.classes[classIndex]
		class.candidates = append(class.candidates, candidate{
			seed: xxhash.Sum64String(string(host.ID)), schema: host.RoomTypes[typeIndex].Schema, ringIndex: ringIndex, member: host,
		})
	}
	return p
}

// mixBits is the finalizer of SplitMix64. It maps zero to zero.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
