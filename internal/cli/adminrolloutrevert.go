package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
)

// minRevertFailureDuration exceeds the 10 s for which a build's status has the failures from before the abort.
const minRevertFailureDuration = 15 * time.Second

// revertWatch decides whether "rollout abort" keeps waiting for the rooms that have a higher schema.
// A large room can take any time, so a constant count alone is no failure.
type revertWatch struct {
	timeout time.Duration // zero for none
	// minRoomCount is the lowest count so far, and progressTime when it was first reported.
	minRoomCount *uint64
	progressTime time.Time
}

// checkProgress takes a status that has a rollout.
func (w *revertWatch) checkProgress(status *admin.Status, now time.Time) (isComplete bool, err error) {
	roomCount := status.Rollout.RoomsLeft
	if roomCount != nil && *roomCount == 0 {
		return true, nil
	}
	if w.progressTime.IsZero() || roomCount != nil && (w.minRoomCount == nil || *roomCount < *w.minRoomCount) {
		w.minRoomCount, w.progressTime = roomCount, now
	}
	stallDuration := now.Sub(w.progressTime)
	isCanary := func(build admin.BuildStatus) bool { return build.IsCanary }
	isFailing := func(build admin.BuildStatus) bool { return build.IsCanary && build.FailedTurnCount > 0 }
	switch {
	case w.timeout == 0 || stallDuration <= w.timeout:
		return false, nil
	case roomCount == nil:
		return false, errors.New("the rollout is aborted, but a shard has not reported the rooms that are left")
	case !slices.ContainsFunc(status.Builds, isCanary):
		return false, fmt.Errorf("the rollout is aborted, but %d rooms are left; start a canary host of build %s to revert them",
			*roomCount, status.Rollout.Build)
	case stallDuration > minRevertFailureDuration && slices.ContainsFunc(status.Builds, isFailing):
		return false, fmt.Errorf(`the rollout is aborted, but %d rooms are left and their turns fail; see "errors", `+
			"and replace the canary hosts by those of a build with a corrected RevertStep", *roomCount)
	}
	return false, nil
}
