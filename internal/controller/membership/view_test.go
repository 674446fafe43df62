package membership

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func buildHosts(count int) (hosts []protocol.Member) {
	for index := range count {
		hosts = append(hosts, protocol.Member{
			ID: protocol.NodeID(fmt.Sprint("host-", index)), Role: protocol.RoleHost, Incarnation: protocol.Incarnation(index + 1),
			Weight: 100, RoomTypes: []protocol.RoomType{{Name: "board", Schema: 1}},
		})
	}
	return hosts
}

func formatRoomID(index int) protocol.RoomID { return protocol.RoomID(fmt.Sprint("board/", index)) }

func TestOnlyANewerViewProvesRemoval(t *testing.T) {
	view := NewView(&protocol.View{Version: 5, Members: buildHosts(1)})
	assert.False(t, view.IsRemoved(1, 4))
	assert.True(t, view.IsRemoved(2, 4))
	assert.False(t, view.IsRemoved(2, 6))
}

func TestPlacementFollowsWeights(t *testing.T) {
	hosts := buildHosts(4)
	hosts[2].Weight, hosts[3].Weight = 200, 600
	view, counts := NewView(&protocol.View{Members: hosts}), make(map[protocol.NodeID]int)
	for index := range 100_000 {
		counts[view.PlaceRoom(formatRoomID(index), 0).ID]++
	}
	for _, host := range hosts {
		assert.InEpsilon(t, 100*host.Weight, counts[host.ID], 0.03)
	}
}

func TestExcludingAHostEqualsRemovingItAndMovesOnlyItsRooms(t *testing.T) {
	hosts := buildHosts(10)
	hosts[5].Weight = 300
	before, after := NewView(&protocol.View{Members: hosts}), NewView(&protocol.View{Members: hosts[1:]})
	for index := range 1000 {
		room := formatRoomID(index)
		require.Equal(t, after.PlaceRoom(room, 0), before.PlaceRoom(room, 0, hosts[0].Incarnation))
		if host := before.PlaceRoom(room, 0); host.ID != hosts[0].ID {
			require.Equal(t, host, after.PlaceRoom(room, 0))
		}
	}
}

func TestPlacementChoosesOnlyEligibleHosts(t *testing.T) {
	hosts := buildHosts(4)
	hosts[0].State, hosts[0].RoomTypes[0].Schema = protocol.MemberDraining, 3
	hosts[1].RoomTypes[0] = protocol.RoomType{Name: "chat", Schema: 3}
	hosts[3].RoomTypes[0].Schema = 2
	view := NewView(&protocol.View{Members: hosts})
	for index := range 100 {
		require.Equal(t, hosts[3].ID, view.PlaceRoom(formatRoomID(index), 2).ID)
	}
	assert.Nil(t, view.PlaceRoom("board/a", 3))
	assert.Nil(t, view.PlaceRoom("unknown/a", 0))
}

func BenchmarkPlaceRoom(b *testing.B) {
	for _, weightCount := range []int{1, 300} {
		b.Run(fmt.Sprintf("300 hosts with %d weights", weightCount), func(b *testing.B) {
			hosts := buildHosts(300)
			var rooms []protocol.RoomID
			for index := range hosts {
				hosts[index].Weight += uint32(index % weightCount)
				rooms = append(rooms, formatRoomID(index))
			}
			view := NewView(&protocol.View{Members: hosts})
			for index := 0; b.Loop(); index++ {
				view.PlaceRoom(rooms[index%len(rooms)], 0)
			}
		})
	}
}

func BenchmarkApplyDeltaTo1000Members(b *testing.B) {
	base, err := (&protocol.ViewDelta{Version: 1, Members: buildHosts(1000)}).ApplyTo(new(protocol.View))
	require.NoError(b, err)
	delta := protocol.ViewDelta{Version: 2, Members: buildHosts(1)}
	for b.Loop() {
		view, _ := delta.ApplyTo(base)
		NewView(view)
	}
}

func TestCanaryHostsGetOnlyTheCohortOfTheirRunningRollout(t *testing.T) {
	hosts := buildHosts(5)
	for index, build := range []string{"new", "new", "other"} {
		hosts[index].Build, hosts[index].IsCanary, hosts[index].JoinedView = build, true, 9
		hosts[index].RoomTypes[0].Settings = (&protocol.TypeSettings{MaxMessageSize: 1}).Encode()
	}
	cohort := protocol.Cohort{BasisPoints: 3000}
	running := NewView(&protocol.View{Members: hosts, Rollout: &protocol.Rollout{Build: "new", Cohort: cohort}})
	aborted := NewView(&protocol.View{Members: hosts, Rollout: &protocol.Rollout{Build: "new", Cohort: cohort, State: protocol.RolloutAborted}})
	unstarted := NewView(&protocol.View{Members: hosts})
	require.Zero(t, maps.Collect(running.IterateTypeSettings())["board"].MaxMessageSize)
	for index := range 1000 {
		room := formatRoomID(index)
		require.False(t, unstarted.PlaceRoom(room, 0).IsCanary)
		require.Equal(t, unstarted.PlaceRoom(room, 0), aborted.PlaceRoom(room, 0))
		require.Equal(t, unstarted.PlaceRoom(room, 0), running.PlaceRoom(room, 0, 1, 2), "without its canary hosts, the cohort gets regular hosts")
		if cohort.Contains(room) {
			require.Equal(t, "new", running.PlaceRoomEvenly(room, 0, 0).Build)
			require.Equal(t, "new", running.PlaceRoom(room, 0, 1).Build)
			require.Nil(t, running.PlaceRoomAmong(room, 0, func(host protocol.Incarnation) bool { return host > 2 }))
		} else {
			require.Equal(t, unstarted.PlaceRoom(room, 0), running.PlaceRoom(room, 0))
			require.Nil(t, running.PlaceRoom(room, 0, 4, 5))
		}
	}
}

func TestTypeThatOnlyCanariesHaveGetsTheirSettings(t *testing.T) {
	hosts := buildHosts(1)
	hosts[0].IsCanary, hosts[0].RoomTypes[0].Settings = true, (&protocol.TypeSettings{MaxMessageSize: 1}).Encode()
	require.EqualValues(t, 1, maps.Collect(NewView(&protocol.View{Members: hosts}).IterateTypeSettings())["board"].MaxMessageSize)
}
