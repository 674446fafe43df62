package roomisolation

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// failureLifetime exceeds SuspectDuration, so that a room which outlasts its suspicion ends only one more host.
	failureLifetime = 2 * SuspectDuration
	maxFailureCount = 16
	// initialSuspectLimit bounds the suspects that a second failure adds. Each further failure doubles the bound.
	// All at once would delay the failover, because each suspect is constructed in a child process.
	initialSuspectLimit = 512
)

// failureHistory finds a room that ends one host after another without being among their suspects.
//
// For example, a goroutine of an idle room calls os.Exit while other rooms are in turns. Only those become suspects, and the
// idle room moves to a second host, which it ends too. It has then run on both, as few other rooms of a large fleet have.
//
// The history is in the memory of the active controller, so a change of controllers can cost one more host.
type failureHistory struct {
	failures []unexplainedFailure // the oldest first
}

// unexplainedFailure is the end of a host, by its own code, for which no room has been confirmed.
type unexplainedFailure struct {
	host   protocol.Incarnation
	time   time.Time
	hasRun map[protocol.RoomID]bool
}

// pruneFailures removes the expired failures, and those with a room that has been confirmed since.
func (h *failureHistory) pruneFailures(isolated []protocol.IsolatedRoom, now time.Time) {
	h.failures = slices.DeleteFunc(h.failures, func(failure unexplainedFailure) bool {
		return now.Sub(failure.time).Abs() >= failureLifetime || slices.ContainsFunc(isolated, func(entry protocol.IsolatedRoom) bool {
			return entry.IsConfirmed && entry.Time >= failure.time.UnixMilli() && failure.hasRun[entry.Room]
		})
	})
}

// addFailure records evidence.RecentRooms. It returns those that ran before earlier failures too, and are neither in
// isolated nor in evidence.Rooms. It prefers the rooms that ran before the most failures, and then those that ran last.
func (h *failureHistory) addFailure(evidence *protocol.CrashEvidence, isolated []protocol.IsolatedRoom, now time.Time) (suspects []protocol.IsolatedRoom) {
	if len(evidence.RecentRooms) == 0 || slices.ContainsFunc(h.failures, func(other unexplainedFailure) bool { return other.host == evidence.Host }) {
		return nil
	}
	added := unexplainedFailure{host: evidence.Host, time: now, hasRun: map[protocol.RoomID]bool{}}
	isListed := map[protocol.RoomID]bool{}
	for _, entry := range evidence.Rooms {
		added.hasRun[entry.Room], isListed[entry.Room] = true, true
	}
	for _, entry := range isolated {
		isListed[entry.Room] = true
	}
	failureCounts, maxCount := map[protocol.RoomID]int{}, 0
	for _, room := range evidence.RecentRooms {
		added.hasRun[room] = true
		for _, earlier := range h.failures {
			if earlier.hasRun[room] {
				failureCounts[room]++
			}
		}
		if failureCounts[room] > 0 && !isListed[room] {
			maxCount = max(maxCount, failureCounts[room])
			suspects = append(suspects, protocol.IsolatedRoom{Room: room, Cause: evidence.RecentCause + ", and it ran on another host that failed"})
		}
	}
	h.failures = append(h.failures[max(len(h.failures)+1-maxFailureCount, 0):], added)

	slices.SortStableFunc(suspects, func(a, b protocol.IsolatedRoom) int { return cmp.Compare(failureCounts[b.Room], failureCounts[a.Room]) })
	limit := initialSuspectLimit << max(maxCount-1, 0)
	// The suspects that were running must keep their entries.
	return suspects[:min(len(suspects), limit, max(protocol.MaxIsolatedRooms-len(evidence.Rooms), 0))]
}
