package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newDecommissionCommand() *cobra.Command {
	return newAdminCommand("decommission NODE", "Move every replica off a store, or declare an evicted gateway stopped", func(c *adminCommand, args []string) error {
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
		if progress.IsGateway {
			return c.printSummary(progress, "Gateway %s now counts as stopped.", progress.Store)
		}
		isErased, err := eraseStore(c, request)
		if err != nil {
			return fmt.Errorf("%s holds no replica, but its disk may still have their data: %w", progress.Store, err)
		}
		result := struct {
			admin.DecommissionProgress
			IsErased bool `json:"erased"`
		}{progress, isErased}
		if !isErased {
			return c.printSummary(result, "%s holds no replica. It is not running, so its disk may still have their data.", progress.Store)
		}
		return c.printSummary(result, "%s holds no replica, and has deleted their data. Stop it to remove it from the cluster.", progress.Store)
	}).Command
}

// minStoreErasureTimeout replaces a shorter --timeout, because one request covers the deletion of all files.
const minStoreErasureTimeout = time.Minute

// eraseStore waits until the store has deleted the data of its former replicas. It reports false if the store is down.
func eraseStore(c *adminCommand, request admin.NodeRequest) (isErased bool, err error) {
	if c.timeout != 0 {
		c.timeout = max(c.timeout, minStoreErasureTimeout)
	}
	err = pollUntilComplete(func() (bool, error) {
		erasure, err := callMethod(c, admin.EraseStore, request)
		if erasure.WaitReason != "" {
			c.printProgress("Waiting for %s to delete its data: %s", request.Node, erasure.WaitReason)
		}
		isErased = !erasure.IsDown
		return erasure.WaitReason == "", err
	})
	return isErased, err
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
