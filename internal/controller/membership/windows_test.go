package membership

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func buildZonedHosts(hostCount, zoneCount int) (hosts []protocol.Member) {
	for index := range hostCount {
		hosts = append(hosts, protocol.Member{
			ID: protocol.NodeID(fmt.Sprint("host-", index)), Role: protocol.RoleHost, Incarnation: protocol.Incarnation(index + 1),
			Zone: fmt.Sprint("zone-", index%zoneCount), RoomTypes: []protocol.RoomType{{Name: "board", Schema: 1}},
		})
	}
	return hosts
}

func buildWindowedView(hosts []protocol.Member) *View {
	return NewView(&protocol.View{Members: hosts, HasHostWindows: true})
}

func listBoards(count int) (rooms []protocol.RoomID) {
	for index := range count {
		rooms = append(rooms, protocol.RoomID(fmt.Sprint("board/", index)))
	}
	return rooms
}

// isPredialed reports whether, in view, the loop that serves room dials host in advance.
func isPredialed(view *View, room protocol.RoomID, host *protocol.Member, loopCount int) bool {
	return view.NeedsPredial(view.FindByID(host.ID), hostring.SelectLoop(room.Hash(), loopCount), loopCount)
}

func countPredials(view *View, loopCount int) (count int) {
	for loopIndex := range loopCount {
		count += slicesx.Count(view.ListMembers(protocol.RoleHost), func(host *protocol.Member) bool {
			return view.NeedsPredial(host, loopIndex, loopCount)
		})
	}
	return count
}

func TestWindowsBoundTheLinksOfAGateway(t *testing.T) {
	hosts := buildZonedHosts(600, 3)
	assert.LessOrEqual(t, countPredials(buildWindowedView(hosts), 24), 600*24/5)
	assert.Equal(t, 600*4, countPredials(buildWindowedView(hosts), 4), "a gateway of few loops dials every host")
	assert.Equal(t, 600*24, countPredials(NewView(&protocol.View{Members: hosts}), 24), "so does any gateway without windows")
}

func TestWindowsDoNotChangeASmallCluster(t *testing.T) {
	hosts := buildZonedHosts(hostring.WindowSize, 3)
	windowed, plain := buildWindowedView(hosts), NewView(&protocol.View{Members: hosts})
	for _, room := range listBoards(1000) {
		require.Equal(t, plain.PlaceRoom(room, 0), windowed.PlaceRoom(room, 0))
	}
	assert.Equal(t, len(hosts)*24, countPredials(windowed, 24))
}

func TestRoomsGoToPredialedHostsAfterALoss(t *testing.T) {
	tests := map[string]struct {
		zoneCount int
		isLost    func(index int) bool
	}{
		"no host":                {3, func(int) bool { return false }},
		"one host":               {3, func(index int) bool { return index == 7 }},
		"a zone of three":        {3, func(index int) bool { return index%3 == 1 }},
		"a zone of two":          {2, func(index int) bool { return index%2 == 1 }},
		"a quarter without zone": {1, func(index int) bool { return index%4 == 1 }},
	}
	for name, test := range tests {
		for _, hostCount := range []int{41, 100, 306, 600} {
			hosts := buildZonedHosts(hostCount, test.zoneCount)
			survivors := slicesx.Filter(hosts, func(host protocol.Member) bool { return !test.isLost(int(host.Incarnation) - 1) })
			before, after := buildWindowedView(hosts), buildWindowedView(survivors)
			for _, room := range listBoards(3000) {
				for _, loopCount := range []int{1, 7, 8, 13, 24, 64} {
					if host := after.PlaceRoom(room, 0); !isPredialed(before, room, host, loopCount) {
						t.Fatalf("loss of %s among %d hosts: with %d loops, %s has no link to %s", name, hostCount, loopCount, room, host.ID)
					}
				}
			}
		}
	}
}

func TestWindowsSpreadRoomsEvenly(t *testing.T) {
	const hostCount, roomsPerHost = 120, 1000
	hosts := buildZonedHosts(hostCount, 3)
	before, after := buildWindowedView(hosts), buildWindowedView(hosts[1:])
	roomCounts, takeoverCounts := map[protocol.NodeID]int{}, map[protocol.NodeID]int{}
	for _, room := range listBoards(hostCount * roomsPerHost) {
		owner := before.PlaceRoom(room, 0).ID
		roomCounts[owner]++
		if owner == hosts[0].ID {
			takeoverCounts[after.PlaceRoomEvenly(room, 0, 0).ID]++
		}
	}
	require.Len(t, roomCounts, hostCount)
	for id, count := range roomCounts {
		assert.InEpsilon(t, roomsPerHost, count, 0.12, id)
	}
	assert.Greater(t, len(takeoverCounts), hostring.WindowSize)
	assert.Less(t, slices.Max(slices.Collect(maps.Values(takeoverCounts))), roomsPerHost/20)
}

func TestRoomLeavesItsWindowOnlyIfNoHostOfItQualifies(t *testing.T) {
	hosts := buildZonedHosts(300, 3)
	upgraded := &hosts[5]
	upgraded.RoomTypes[0].Schema = 2
	view, outsideCount := buildWindowedView(hosts), 0
	for _, room := range listBoards(300) {
		require.False(t, view.IsOutsideWindow(room, view.PlaceRoom(room, 1).Incarnation))
		require.Equal(t, upgraded, view.PlaceRoom(room, 2))
		require.Nil(t, view.PlaceRoom(room, 3))
		if view.IsOutsideWindow(room, upgraded.Incarnation) {
			outsideCount++
			require.Nil(t, view.PlaceRoomAmong(room, 2, excludeHosts(nil)))
		}
	}
	assert.Positive(t, outsideCount)
}

func TestCanariesAndRareTypesHaveTheirOwnRings(t *testing.T) {
	hosts := buildZonedHosts(400, 3)
	for index := range 100 {
		hosts[index].IsCanary, hosts[index].Build = true, "next"
	}
	hosts[399].RoomTypes = append(hosts[399].RoomTypes, protocol.RoomType{Name: "rare"})
	rollout := &protocol.Rollout{Build: "next", State: protocol.RolloutRunning, Cohort: protocol.Cohort{BasisPoints: protocol.MaxBasisPoints / 2}}
	beforeRollout := buildWindowedView(hosts)
	view := NewView(&protocol.View{Members: hosts, HasHostWindows: true, Rollout: rollout})
	for index, room := range listBoards(2000) {
		host := view.PlaceRoom(room, 0)
		require.Equal(t, rollout.Cohort.Contains(room), host.IsCanary)
		require.True(t, isPredialed(view, room, host, 24))
		require.True(t, isPredialed(beforeRollout, room, host, 24))
		require.True(t, isPredialed(view, protocol.RoomID(fmt.Sprint("rare/", index)), &hosts[399], 24))
	}
}

func TestHostsThatAreNotDistantShareManyRooms(t *testing.T) {
	hosts := buildZonedHosts(200, 3)
	view, source := buildWindowedView(hosts), hosts[0].Incarnation
	rooms := slicesx.Filter(listBoards(60_000), func(room protocol.RoomID) bool { return view.PlaceRoom(room, 0).Incarnation == source })
	neighbors := slicesx.Filter(hosts[1:], func(host protocol.Member) bool { return !view.AreDistant(source, host.Incarnation) })
	assert.Len(t, neighbors, hostring.WindowSize)
	for _, target := range neighbors {
		movableCount := slicesx.Count(rooms, func(room protocol.RoomID) bool { return !view.IsOutsideWindow(room, target.Incarnation) })
		assert.Greater(t, movableCount, len(rooms)*2/5)
	}
}
