package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newDecommissionCommand() *cobra.Command {
	return newAdminCommand("decommission STORE", "Move every replica off a store, so that it can be removed", func(c *adminCommand, args []string) error {
		var progress admin.DecommissionProgress
		err := pollUntilComplete(func() (_ bool, err error) {
			progress, err = callMethod(c, admin.Decommission, admin.NodeRequest{Node: protocol.NodeID(args[0])})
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
	return newAdminCommand("check-stop STORE", "Succeed only if every shard keeps a quorum without a store", func(c *adminCommand, args []string) error {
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

func newForceRecoverCommand() *cobra.Command {
	const consentFlag = "accept-data-loss"
	var store string
	var acceptsDataLoss bool
	c := newAdminCommand("force-recover SHARD", "Restart a shard that lost its quorum from one replica; can lose writes", func(c *adminCommand, args []string) error {
		shard, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return newUsageError("invalid SHARD %q: expected a shard number that the status command lists", args[0])
		}
		if !acceptsDataLoss || !isOnCommandLine(c.Flag(consentFlag)) {
			return newUsageError("acknowledged writes that only the other replicas of shard %d hold would be lost; "+
				"restart those stores if possible, or else pass --%s", shard, consentFlag)
		}
		result, err := callMethod(c, admin.ForceRecover, admin.ForceRecoverRequest{Shard: protocol.ShardID(shard), Store: protocol.NodeID(store)})
		if err != nil {
			return err
		}
		return c.printSummary(result, "Shard %d restarts from %s, at term %d and index %d.", result.Shard, result.Store, result.LastTerm, result.LastIndex)
	})
	c.Flags().StringVar(&store, "from", "", "`store` whose replica to keep (default the reachable one with the most recent log)")
	c.Flags().BoolVar(&acceptsDataLoss, consentFlag, false, "confirm that acknowledged writes may be lost; read only from the command line")
	return c.Command
}
