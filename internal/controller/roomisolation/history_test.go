package roomisolation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOnlyRoomsOfTwoUnexplainedFailuresAreSuspected(t *testing.T) {
	start := time.Unix(1000, 0)
	confirmRoom := func(room protocol.RoomID, delay time.Duration) []protocol.IsolatedRoom {
		return []protocol.IsolatedRoom{{Room: room, IsConfirmed: true, Time: start.Add(delay).UnixMilli()}}
	}
	for name, test := range map[string]struct {
		secondHost     protocol.Incarnation
		delay          time.Duration
		isolated       []protocol.IsolatedRoom
		expectsSuspect bool
	}{
		"second failure":              {secondHost: 2, expectsSuspect: true},
		"after the suspects expire":   {secondHost: 2, delay: SuspectDuration, expectsSuspect: true},
		"unrelated confirmation":      {secondHost: 2, isolated: confirmRoom("a/other", time.Second), expectsSuspect: true},
		"earlier confirmation":        {secondHost: 2, isolated: confirmRoom("a/first", -time.Second), expectsSuspect: true},
		"first failure was explained": {secondHost: 2, isolated: confirmRoom("a/turn", time.Second)},
		"first failure has expired":   {secondHost: 2, delay: failureLifetime},
		"repeated report":             {secondHost: 1},
	} {
		var history failureHistory
		first := protocol.CrashEvidence{Host: 1, Rooms: []protocol.IsolatedRoom{{Room: "a/turn"}}, RecentRooms: []protocol.RoomID{"a/first", "a/both"}}
		require.Empty(t, history.addFailure(&first, nil, start), name)
		now := start.Add(test.delay)
		history.pruneFailures(test.isolated, now)
		suspects := history.addFailure(&protocol.CrashEvidence{
			Host: test.secondHost, Rooms: first.Rooms, RecentRooms: []protocol.RoomID{"a/turn", "a/second", "a/both"},
			RecentCause: protocol.DescribeRecentTurn("host-1", "exited"),
		}, test.isolated, now)
		if !test.expectsSuspect {
			require.Empty(t, suspects, name)
			continue
		}
		require.Len(t, suspects, 1, name)
		require.Equal(t, protocol.RoomID("a/both"), suspects[0].Room, name)
		require.Equal(t, protocol.EvidenceRecentTurn, suspects[0].GetEvidence(), name)
	}
}

func TestRepeatedFailuresSuspectEveryCommonRoomInBoundedSteps(t *testing.T) {
	var rooms []protocol.RoomID
	for index := range protocol.MaxIsolatedRooms {
		rooms = append(rooms, protocol.RoomID(fmt.Sprint("a/", index)))
	}
	var history failureHistory
	var isolated []protocol.IsolatedRoom
	for index, expectedCount := range []int{0, 512, 1024, 2048, 512} {
		suspects := history.addFailure(&protocol.CrashEvidence{Host: protocol.Incarnation(index), RecentRooms: rooms}, isolated, time.Time{})
		require.Len(t, suspects, expectedCount)
		isolated = append(isolated, suspects...)
	}
	for index, room := range rooms {
		require.Equal(t, room, isolated[index].Room)
	}
}
