package monitor

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTimerThatFiresAfterHundredsOfOtherRoomsIsSuspected(t *testing.T) {
	if knownissue.ExpectFailure(t, "the timer's room is no suspect") {
		return
	}
	a := newAnalyzer(new(protocol.RoomID("a/0")))
	a.listRecentRooms = func() []protocol.RoomID { return append(listNumberedRooms(300), "a/timer") }
	isTimerRoom := func(entry protocol.IsolatedRoom) bool { return entry.Room == "a/timer" }
	require.True(t, slices.ContainsFunc(a.analyzeExit(evidence.Crash{Cause: "panic"}), isTimerRoom), "the timer's room is no suspect")
}

func TestTimerThatExitsDuringAnotherRoomsTurnIsSuspected(t *testing.T) {
	if knownissue.ExpectFailure(t, "the timer's room is no suspect") {
		return
	}
	a := newAnalyzer(new(protocol.RoomID("a/turn")))
	a.listRecentRooms = func() []protocol.RoomID { return []protocol.RoomID{"a/turn", "a/timer"} }
	suspects := indexRooms(a.analyzeExit(evidence.Crash{Cause: "exit status 3"}))
	require.Contains(t, suspects, protocol.RoomID("a/timer"), "the timer's room is no suspect")
}

func TestGoroutineThatLeaksDuringAnotherRoomsTurnIsSuspected(t *testing.T) {
	if knownissue.ExpectFailure(t, "the goroutine's room is no suspect") {
		return
	}
	a := newAnalyzer(new(protocol.RoomID("a/turn")))
	a.listRecentRooms = func() []protocol.RoomID { return []protocol.RoomID{"a/turn", "a/leak"} }
	suspects := indexRooms(a.addSample(time.Now(), evidence.Heartbeat{}, memoryLimit+1))
	require.Contains(t, suspects, protocol.RoomID("a/leak"), "the goroutine's room is no suspect")
}

// The controller finds such a room only among the rooms that two hosts report. See journal/bugs/goroutine-fault-on-busy-host-ends-every-host.md.
func TestTimerThatFiresAfterThousandsOfOtherRoomsIsReported(t *testing.T) {
	const failure = "the timer's room is not reported"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	a := newAnalyzer(new(protocol.RoomID("a/0")))
	a.listRecentRooms = func() []protocol.RoomID { return append(listNumberedRooms(protocol.MaxIsolatedRooms), "a/timer") }
	a.analyzeExit(evidence.Crash{Cause: "panic"})
	require.NotEmpty(t, a.recentRooms)
	require.True(t, slices.Contains(a.recentRooms, "a/timer"), failure)
}
