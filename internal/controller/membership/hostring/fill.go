package hostring

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// emptyHostPreference is the weight of an empty preferred host, relative to the sum of a window's other weights.
	// Those hosts then get 0.5% of the rooms that it could take.
	emptyHostPreference = 200
	// minWeight is that of a host which has no capacity left.
	minWeight = 0.1
	// fillIterationCount bounds the rounds that lower the weights of hosts which would get too many rooms.
	// An excess of 4% lowers a weight by that share per round, and it may have to fall by emptyHostPreference.
	fillIterationCount = 140
	// summedHostCount approximates WindowSize with a range that is symmetric around an index.
	summedHostCount = WindowSize + 1
)

// Load is a host's part in a deploy.
type Load struct {
	Host      *protocol.Member
	RoomCount float64
	// IsPreferred says that an active host should receive rooms.
	IsPreferred bool
}

// ComputeFillWeights returns the weights of the active hosts that may get rooms of sources, relative to the usual weight.
// They fill the preferred hosts up to meanRoomCount, and keep every host within maxRoomCount if its
// neighbors have the capacity. There must be more than [WindowSize] active hosts.
//
// A room stays in its window, so one level for the whole ring would not do. Suppose that three sources are near a single
// empty host. It must take only a third of their rooms, however many empty hosts there are elsewhere.
func ComputeFillWeights(active, sources []Load, meanRoomCount, maxRoomCount float64) map[*protocol.Member]float64 {
	ring := sortLoads(active)
	demands := estimateDemands(active, sources)
	weights := make([]float64, len(ring))
	for index, load := range ring {
		weights[index] = 1
		if load.IsPreferred {
			weights[index] = max(1, emptyHostPreference*WindowSize*(1-load.RoomCount/meanRoomCount))
		}
	}
	var roomsPerWeight []float64
	for range fillIterationCount {
		shares := sumWindows(weights)
		for index, weightSum := range shares {
			shares[index] = demands[index] / weightSum
		}
		roomsPerWeight = sumWindows(shares)
		for index, load := range ring {
			if roomsPerWeight[index] == 0 {
				continue
			}
			// A preference ends at the mean, which leaves a margin for the errors of the estimate.
			preferredLimit := max(1, (meanRoomCount-load.RoomCount)/roomsPerWeight[index])
			capacityLimit := max(minWeight, (maxRoomCount-load.RoomCount)/roomsPerWeight[index])
			weights[index] = min(weights[index], preferredLimit, capacityLimit)
		}
	}
	weightsByHost := make(map[*protocol.Member]float64)
	for index, load := range ring {
		if roomsPerWeight[index] > 0 {
			weightsByHost[load.Host] = weights[index]
		}
	}
	return weightsByHost
}

// estimateDemands returns the number of rooms that leave sources, at each index of the ring of active.
// It assumes that those rooms were placed while both kinds of hosts were on the ring.
func estimateDemands(active, sources []Load) []float64 {
	demands := make([]float64, len(active))
	earlierRing := sortLoads(slices.Concat(active, sources))
	for index, load := range earlierRing {
		if slices.Contains(sources, load) {
			demands[index*len(active)/len(earlierRing)] += load.RoomCount / summedHostCount
		}
	}
	return sumWindows(demands)
}

func sortLoads(loads []Load) (sorted []Load) {
	hosts, loadsByHost := make([]*protocol.Member, len(loads)), make(map[*protocol.Member]Load)
	for index, load := range loads {
		hosts[index], loadsByHost[load.Host] = load.Host, load
	}
	for _, host := range SortHosts(hosts) {
		sorted = append(sorted, loadsByHost[host])
	}
	return sorted
}

// sumWindows returns, for each index of a ring, the sum of the summedHostCount values around it.
func sumWindows(values []float64) []float64 {
	prefixSums := make([]float64, len(values)+summedHostCount+1)
	for index := range len(values) + summedHostCount {
		prefixSums[index+1] = prefixSums[index] + values[(index+len(values)-summedHostCount/2)%len(values)]
	}
	sums := make([]float64, len(values))
	for index := range sums {
		sums[index] = prefixSums[index+summedHostCount] - prefixSums[index]
	}
	return sums
}
