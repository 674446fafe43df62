package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxConcurrentRecoveries bounds the open requests. The controller watches each
// shard for seconds before it acts, so they must overlap.
const maxConcurrentRecoveries = 64

func newForceRecoverCommand() *cobra.Command {
	const consentFlag, controllersFlag, gatewaysFlag = "accept-data-loss", "stopped-controllers", "stopped-gateways"
	var request admin.ForceRecoverRequest
	var stoppedGateways []string
	var acceptsDataLoss bool
	c := newAdminCommand("force-recover SHARD|all", "Restart shards that lost their quorum from one replica; can lose writes", func(c *adminCommand, args []string) error {
		isAll := args[0] == "all"
		shard, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil && !isAll {
			return newUsageError(`invalid SHARD %q: expected a shard number that the status command lists, or "all"`, args[0])
		}
		if !acceptsDataLoss || !isOnCommandLine(c.Flag(consentFlag)) {
			return newUsageError("acknowledged writes that only the other replicas hold would be lost; "+
				"restart those stores if possible, or else pass --%s", consentFlag)
		}
		if !isOnCommandLine(c.Flag(controllersFlag)) {
			request.StoppedControllers = nil
		}
		if isOnCommandLine(c.Flag(gatewaysFlag)) {
			for _, id := range stoppedGateways {
				request.StoppedGateways = append(request.StoppedGateways, protocol.NodeID(id))
			}
		}
		results := []admin.ForceRecoverResult{}
		recoverListed := func(shards []protocol.ShardID) error {
			recovered, err := recoverShards(c, shards, request)
			results = append(results, recovered...)
			return err
		}
		if isAll {
			err = recoverUnavailableShards(func() (admin.Status, error) { return callMethod(c, admin.GetClusterStatus, struct{}{}) }, recoverListed)
		} else {
			err = recoverListed([]protocol.ShardID{protocol.ShardID(shard)})
		}
		return errors.Join(err, printRecoveries(c, results))
	})
	c.Flags().StringVar((*string)(&request.Store), "from", "", "`store` whose replica to keep (default the reachable one with the most recent log)")
	c.Flags().StringSliceVar(&request.StoppedControllers, controllersFlag, nil,
		"`addresses` of controllers that are stopped, not just unreachable; read only from the command line")
	c.Flags().StringSliceVar(&stoppedGateways, gatewaysFlag, nil,
		"`IDs` of gateways that are stopped, not just unreachable; read only from the command line")
	c.Flags().BoolVar(&acceptsDataLoss, consentFlag, false, "confirm that acknowledged writes may be lost; read only from the command line")
	return c.Command
}

// recoverUnavailableShards passes each unavailable shard to recoverListed once. It repeats getStatus
// after each call, because for a moment after a crash the status still names the lost leaders.
func recoverUnavailableShards(getStatus func() (admin.Status, error), recoverListed func([]protocol.ShardID) error) (failure error) {
	isAttempted := map[protocol.ShardID]bool{}
	for {
		status, err := getStatus()
		if err != nil {
			return errors.Join(failure, err)
		}
		var shards []protocol.ShardID
		for _, shard := range status.Shards {
			if shard.State == admin.ShardUnavailable && !isAttempted[shard.Shard] {
				isAttempted[shard.Shard] = true
				shards = append(shards, shard.Shard)
			}
		}
		if len(isAttempted) == 0 {
			return fmt.Errorf("none of the %d shards needs recovery", len(status.Shards))
		} else if len(shards) == 0 {
			return failure
		}
		failure = errors.Join(failure, recoverListed(shards))
	}
}

// recoverShards returns the shards that it recovered, even if others failed.
func recoverShards(c *adminCommand, shards []protocol.ShardID, template admin.ForceRecoverRequest) ([]admin.ForceRecoverResult, error) {
	results, failures := make([]admin.ForceRecoverResult, len(shards)), make([]error, len(shards))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for index, shard := range shards {
		group.Go(func() error {
			request := template
			request.Shard = shard
			if results[index], failures[index] = recoverShard(c, request); failures[index] != nil {
				failures[index] = fmt.Errorf("shard %d: %w", shard, failures[index])
			}
			return nil
		})
	}
	_ = group.Wait()
	results = slices.DeleteFunc(results, func(result admin.ForceRecoverResult) bool { return result.Store == "" })
	return results, errors.Join(failures...)
}

func recoverShard(c *adminCommand, request admin.ForceRecoverRequest) (result admin.ForceRecoverResult, err error) {
	recovery := admin.ForcedRecovery{
		Client: &c.client, Request: request, Timeout: c.timeout,
		OnDecision: func(chosen admin.ForceRecoverResult) {
			c.printProgress("Decided to recover shard %d from %s.", chosen.Shard, chosen.Store)
		},
		OnCommitDelay: func(cause error) {
			c.printProgress("Shard %d: waiting for the store, which may be writing the recovery: %v", request.Shard, cause)
		},
	}
	finished := make(chan struct{})
	c.client.Loop.Post(func() {
		recovery.Start(func(recovered admin.ForceRecoverResult, failure error) {
			result, err = recovered, failure
			close(finished)
		})
	})
	select {
	case <-finished:
	case <-c.Context().Done():
		c.client.Loop.Post(func() { recovery.Cancel(context.Cause(c.Context())) })
		<-finished
	}
	return result, err
}

func printRecoveries(c *adminCommand, results []admin.ForceRecoverResult) error {
	return c.printResult(results, func(w io.Writer) {
		for _, result := range results {
			fmt.Fprintf(w, "Shard %d restarts from %s, at term %d and index %d.\n", result.Shard, result.Store, result.LastTerm, result.LastIndex)
		}
	})
}
