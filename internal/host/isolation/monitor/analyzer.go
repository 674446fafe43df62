package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// minGrowthBytes is the step in which new peaks of memory are attributed to rooms.
	minGrowthBytes = 1 << 20
	// maxGrowthSuspects is the number of rooms that are suspected for that growth alone.
	maxGrowthSuspects = 4
	// maxRecentSuspects is the number of rooms that are suspected for having run last before an unattributed crash.
	// It covers a timer of 50 ms on a host where 5,000 different rooms run per second.
	// More would delay the failover, because each suspect is constructed in a child process.
	maxRecentSuspects = 256
)

// analyzer derives the rooms to isolate from observations of a host.
type analyzer struct {
	host             protocol.NodeID
	maxMemoryBytes   int
	listRunningRooms func() (inTurn, inTask []protocol.RoomID)
	listRecentRooms  func() []protocol.RoomID
	listTurns        func() []evidence.Turn

	runaway runawayDetector
	// symptom is the detector's latest one, except that growingTurnSymptom replaces no other.
	symptom string
	// refutedCause is for [protocol.CrashEvidence]. It is empty while there is evidence.
	refutedCause string
	// recentRooms and recentCause are for [protocol.CrashEvidence] too. They are empty until a failure that names no room.
	recentRooms []protocol.RoomID
	recentCause string
	// growthByRoom has the rises of peakBytes that were seen during each room's turns, since
	// the host last used less than half its limit. It finds a room that leaks a little in each turn.
	growthByRoom map[protocol.RoomID]int
	peakBytes    int
}

// addSample returns the rooms to isolate if the host were removed now.
func (a *analyzer) addSample(now time.Time, heartbeat evidence.Heartbeat, memoryBytes int) []protocol.IsolatedRoom {
	a.updateSymptom(a.runaway.addSample(now, heartbeat, memoryBytes, a.listTurns))
	a.attributeGrowth(memoryBytes)
	switch {
	case memoryBytes > a.maxMemoryBytes:
		failure := "exceeded its memory limit of " + humanize.IBytes(uint64(a.maxMemoryBytes))
		return a.listSuspectsWithoutReport(failure)
	case a.symptom != "":
		return a.listSuspects(a.symptom)
	}
	return nil
}

func (a *analyzer) updateSymptom(symptom string) {
	switch {
	case symptom == "" && a.symptom == growingTurnSymptom:
		a.refutedCause = a.describeRunningRoom(growingTurnSymptom)
	case symptom == growingTurnSymptom && a.symptom != "":
		return // The end of the turn must not release a room that had a stronger symptom.
	}
	a.symptom = symptom
}

func (a *analyzer) describeRunningRoom(failure string) (cause string) {
	return fmt.Sprintf("it was running when host %s %s", a.host, failure)
}

func (a *analyzer) attributeGrowth(memoryBytes int) {
	if memoryBytes < a.maxMemoryBytes/2 || a.growthByRoom == nil {
		a.growthByRoom, a.peakBytes = map[protocol.RoomID]int{}, memoryBytes
	}
	if growth := memoryBytes - a.peakBytes; growth >= minGrowthBytes {
		inTurn, _ := a.listRunningRooms()
		for _, room := range inTurn {
			a.growthByRoom[room] += growth
		}
		a.peakBytes = memoryBytes
	}
}

// analyzeExit returns the rooms to isolate after the host has ended.
func (a *analyzer) analyzeExit(crash evidence.Crash) []protocol.IsolatedRoom {
	if crash.Cause == "" {
		return a.listSuspects("exited or was killed")
	}
	failure := "crashed: " + crash.Cause
	if strings.HasPrefix(crash.Cause, exitCausePrefix) {
		return a.listSuspectsWithoutReport(failure)
	}
	rooms := a.listSuspects(failure)
	if crash.IsUnattributed() {
		a.recordRecentRooms(failure)
		return a.addRecentSuspects(rooms)
	}
	if crash.Room == "" {
		return rooms
	}
	// A goroutine that outlived its room's turn may have been working for another room.
	if slices.ContainsFunc(rooms, func(suspect protocol.IsolatedRoom) bool { return suspect.Room == crash.Room }) {
		rooms = nil
	}
	return append(rooms, protocol.IsolatedRoom{Room: crash.Room, IsConfirmed: true, Cause: crash.Cause})
}

// listSuspectsWithoutReport is for an exit or a lack of memory. A running turn is its
// likely cause, so the rooms that ran last are suspects only if there is none.
func (a *analyzer) listSuspectsWithoutReport(failure string) []protocol.IsolatedRoom {
	suspects := a.listSuspects(failure)
	a.recordRecentRooms(failure)
	if inTurn, _ := a.listRunningRooms(); len(inTurn) > 0 {
		return suspects
	}
	return a.addRecentSuspects(suspects)
}

// recordRecentRooms is for a failure of the host's own code that names no room.
func (a *analyzer) recordRecentRooms(failure string) {
	recent := a.listRecentRooms()
	a.recentRooms = recent[:min(len(recent), protocol.MaxIsolatedRooms)]
	a.recentCause = protocol.DescribeRecentTurn(a.host, failure)
}

// addRecentSuspects is the default for a failure that names no room: an exit, a lack of memory, or a crash on a goroutine
// without a label, such as that of a timer. Its room may be idle by then, and would end every further host unless it is among the suspects.
func (a *analyzer) addRecentSuspects(suspects []protocol.IsolatedRoom) []protocol.IsolatedRoom {
	recent, cause := a.recentRooms, a.recentCause
	running := suspects
	for _, room := range recent[:min(len(recent), maxRecentSuspects, protocol.MaxIsolatedRooms-len(suspects))] {
		if !slices.ContainsFunc(running, func(suspect protocol.IsolatedRoom) bool { return suspect.Room == room }) {
			suspects = append(suspects, protocol.IsolatedRoom{Room: room, Cause: cause})
		}
	}
	return suspects
}

// listSuspects also withdraws the refutation of earlier evidence, which could apply to the new.
func (a *analyzer) listSuspects(failure string) (suspects []protocol.IsolatedRoom) {
	a.refutedCause = ""
	growing := slices.SortedFunc(maps.Keys(a.growthByRoom), func(first, second protocol.RoomID) int {
		return cmp.Or(cmp.Compare(a.growthByRoom[second], a.growthByRoom[first]), cmp.Compare(first, second))
	})
	inTurn, inTask := a.listRunningRooms()
	rooms := slices.Concat(inTurn, growing[:min(len(growing), maxGrowthSuspects)], inTask)
	cause := a.describeRunningRoom(failure)
	for _, room := range rooms[:min(len(rooms), protocol.MaxIsolatedRooms)] {
		suspects = append(suspects, protocol.IsolatedRoom{Room: room, Cause: cause})
	}
	return suspects
}
