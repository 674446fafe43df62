package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const memoryLimit = 100 << 20

type isConfirmedByRoom = map[protocol.RoomID]bool

func indexRooms(rooms []protocol.IsolatedRoom) isConfirmedByRoom {
	index := isConfirmedByRoom{}
	for _, entry := range rooms {
		index[entry.Room] = entry.IsConfirmed
	}
	return index
}

func newAnalyzer(roomInTurn *protocol.RoomID) *analyzer {
	return &analyzer{maxMemoryBytes: memoryLimit, listRunningRooms: func() (inTurn, inTask []protocol.RoomID) {
		return []protocol.RoomID{*roomInTurn}, []protocol.RoomID{"a/task"}
	}, listRecentRooms: func() []protocol.RoomID { return nil }, listTurns: func() []evidence.Turn { return []evidence.Turn{{Room: *roomInTurn}} }}
}

func TestExitConfirmsOnlyTheRoomThatTheCrashReportNames(t *testing.T) {
	a := newAnalyzer(new(protocol.RoomID("a/turn")))
	for crash, expected := range map[evidence.Crash]isConfirmedByRoom{
		{}:                               {"a/turn": false, "a/task": false},
		{Cause: "panic"}:                 {"a/turn": false, "a/task": false},
		{Cause: "panic", Room: "a/task"}: {"a/task": true},
		{Cause: "panic", Room: "a/idle"}: {"a/idle": true, "a/turn": false, "a/task": false},
	} {
		require.Equal(t, expected, indexRooms(a.analyzeExit(crash)), crash)
	}
}

func TestOnlyAnUnattributedCrashSuspectsTheRoomsThatRanLast(t *testing.T) {
	a, recent := newAnalyzer(new(protocol.RoomID("a/turn"))), []protocol.RoomID{"a/turn"}
	for index := range 2 * maxRecentSuspects {
		recent = append(recent, protocol.RoomID(fmt.Sprint("a/", index)))
	}
	a.listRecentRooms = func() []protocol.RoomID { return recent }
	suspects := a.analyzeExit(evidence.Crash{Cause: "panic"})
	require.Len(t, suspects, maxRecentSuspects+1)
	require.Subset(t, indexRooms(suspects), isConfirmedByRoom{"a/turn": false, "a/task": false, "a/0": false})
	for _, crash := range []evidence.Crash{{}, {Cause: "SIGQUIT"}, {Cause: "panic", Room: "a/idle"}} {
		require.NotContains(t, indexRooms(a.analyzeExit(crash)), protocol.RoomID("a/0"), crash)
	}
}

func TestStallAloneMakesNoSuspects(t *testing.T) {
	a, start := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
	heartbeat := evidence.Heartbeat{Count: 1, StackBytes: 2 * minStackJumpBytes}
	require.Empty(t, a.addSample(start, heartbeat, 0))
	require.Empty(t, a.addSample(start.Add(time.Minute), heartbeat, memoryLimit))
}

func TestSuspectsOfAStallAreWithdrawnWhenItEnds(t *testing.T) {
	a, start := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
	a.maxMemoryBytes = 4 * minStallGrowthBytes
	require.Empty(t, a.addSample(start, evidence.Heartbeat{Count: 1}, 0))
	require.Len(t, a.addSample(start.Add(stallTimeout), evidence.Heartbeat{Count: 1}, minStallGrowthBytes), 2)
	require.Empty(t, a.addSample(start.Add(2*stallTimeout), evidence.Heartbeat{Count: 2}, minStallGrowthBytes))
}

func TestSlowCopyMakesSuspectsOnlyIfOneTurnKeepsGrowingInAStall(t *testing.T) {
	const sampleInterval, stallIndex = 50 * time.Millisecond, 10
	for name, test := range map[string]struct{ isPaused, hasShortTurns, isTurnOld, expectsSuspects bool }{
		"slow copy":                      {expectsSuspects: true},
		"pause after a large allocation": {isPaused: true},
		"starved takeover":               {hasShortTurns: true},
		"long turn of a starved host":    {isTurnOld: true},
	} {
		a, start := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
		var suspects []protocol.IsolatedRoom
		memoryBytes := minGrowthBytes
		if test.isTurnOld {
			a.addSample(start.Add(-10*time.Second), evidence.Heartbeat{Host: 1}, memoryBytes)
		}
		for index := range stallIndex + int(stallTimeout/sampleInterval) + 1 {
			if test.hasShortTurns {
				a.listTurns = func() []evidence.Turn { return []evidence.Turn{{Room: "a/turn", Number: uint64(index)}} }
			}
			if !test.isPaused || index <= stallIndex+2 { // A pause can begin just before a heartbeat is due.
				memoryBytes += 5 << 20
			}
			suspects = a.addSample(start.Add(time.Duration(index)*sampleInterval), evidence.Heartbeat{Count: uint64(min(index, stallIndex))}, memoryBytes)
		}
		require.Equal(t, test.expectsSuspects, len(suspects) > 0, name)

		end, heartbeat := start.Add(time.Second), evidence.Heartbeat{Count: stallIndex + 1}
		require.Equal(t, suspects, a.addSample(end, heartbeat, memoryBytes), "%s: after the stall", name)
		a.listTurns = func() []evidence.Turn { return nil }
		require.Empty(t, a.addSample(end, heartbeat, memoryBytes), "%s: after the turn", name)
	}
}

func TestDeepRecursionMakesSuspectsUntilTheHostHasSurvivedIt(t *testing.T) {
	a, start := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
	require.Empty(t, a.addSample(start, evidence.Heartbeat{Count: 1}, 0))
	heartbeat := evidence.Heartbeat{Count: 2, StackBytes: minStackJumpBytes}
	require.Len(t, a.addSample(start, heartbeat, 0), 2)
	require.Len(t, a.addSample(start.Add(time.Minute), heartbeat, 0), 2)
	heartbeat.Count++
	require.Empty(t, a.addSample(start.Add(time.Minute), heartbeat, 0))
}

func TestStacksOfNewGoroutinesMakeNoSuspects(t *testing.T) {
	a, start := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
	require.Empty(t, a.addSample(start, evidence.Heartbeat{Count: 1}, 0))
	require.Empty(t, a.addSample(start, evidence.Heartbeat{Count: 2, GoroutineCount: 10_000, StackBytes: 10_000 * 32 << 10}, 0))
}

func TestRoomThatLeaksIsSuspectedWhileItIsIdle(t *testing.T) {
	room := protocol.RoomID("a/leak")
	a := newAnalyzer(&room)
	for memoryBytes := 0; memoryBytes <= memoryLimit; memoryBytes += memoryLimit / 10 {
		require.Empty(t, a.addSample(time.Time{}, evidence.Heartbeat{}, memoryBytes))
	}
	room = "a/other"
	require.Contains(t, indexRooms(a.addSample(time.Time{}, evidence.Heartbeat{}, memoryLimit+1)), protocol.RoomID("a/leak"))
}

func listNumberedRooms(count int) (rooms []protocol.RoomID) {
	for index := range count {
		rooms = append(rooms, protocol.RoomID(fmt.Sprint("a/", index)))
	}
	return rooms
}

func TestUnattributedCrashSuspectsABoundedNumberOfRooms(t *testing.T) {
	a, start := newAnalyzer(new(protocol.RoomID("a/0"))), time.Now()
	a.listRecentRooms = func() []protocol.RoomID { return listNumberedRooms(3000) }
	for second := range uint64(3) {
		a.addSample(start.Add(time.Duration(second)*time.Second), evidence.Heartbeat{Count: second}, 0)
	}
	require.Equal(t, 257, len(a.analyzeExit(evidence.Crash{Cause: "panic"})))
}

func TestExitAndMemoryLimitSuspectTheRoomsThatRanLastOnlyOutsideTurns(t *testing.T) {
	for _, inTurn := range [][]protocol.RoomID{nil, {"a/turn"}} {
		a := newAnalyzer(new(protocol.RoomID("a/turn")))
		a.listRunningRooms = func() (_, inTask []protocol.RoomID) { return inTurn, nil }
		a.listRecentRooms = func() []protocol.RoomID { return []protocol.RoomID{"a/idle"} }
		for _, suspects := range [][]protocol.IsolatedRoom{
			a.addSample(time.Now(), evidence.Heartbeat{}, memoryLimit+1), a.analyzeExit(evidence.Crash{Cause: "exit status 3"}),
		} {
			require.Len(t, suspects, 1)
			require.Equal(t, inTurn == nil, suspects[0].GetEvidence() == protocol.EvidenceRecentTurn)
		}
	}
}

func TestHostThatSurvivesAGrowingTurnRefutesItsSuspects(t *testing.T) {
	const sampleInterval = 50 * time.Millisecond
	for growthBytes, expectsRefutation := range map[int]bool{5 << 20: true, minStallGrowthBytes: false} {
		a, now := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
		a.maxMemoryBytes = 1 << 40
		memoryBytes := 0
		for range 10 {
			now, memoryBytes = now.Add(sampleInterval), memoryBytes+growthBytes
			a.addSample(now, evidence.Heartbeat{Count: 1}, memoryBytes)
		}
		suspects := a.addSample(now, evidence.Heartbeat{Count: 2}, memoryBytes)
		require.NotEmpty(t, suspects)
		require.Empty(t, a.refutedCause, "the turn is still running")

		a.listTurns = func() []evidence.Turn { return nil }
		for range 2 {
			require.Empty(t, a.addSample(now, evidence.Heartbeat{Count: 3}, memoryBytes))
			require.Equal(t, expectsRefutation, a.refutedCause == suspects[0].Cause, growthBytes)
		}
		a.analyzeExit(evidence.Crash{})
		require.Empty(t, a.refutedCause)
	}
}

func TestOnlyAFailureOfTheHostsOwnCodeWithoutARoomReportsRecentRooms(t *testing.T) {
	newBusyAnalyzer := func() *analyzer {
		a := newAnalyzer(new(protocol.RoomID("a/turn")))
		a.listRecentRooms = func() []protocol.RoomID { return listNumberedRooms(2 * protocol.MaxIsolatedRooms) }
		return a
	}
	for crash, expectedCount := range map[evidence.Crash]int{
		{}: 0, {Cause: "SIGQUIT"}: 0, {Cause: "panic", Room: "a/idle"}: 0,
		{Cause: "panic"}: protocol.MaxIsolatedRooms, {Cause: "exit status 3"}: protocol.MaxIsolatedRooms,
	} {
		a := newBusyAnalyzer()
		a.analyzeExit(crash)
		require.Len(t, a.recentRooms, expectedCount, crash)
	}
	a, start := newBusyAnalyzer(), time.Now()
	a.addSample(start, evidence.Heartbeat{}, 0)
	a.addSample(start.Add(time.Minute), evidence.Heartbeat{}, memoryLimit)
	require.Empty(t, a.recentRooms, "the host has only stalled")
	a.addSample(start.Add(time.Minute), evidence.Heartbeat{}, memoryLimit+1)
	require.Len(t, a.recentRooms, protocol.MaxIsolatedRooms)
}

// A starved host allocates 20 MiB/s, and is evicted below its memory limit. See journal/bugs/growing-slice-ends-two-hosts.md.
func TestSlowEndlessAllocationMakesSuspectsBeforeTheEviction(t *testing.T) {
	if knownissue.ExpectFailure(t, "the monitor has no suspect at the eviction") {
		return
	}
	const sampleInterval, stallIndex, evictionIndex = 50 * time.Millisecond, 60, 80
	a, start := newAnalyzer(new(protocol.RoomID("a/turn"))), time.Now()
	var suspects []protocol.IsolatedRoom
	for index := range evictionIndex {
		suspects = a.addSample(start.Add(time.Duration(index)*sampleInterval), evidence.Heartbeat{Count: uint64(min(index, stallIndex))}, index<<20)
	}
	require.Contains(t, indexRooms(suspects), protocol.RoomID("a/turn"), "the monitor has no suspect at the eviction")
}
