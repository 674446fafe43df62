package roomisolation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// See journal/bugs/goroutine-fault-on-busy-host-ends-every-host.md.
func TestFaultyRoomAmongHundredsOfBusyRoomsIsSuspectedAfterTwoFailures(t *testing.T) {
	const failure = "the faulty room can end a third host"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	var recentRooms []protocol.RoomID
	for index := range 600 {
		recentRooms = append(recentRooms, protocol.RoomID(fmt.Sprint("a/", index)))
	}
	recentRooms = append(recentRooms, "a/faulty")
	var history failureHistory
	history.addFailure(&protocol.CrashEvidence{Host: 1, RecentRooms: recentRooms}, nil, time.Time{})
	suspects := history.addFailure(&protocol.CrashEvidence{Host: 2, RecentRooms: recentRooms}, nil, time.Time{})
	require.NotEmpty(t, suspects)
	require.True(t, slices.ContainsFunc(suspects, func(suspect protocol.IsolatedRoom) bool { return suspect.Room == "a/faulty" }), failure)
}
