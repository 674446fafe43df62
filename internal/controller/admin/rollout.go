package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var (
	// StartRollout gives a cohort to the canary hosts of a build, or replaces the cohort of the running rollout.
	StartRollout = Method[StartRolloutRequest, Rollout]{Name: "rollout-start"}
	// AbortRollout returns the cohort to the regular hosts.
	AbortRollout = Method[struct{}, Rollout]{Name: "rollout-abort"}
	// FinishRollout makes the canary hosts of the running rollout regular hosts.
	FinishRollout = Method[struct{}, Rollout]{Name: "rollout-finish"}
)

// StartRolloutRequest is the request of [StartRollout].
type StartRolloutRequest struct {
	// Build is empty for the build of the running rollout, or else for the only build that has canary hosts.
	Build    string   `json:"build,omitempty"`
	Percent  float64  `json:"percent"`
	Prefixes []string `json:"prefixes,omitempty"`
	// IsRetry allows a build whose rollout was aborted. Without it, a script that raises the share cannot undo an automatic abort.
	IsRetry bool `json:"retry,omitempty"`
	// DisablesAutomaticAbort suits a cohort whose rooms differ from the others under any build.
	DisablesAutomaticAbort bool `json:"no_auto_abort,omitempty"`
}

// Validate makes the checks that need no state of the cluster.
func (r StartRolloutRequest) Validate() error {
	if isOmitted := r.Percent == 0 && len(r.Prefixes) > 0; isOmitted || r.Percent >= 0.01 && r.Percent <= 100 {
		return nil
	}
	return fmt.Errorf("--percent is %v; expected 0.01 to 100, or a --prefix", r.Percent)
}

// RolloutState is the stage of a rollout.
type RolloutState string

// The rollout states.
const (
	RolloutRunning  RolloutState = "running"
	RolloutAborted  RolloutState = "aborted"
	RolloutFinished RolloutState = "finished"
)

// RolloutStates lists every [RolloutState], in the order of [protocol.RolloutState].
var RolloutStates = []RolloutState{RolloutRunning, RolloutAborted, RolloutFinished}

// Rollout describes the cluster's latest rollout.
type Rollout struct {
	Build    string       `json:"build"`
	State    RolloutState `json:"state"`
	Percent  float64      `json:"percent"`
	Prefixes []string     `json:"prefixes,omitempty"`
	// Time is when the state or the cohort last changed.
	Time                   time.Time `json:"time"`
	DisablesAutomaticAbort bool      `json:"no_auto_abort,omitempty"`
	AbortReason            string    `json:"abort_reason,omitempty"`
	// RaisesSchema says that the build has a higher schema than the regular hosts.
	RaisesSchema bool `json:"raises_schema,omitempty"`
	// RoomsLeft counts the rooms that an abort has to return: those on canary hosts, and the idle ones with the higher schema.
	// Only a status has it, if RaisesSchema is set, the rollout has not finished, and every shard has reported.
	RoomsLeft *uint64 `json:"rooms_left,omitempty"`
	// RegularSchemas has the highest schema of each room type among the regular hosts.
	// Only a status has it, if RaisesSchema is set and the rollout has not finished.
	RegularSchemas map[string]uint32 `json:"regular_schemas,omitempty"`
}

// TracksRoom reports whether room, which has schema, must go to [protocol.RolloutOwner] instead of being released. r may be nil.
func (r *Rollout) TracksRoom(room protocol.RoomID, schema uint32) bool {
	return r != nil && r.RaisesSchema && r.State != RolloutFinished && schema > r.RegularSchemas[room.Type()]
}

// String returns one sentence for an operator.
func (r Rollout) String() string {
	since := r.Time.Format(time.RFC3339)
	switch r.State {
	case RolloutAborted:
		return fmt.Sprintf("The rollout of build %s was aborted at %s: %s.", r.Build, since, r.AbortReason)
	case RolloutFinished:
		return fmt.Sprintf("The rollout of build %s finished at %s.", r.Build, since)
	}
	var parts []string
	if r.Percent > 0 {
		parts = append(parts, fmt.Sprintf("%v%% of the rooms", r.Percent))
	}
	if len(r.Prefixes) > 0 {
		parts = append(parts, fmt.Sprintf("the rooms with the prefixes %q", r.Prefixes))
	}
	text := fmt.Sprintf("Build %s runs %s since %s", r.Build, strings.Join(parts, " and "), since)
	if r.DisablesAutomaticAbort {
		return text + ", without an automatic abort."
	}
	return text + "."
}

// DescribeRoomsLeft returns a sentence about RoomsLeft, or "" if that does not apply.
func (r Rollout) DescribeRoomsLeft() string {
	switch {
	case !r.RaisesSchema || r.State == RolloutFinished:
		return ""
	case r.RoomsLeft == nil:
		return "Rooms left on its schema: unknown until every shard has reported."
	}
	return fmt.Sprintf("Rooms left on its schema: %d.", *r.RoomsLeft)
}

// BuildStatus describes the hosts of one build that heartbeat.
type BuildStatus struct {
	Build     string `json:"build"`
	IsCanary  bool   `json:"canary"`
	HostCount int    `json:"host_count"`
	RoomCount uint64 `json:"room_count"`

	// The other fields cover the last 10 seconds. BusyRoomCount counts the rooms that ran a turn, and FailingRoomCount those in which one failed.
	TurnCount        uint64 `json:"turn_count"`
	FailedTurnCount  uint64 `json:"failed_turn_count"`
	BusyRoomCount    uint64 `json:"busy_room_count"`
	FailingRoomCount uint64 `json:"failing_room_count"`
	// Half of the busy rooms have a mean turn time below MedianTurnTime, and 99% below P99TurnTime.
	MedianTurnTime time.Duration `json:"median_turn_time_ns"`
	P99TurnTime    time.Duration `json:"p99_turn_time_ns"`
}
