package hostring

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestFillWeightsGiveAnEmptyHostAboutTheMean(t *testing.T) {
	const hostCount, meanRoomCount, emptyIndex, distantIndex = 300, 1000, 100, 250
	var hosts []*protocol.Member
	for index := range hostCount {
		hosts = append(hosts, &protocol.Member{ID: protocol.NodeID(fmt.Sprint("host-", index))})
	}
	hosts = SortHosts(hosts)
	for _, sourceCount := range []int{2, 3, 5} {
		var active, sources []Load
		for index, host := range hosts {
			switch {
			case index == emptyIndex || index == distantIndex:
				active = append(active, Load{Host: host, IsPreferred: true})
			case index > emptyIndex && index <= emptyIndex+sourceCount:
				sources = append(sources, Load{Host: host, RoomCount: meanRoomCount})
			default:
				active = append(active, Load{Host: host, RoomCount: meanRoomCount})
			}
		}
		weights := ComputeFillWeights(active, sources, meanRoomCount, 1.15*meanRoomCount)
		share := weights[hosts[emptyIndex]] / (weights[hosts[emptyIndex]] + WindowSize - 1)
		assert.InEpsilon(t, meanRoomCount, share*float64(sourceCount*meanRoomCount), 0.15, "%d sources", sourceCount)
		assert.NotContains(t, weights, hosts[distantIndex], "no room can reach it, so a view need not list it")
	}
}
