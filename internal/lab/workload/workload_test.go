package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func loadBuiltin(t *testing.T, name string) *Workload {
	t.Helper()
	workload, err := Load(name)
	require.NoError(t, err)
	return workload
}

func TestBuiltinWorkloadsLoad(t *testing.T) {
	assert.Equal(t, []string{"costly-handlers", "flood", "hot-room", "small-rooms", "studio"}, ListBuiltinNames())
	for _, name := range ListBuiltinNames() {
		assert.Equal(t, name, loadBuiltin(t, name).Name)
	}
	_, err := Load("huge")
	assert.ErrorContains(t, err, `"huge" is neither a file nor one of costly-handlers, flood`)
}

func TestErrorsNameTheKey(t *testing.T) {
	const class = "classes: [{rooms: 1, sockets: 2}]\n"
	for _, test := range []struct{ text, expected string }{
		{"", "classes is"},
		{class + "speed: 3", "field speed not found"},
		{class + "duration: long", `in "duration: long"`},
		{class + "duration: -1s", `duration is "-1s"`},
		{"classes: [{sockets: 2}]", `classes[0].rooms is "0"`},
		{"classes: [{rooms: 1}]", `classes[0].sockets is "0"`},
		{"classes: [{rooms: 1, sockets: {min: 5, max: 2}}]", `classes[0].sockets.max is "2"`},
		{"classes: [{rooms: 1, sockets: {min: 1, median: 5, mean: 3, max: 9}}]", `classes[0].sockets.mean is "3"`},
		{"classes: [{rooms: 1, sockets: {mode: 5}}]", `key "mode" is not one of`},
		{"classes:\n- edit_size: big", `"big" is neither a number nor a size such as 10KiB, in "- edit_size: big"`},
		{"classes: [{rooms: 1, sockets: 2, edit_rate: .nan}]", `classes[0].edit_rate is "NaN"`},
		{`classes: [{rooms: 1, sockets: 2, children: ['a"b']}]`, "classes[0].children[0]"},
		{"classes: [{name: a, rooms: 1, sockets: 2}, {name: a, rooms: 1, sockets: 2}]", "classes[1].name"},
		{class + "schedule: [{action: explode}]", `schedule[0].action is "explode"`},
		{class + "schedule: [{action: steal-cpu, node: '*', share: 20, duration: 1s}]", `schedule[0].share is "20"`},
		{class + "schedule: [{at: 1h, action: deploy}]", "schedule[0].at"},
		{class + "schedule: [{action: pause, node: host-0}]", "schedule[0].duration"},
		{class + "schedule: [{at: 5s, action: pause, node: store-0, duration: 6s}]", "schedule[0].duration"},
	} {
		_, err := Parse([]byte(test.text))
		assert.ErrorContains(t, err, test.expected, test.text)
	}
}

func TestRankOffsetDividesTheRate(t *testing.T) {
	rooms := loadBuiltin(t, "small-rooms").PlanRooms(0, 1)
	totalRate := 0.0
	for _, room := range rooms {
		totalRate += room.EditRate
	}
	assert.InEpsilon(t, 5000, totalRate, 1e-9)
	assert.InEpsilon(t, (100.0+10)/(1+10), rooms[0].EditRate/rooms[99].EditRate, 1e-9)
}

func TestStudioHasItsStatedShape(t *testing.T) {
	const roomCount = 200_000
	workload := loadBuiltin(t, "studio")
	workload.Classes[0].RoomCount = roomCount
	var (
		socketCount, slowReaderCount, idleCount, totalSize float64
		sizes                                              []int
	)
	for _, room := range workload.PlanRooms(0, 1) {
		socketCount += float64(room.SocketCount)
		slowReaderCount += float64(room.SlowReaderCount)
		totalSize += float64(room.StateSize)
		sizes = append(sizes, room.StateSize)
		if room.EditRate == 0 {
			idleCount++
		}
	}
	slices.Sort(sizes)
	assert.InEpsilon(t, 4.5, socketCount/roomCount, 0.02)
	assert.InEpsilon(t, 0.01, slowReaderCount/socketCount, 0.1)
	assert.InEpsilon(t, 0.8, idleCount/roomCount, 0.001)
	assert.InEpsilon(t, 10<<10, sizes[roomCount/2], 0.03)
	assert.InEpsilon(t, 100<<10, totalSize/roomCount, 0.1)
	assert.Equal(t, 64<<20, sizes[roomCount-1])
}

func TestGeneratorsSplitTheRoomsEvenlyBySockets(t *testing.T) {
	workload := loadBuiltin(t, "hot-room")
	workload.FindClass("small").RoomCount = 2000
	remaining := map[Room]bool{}
	for _, room := range workload.PlanRooms(0, 1) {
		remaining[room] = true
	}
	for index := range 3 {
		socketCount := 0
		for _, room := range workload.PlanRooms(index, 3) {
			require.True(t, remaining[room], room.Name)
			delete(remaining, room)
			socketCount += room.SocketCount
		}
		assert.Equal(t, 5000, socketCount)
	}
	assert.Empty(t, remaining)
}

func TestRoomNamesCarryTheCPUCost(t *testing.T) {
	load, err := Parse([]byte("classes: [{rooms: 1, sockets: 1, cpu: {new: 2ms, edit: 200us}}, {rooms: 1, sockets: 1}]"))
	require.NoError(t, err)
	costly, plain := GetRoomID(load.Classes[0].GetRoomName(7)), GetRoomID(load.Classes[1].GetRoomName(7))
	require.Equal(t, CostlyTypeName, costly.Type())
	require.Equal(t, "whiteboard", plain.Type())
	cost, err := ParseCPUCost(costly.Name())
	require.NoError(t, err)
	require.Equal(t, CPUCost{New: 2 * time.Millisecond, Edit: 200 * time.Microsecond}, cost)
}
