package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newDecommissionCommand() *cobra.Command {
	return newAdminCommand("decommission STORE", "Move every replica off a store, so that it can be removed", func(c *adminCommand, args []string) error {
		var progress admin.DecommissionProgress
		request := admin.NodeRequest{Node: protocol.NodeID(args[0])}
		err := pollUntilComplete(func() (_ bool, err error) {
			progress, err = callMethod(c, admin.Decommission, request)
			request.HasStarted = true
			if err == nil && !progress.IsComplete {
				c.printProgress("Replicas left on %s: %d", progress.Store, progress.ReplicaCount)
			}
			return progress.IsComplete, err
		})
		if err != nil {
			return err
		}
		return c.printSummary(progress, "%s holds no replica. Stop it to remove it from the cluster.", progress.Store)
	}).Command
}

func newCheckStopCommand() *cobra.Command {
	return newAdminCommand("check-stop STORE", "Succeed only if every shard keeps a writable quorum without a store", func(c *adminCommand, args []string) error {
		check, err := callMethod(c, admin.CheckStop, admin.NodeRequest{Node: protocol.NodeID(args[0])})
		if err != nil {
			return err
		}
		if check.IsSafe {
			return c.printSummary(check, "%s is safe to stop.", check.Store)
		}
		err = c.printResult(check, func(w io.Writer) {
			for _, reason := range check.Reasons {
				writeRow(w, reason)
			}
		})
		return errors.Join(err, fmt.Errorf("%s is not safe to stop", check.Store))
	}).Command
}
