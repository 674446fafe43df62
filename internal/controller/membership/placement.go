package membership

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// weightClass holds the hosts of one weight. Within it the highest hash has the
// best score, so placement takes one logarithm per class instead of one per host.
type weightClass struct {
	weight     uint32
	candidates []candidate
}

type candidate struct {
	seed   uint64
	schema uint32
	member *protocol.Member
}

// PlaceRoom chooses a host for room by weighted rendezvous hashing, among the
// active hosts that run its type with at least minSchema and are not excluded.
// It returns nil if there is none. A room in the cohort of a running rollout gets a regular host
// only if no canary host qualifies, and any other room never gets a canary host.
func (v *View) PlaceRoom(room protocol.RoomID, minSchema uint32, excluded ...protocol.Incarnation) *protocol.Member {
	return v.placeRoom(room, minSchema, excludeHosts(excluded), true)
}

// PlaceRoomAmong is like PlaceRoom, but chooses among the hosts for which isEligible is true.
// It does not fall back to a regular host if the room has a canary host that is not eligible.
func (v *View) PlaceRoomAmong(room protocol.RoomID, minSchema uint32, isEligible func(protocol.Incarnation) bool) *protocol.Member {
	hosts := v.byRoomType
	if v.HasCanaryFor(room) {
		hosts = v.canariesByRoomType
	}
	return chooseHost(hosts[room.Type()], room, minSchema, isEligible, true)
}

// MayRun reports whether host may acquire room, as far as rollouts are concerned.
func (v *View) MayRun(host *protocol.Member, room protocol.RoomID) bool {
	return !host.IsCanary || v.Rollout.Assigns(room, host.Build)
}

// HasActiveCanary reports whether a rollout is running, and its build has an active host.
func (v *View) HasActiveCanary() bool { return len(v.canariesByRoomType) > 0 }

// HasCanaryFor reports whether room is in the cohort of a running rollout, and an active canary host runs its type.
func (v *View) HasCanaryFor(room protocol.RoomID) bool {
	return v.HasActiveCanary() && len(v.canariesByRoomType[room.Type()]) > 0 && v.Rollout.Cohort.Contains(room)
}

func excludeHosts(excluded []protocol.Incarnation) (isEligible func(protocol.Incarnation) bool) {
	return func(host protocol.Incarnation) bool { return !slices.Contains(excluded, host) }
}

// PlaceRoomEvenly is like PlaceRoom, but ignores the weights. It suits a room that probably has
// an owner, because the few hosts that a deploy prefers cannot redirect the joins of a whole fleet.
func (v *View) PlaceRoomEvenly(room protocol.RoomID, excluded ...protocol.Incarnation) *protocol.Member {
	return v.placeRoom(room, 0, excludeHosts(excluded), false)
}

func (v *View) placeRoom(room protocol.RoomID, minSchema uint32, isEligible func(protocol.Incarnation) bool, isWeighted bool) *protocol.Member {
	if v.HasCanaryFor(room) {
		if host := chooseHost(v.canariesByRoomType[room.Type()], room, minSchema, isEligible, isWeighted); host != nil {
			return host
		}
	}
	return chooseHost(v.byRoomType[room.Type()], room, minSchema, isEligible, isWeighted)
}

func chooseHost(classes []weightClass, room protocol.RoomID, minSchema uint32, isEligible func(protocol.Incarnation) bool, isWeighted bool) *protocol.Member {
	roomHash := room.Hash()
	var best *protocol.Member
	var bestScore float64
	for _, class := range classes {
		var winner *protocol.Member
		var highestHash uint64
		for _, host := range class.candidates {
			hash := mixBits(roomHash ^ host.seed)
			if hash >= highestHash && host.schema >= minSchema && isEligible(host.member.Incarnation) {
				winner, highestHash = host.member, hash
			}
		}
		if winner == nil {
			continue
		}
		score := (float64(highestHash>>12) + 0.5) / (1 << 52)
		if isWeighted {
			score = float64(class.weight) / -math.Log(score)
		}
		if score > bestScore {
			best, bestScore = winner, score
		}
	}
	return best
}

// indexHosts groups the active hosts by room type and weight. A zero weight counts as 1.
func indexHosts(hosts []*protocol.Member) map[string][]weightClass {
	byRoomType := make(map[string][]weightClass)
	for _, host := range hosts {
		if host.State != protocol.MemberActive {
			continue
		}
		weight, seed := max(host.Weight, 1), xxhash.Sum64String(string(host.ID))
		for _, roomType := range host.RoomTypes {
			classes := byRoomType[roomType.Name]
			index := slices.IndexFunc(classes, func(class weightClass) bool { return class.weight == weight })
			if index < 0 {
				index, classes = len(classes), append(classes, weightClass{weight: weight})
				byRoomType[roomType.Name] = classes
			}
			classes[index].candidates = append(classes[index].candidates, candidate{seed, roomType.Schema, host})
		}
	}
	return byRoomType
}

// mixBits is the finalizer of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
