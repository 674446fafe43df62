package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newRolloutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rollout", Short: "Try a new build on a cohort of rooms, and then finish or abort", Args: requireArgs,
		RunE: func(*cobra.Command, []string) error {
			return newUsageError("missing subcommand; expected start, status, abort or finish")
		},
	}
	command.AddCommand(
		newRolloutStartCommand(),
		newAdminCommand("status", "Show the rollout, and failed turns and turn times by build", runRolloutStatus).Command,
		newAdminCommand("abort", "Return the cohort to the regular hosts, and wait until the canary hosts are empty", runRolloutAbort).Command,
		newAdminCommand("finish", "Make the canary hosts regular hosts, which take any room", runRolloutFinish).Command,
	)
	return command
}

func newRolloutStartCommand() *cobra.Command {
	var request admin.StartRolloutRequest
	c := newAdminCommand("start", "Move a cohort to the canary hosts, or replace the cohort", func(c *adminCommand, _ []string) error {
		if !c.Flag("percent").Changed && len(request.Prefixes) == 0 {
			return newUsageError("--percent or --prefix is required")
		}
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		rollout, err := callMethod(c, admin.StartRollout, request)
		if err != nil {
			return err
		}
		return c.printSummary(rollout, "%s", rollout)
	})
	flags := c.Flags()
	flags.Float64Var(&request.Percent, "percent", 0, "share of all rooms in the cohort, from 0.01 to 100")
	flags.StringArrayVar(&request.Prefixes, "prefix", nil, "adds the rooms whose TYPE/ID starts with this `text` to the cohort; may be repeated")
	flags.StringVar(&request.Build, "build", "", "`ID` of the build, if canary hosts run several")
	flags.BoolVar(&request.IsRetry, "retry", false, "start a build whose rollout was aborted")
	flags.BoolVar(&request.DisablesAutomaticAbort, "no-auto-abort", false, "keep the rollout running if its cohort fails or is slow")
	for _, name := range []string{"percent", "prefix", "build", "retry", "no-auto-abort"} {
		flags.Lookup(name).Annotations = map[string][]string{unsharedAnnotation: {"true"}}
	}
	return c.Command
}

// rolloutStatus is the result of "rollout status".
type rolloutStatus struct {
	Rollout *admin.Rollout      `json:"rollout"`
	Builds  []admin.BuildStatus `json:"builds"`
}

func runRolloutStatus(c *adminCommand, _ []string) error {
	status, err := callMethod(c, admin.GetClusterStatus, struct{}{})
	if err != nil {
		return err
	}
	return c.printResult(rolloutStatus{status.Rollout, status.Builds}, func(w io.Writer) {
		if status.Rollout == nil {
			writeRow(w, "The cluster has had no rollout.")
		} else {
			writeRow(w, strings.TrimSpace(status.Rollout.String()+" "+status.Rollout.DescribeRoomsLeft()))
		}
		writeBuilds(w, status.Builds)
	})
}

func runRolloutAbort(c *adminCommand, _ []string) error {
	rollout, err := callMethod(c, admin.AbortRollout, struct{}{})
	if err != nil {
		return err
	}
	// The view of a standby that is cut off can lack hosts, so their build would seem to have no rooms.
	getActiveStatus := admin.GetStatus
	getActiveStatus.AllowsStandby = false
	lastReportTime := time.Now()
	reverts := revertWatch{timeout: c.timeout}
	err = pollUntilComplete(func() (isComplete bool, err error) {
		time.Sleep(progressPollInterval) // An earlier report may omit the rooms that arrived just before the abort.
		status, err := callMethod(c, getActiveStatus, struct{}{})
		if err == nil && status.Rollout != nil && status.Rollout.Time.After(rollout.Time) {
			return false, fmt.Errorf("another command has changed the rollout: %s", status.Rollout)
		}
		// status.Builds omits silent hosts, which keep their rooms until they are removed. The controller itself may be cut off.
		var roomCount uint64
		for _, node := range status.Nodes {
			if node.Role != protocol.RoleHost || node.Build != rollout.Build {
				continue
			}
			if node.State == admin.NodeDown {
				if c.timeout > 0 && time.Since(lastReportTime) > c.timeout {
					return false, fmt.Errorf("the rollout is aborted, but host %q is still down after %v, and may have rooms", node.ID, c.timeout)
				}
				c.printProgress("Waiting for host %s, which is down", node.ID)
				return false, nil
			}
			roomCount += node.RoomCount
		}
		lastReportTime = time.Now()
		if err == nil && status.Rollout != nil && rollout.RaisesSchema {
			if isComplete, err := reverts.checkProgress(&status, time.Now()); !isComplete {
				c.printProgress("%s%s", describeMissingRegularHost(&status), status.Rollout.DescribeRoomsLeft())
				return false, err
			}
		}
		if roomCount > 0 {
			c.printProgress("%sRooms left on build %s: %d", describeMissingRegularHost(&status), rollout.Build, roomCount)
			return false, nil
		}
		return status.IsActive, err
	})
	if err != nil {
		return err
	}
	return c.printSummary(rollout, "%s Its hosts have no rooms, and can be stopped.", rollout)
}

// describeMissingRegularHost returns a sentence and a space, or "" if a host can take the rooms of an aborted rollout.
func describeMissingRegularHost(status *admin.Status) string {
	for _, node := range status.Nodes {
		if node.Role == protocol.RoleHost && !node.IsCanary && (node.State == admin.NodeActive || node.State == admin.NodeDegraded) {
			return ""
		}
	}
	return "Waiting for a regular host; start one with the previous build. "
}

func runRolloutFinish(c *adminCommand, _ []string) error {
	rollout, err := callMethod(c, admin.FinishRollout, struct{}{})
	if err != nil {
		return err
	}
	return c.printSummary(rollout, "%s Restart the other hosts with that build.", rollout)
}

func writeBuilds(w io.Writer, builds []admin.BuildStatus) {
	if len(builds) == 0 {
		return
	}
	fmt.Fprintln(w)
	writeRow(w, "BUILD", "KIND", "HOSTS", "ROOMS", "TURNS IN 10 S", "FAILED", "FAILING ROOMS", "TURN P50", "TURN P99")
	for _, build := range builds {
		kind := "regular"
		if build.IsCanary {
			kind = "canary"
		}
		writeRow(w, build.Build, kind, build.HostCount, build.RoomCount, build.TurnCount, build.FailedTurnCount,
			fmt.Sprintf("%d of %d", build.FailingRoomCount, build.BusyRoomCount), formatTimeLimit(build.MedianTurnTime), formatTimeLimit(build.P99TurnTime))
	}
}

func formatTimeLimit(limit time.Duration) string {
	if limit == 0 {
		return ""
	}
	return "<" + limit.String()
}
