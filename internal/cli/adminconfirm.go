package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// resumeTimeout is how long confirm-disks waits for every shard to elect a leader.
const resumeTimeout = 5 * time.Second

func newConfirmDisksCommand() *cobra.Command {
	const description = "Resume waiting shards, on your word that no running store's disk was restored from an earlier copy"
	var request admin.ConfirmDisksRequest
	c := newAdminCommand("confirm-disks [STORE...]", description, func(c *adminCommand, args []string) error {
		for _, store := range args {
			request.Stores = append(request.Stores, protocol.NodeID(store))
		}
		result, err := callMethod(c, admin.ConfirmDisks, request)
		if err != nil {
			return err
		}
		if len(result.Stores) == 0 {
			err = c.printSummary(result, "No replica waits for a confirmation. Nothing changed.")
		} else {
			err = c.printSummary(result, "Confirmed the disks of %v.", result.Stores)
		}
		return errors.Join(err, waitUntilShardsResume(c))
	})
	c.Args = cobra.ArbitraryArgs
	c.Flags().BoolVar(&request.IsRecoveryRuledOut, "no-forced-recovery", false,
		"also confirm that force-recover has not run on an absent store, so that absent controllers need not answer")
	return c.Command
}

func waitUntilShardsResume(c *adminCommand) error {
	deadline := time.Now().Add(resumeTimeout)
	return pollUntilComplete(func() (bool, error) {
		status, err := callMethod(c, admin.GetStatus, struct{}{})
		index := slices.IndexFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.State == admin.ShardUnavailable })
		if index >= 0 && time.Now().After(deadline) {
			shard := status.Shards[index]
			err = fmt.Errorf("shard %d has no leader after %v: %s", shard.Shard, resumeTimeout, strings.Join(shard.WaitReasons, "; "))
		}
		return index < 0, err
	})
}
