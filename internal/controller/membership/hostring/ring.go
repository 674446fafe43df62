// Package hostring bounds the hosts that one gateway loop needs links to.
//
// The active hosts of a room type are evenly spaced on a ring, and a room's hash is a point on it. The room is placed
// among the [WindowSize] hosts nearest to that point, its window. Each loop of a gateway serves the rooms of one
// segment of the ring, and dials the hosts on and near that segment.
//
// The invariant is that a loop has dialed every host that is in the window of one of its rooms, or would be after
// the loss of a zone with up to half of the hosts. Suppose that there are 600 hosts, and that a gateway has 24 loops.
// Loop 2 serves the points from host 50 to host 74, and dials hosts 6 to 118. If host 60 fails, its rooms spread over
// hosts 40 to 80. If a zone of three fails, the windows of loop 2 grow to hosts 20 to 104.
//
// The ring is a function of the view, and only a hint: any host may own any room, and a loop dials any owner on demand.
// journal/host-windows.md has the alternatives and the measurements.
package hostring

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// WindowSize is the number of hosts among which a room is placed. A ring of up to that size restricts nothing.
	WindowSize = 40
	// predialMargin is the number of hosts that a loop dials on each side of its segment. It covers a window that
	// has doubled, and a few hosts by which the others shift.
	predialMargin = WindowSize + 4
	// MinLoopCount is the number of loops from which a gateway divides the ring. Fewer loops would save few links.
	MinLoopCount = 8
)

// SortHosts returns hosts in the order of the ring. That order is pseudorandom within a zone, so a host keeps about
// its position as others come and go. It interleaves the zones, so the loss of one thins the ring evenly.
func SortHosts(hosts []*protocol.Member) []*protocol.Member {
	type entry struct {
		host *protocol.Member
		hash uint64
		// position is the host's rank within its zone, as a fraction of the zone's size.
		position float64
	}
	entries := make([]entry, len(hosts))
	zoneSizes := make(map[string]int)
	for index, host := range hosts {
		entries[index] = entry{host: host, hash: xxhash.Sum64String(string(host.ID))}
		zoneSizes[host.Zone]++
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
	nextRanks := make(map[string]int)
	for index := range entries {
		zone := entries[index].host.Zone
		entries[index].position = (float64(nextRanks[zone]) + 0.5) / float64(zoneSizes[zone])
		nextRanks[zone]++
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.position, b.position) })
	sorted := make([]*protocol.Member, len(hosts))
	for index, entry := range entries {
		sorted[index] = entry.host
	}
	return sorted
}

// Arc is a range of consecutive indexes of a ring, which may wrap around.
type Arc struct {
	start, length, ringSize int
}

// newArc returns an arc of a ring that is not empty. start may be negative.
func newArc(start, length, ringSize int) Arc {
	return Arc{start: (start%ringSize + ringSize) % ringSize, length: length, ringSize: ringSize}
}

// Contains reports whether the arc includes the host at index.
func (a Arc) Contains(index int) bool {
	offset := index - a.start
	if offset < 0 {
		offset += a.ringSize
	}
	return offset < a.length
}

// GetWindow returns the windowSize hosts that are nearest to the room with roomHash.
func GetWindow(roomHash uint64, windowSize, ringSize int) Arc {
	return newArc(scaleHash(roomHash, ringSize)-windowSize/2, windowSize, ringSize)
}

// GetNeighbors returns the hosts that are in the windows of about half or more of the rooms of the host at hostIndex.
func GetNeighbors(hostIndex, ringSize int) Arc {
	return newArc(hostIndex-WindowSize/2, WindowSize+1, ringSize)
}

// SelectLoop returns the index of the gateway loop that serves the room with roomHash.
func SelectLoop(roomHash uint64, loopCount int) int {
	if loopCount < MinLoopCount {
		// Rooms hash to shards in the same way, and a drain moves them shard by shard, so their messages share writes.
		return int(roomHash % uint64(loopCount))
	}
	return scaleHash(roomHash, loopCount)
}

// GetPredialArc returns the hosts that the gateway loop at loopIndex dials in advance.
func GetPredialArc(loopIndex, loopCount, ringSize int) Arc {
	if loopCount < MinLoopCount {
		return newArc(0, ringSize, ringSize)
	}
	start := loopIndex * ringSize / loopCount
	end := ((loopIndex+1)*ringSize + loopCount - 1) / loopCount
	return newArc(start-predialMargin, end-start+2*predialMargin, ringSize)
}

// scaleHash maps hash to an index below count, and preserves the order of hashes.
func scaleHash(hash uint64, count int) int {
	index, _ := bits.Mul64(hash, uint64(count))
	return int(index)
}
