package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	defaultRebalanceRate = 100
	// Gateways are balanced if each is within balanceTolerance of the mean, or within minBalanceMargin sockets.
	balanceTolerance = 0.1
	minBalanceMargin = 2
	// maxExcessShare is the part of a gateway's excess that one step may close. Socket counts
	// lag by up to two steps, so closing all of it would close the same excess again.
	maxExcessShare = 0.25
	// reconnectTimeout is how long the command waits for clients to return after its last close.
	reconnectTimeout = 2 * time.Second
)

type rebalanceResult struct {
	ClosedCount  int                        `json:"closed_count"`
	SocketCounts map[protocol.NodeID]uint64 `json:"socket_counts"`
}

// rebalance closes sockets on the gateways that have more than the mean. Only the load balancer
// decides where a client returns, so each step measures the result of the earlier ones.
//
// Invariant: only sockets that were open at the start are closed, so no client reconnects twice and
// the command ends. For example, with 900 and 0 sockets behind a round-robin load balancer, half
// of the closed clients return to the first gateway, and about 800 closes reach the tolerance.
type rebalance struct {
	command *adminCommand
	rate    int

	// lastSockets has, by incarnation, the newest socket at the start, for each gateway that may still have such sockets.
	lastSockets  map[string]protocol.SocketID
	initialTotal uint64
	// allowance is the number of closes that rate permits now.
	allowance     float64
	lastCloseTime time.Time
	closedCount   int
}

func newRebalanceCommand() *cobra.Command {
	r := &rebalance{rate: defaultRebalanceRate, lastSockets: map[string]protocol.SocketID{}}
	r.command = newAdminCommand("rebalance-gateways", "Make clients transfer or reconnect gradually, until the gateways have similar numbers of sockets",
		func(*adminCommand, []string) error { return r.runSteps() })
	r.command.Flags().Var(newCountValue(&r.rate), "close-rate", "most sockets to transfer or close per second, over all gateways")
	return r.command.Command
}

func (r *rebalance) runSteps() error {
	if r.rate == 0 {
		return newUsageError("--close-rate is 0; expected at least 1")
	}
	gateways, err := r.listGateways()
	if err != nil {
		return err
	}
	r.initialTotal = sumSockets(gateways)
	for _, gateway := range gateways {
		closed, err := r.closeSockets(gateway, 0)
		if err != nil {
			return err
		}
		r.lastSockets[gateway.Incarnation] = closed.LastSocket
	}
	err = pollUntilComplete(func() (_ bool, err error) {
		if gateways, err = r.listGateways(); err != nil {
			return false, err
		}
		r.command.printProgress("Sockets: %s", formatSocketCounts(gateways))
		return r.runStep(gateways)
	})
	if err != nil {
		return err
	}
	if !isBalanced(gateways) {
		return fmt.Errorf("closed %d sockets, and the gateways are still unbalanced: %s; check that the load balancer sends clients to all of them, and that clients reconnect",
			r.closedCount, formatSocketCounts(gateways))
	}
	result := rebalanceResult{ClosedCount: r.closedCount, SocketCounts: map[protocol.NodeID]uint64{}}
	for _, gateway := range gateways {
		result.SocketCounts[gateway.ID] = gateway.SocketCount
	}
	return r.command.printSummary(result, "The gateways are balanced. Sockets transferred or closed: %d.", r.closedCount)
}

func (r *rebalance) runStep(gateways []admin.NodeStatus) (isComplete bool, _ error) {
	// Clients that have not returned yet still count, or else their absence would cause further closes.
	mean := float64(max(r.initialTotal, sumSockets(gateways))) / float64(len(gateways))
	sources := slicesx.Filter(gateways, func(gateway admin.NodeStatus) bool {
		_, hasInitialSockets := r.lastSockets[gateway.Incarnation]
		return hasInitialSockets && float64(gateway.SocketCount) >= mean+1
	})
	if len(sources) == 0 || isBalanced(gateways) {
		return time.Since(r.lastCloseTime) >= reconnectTimeout, nil
	}
	// Only a fraction carries over, which permits rates below one socket per step.
	r.allowance = math.Mod(r.allowance, 1) + float64(r.rate)*progressPollInterval.Seconds()
	slices.SortFunc(sources, func(a, b admin.NodeStatus) int { return int(b.SocketCount) - int(a.SocketCount) })
	for _, gateway := range sources {
		count := min(r.allowance, math.Ceil((float64(gateway.SocketCount)-mean)*maxExcessShare))
		if count < 1 {
			break
		}
		closed, err := r.closeSockets(gateway, uint32(count))
		if err != nil {
			return false, err
		}
		if closed.Count == 0 {
			delete(r.lastSockets, gateway.Incarnation)
			continue
		}
		r.allowance -= float64(closed.Count)
		r.closedCount += closed.Count
		r.lastCloseTime = time.Now()
	}
	return false, nil
}

// listGateways returns the active gateways, or an error if sockets must not be closed now.
func (r *rebalance) listGateways() ([]admin.NodeStatus, error) {
	status, err := r.waitUntilShardsAreAvailable()
	gateways := slicesx.Filter(status.Nodes, func(node admin.NodeStatus) bool {
		return node.Role == protocol.RoleGateway && node.State == admin.NodeActive
	})
	switch {
	case err != nil:
		return nil, err
	case len(gateways) == 0:
		return nil, errors.New("no gateway is active")
	case status.IsOverloaded:
		return nil, errors.New("the hosts are overloaded, and reconnects would add load")
	}
	return gateways, nil
}

// waitUntilShardsAreAvailable waits for up to --timeout, because an election or one late heartbeat of a store also makes a shard unavailable.
func (r *rebalance) waitUntilShardsAreAvailable() (status admin.Status, _ error) {
	ctx, cancel := withOptionalTimeout(r.command.Context(), "timeout", r.command.timeout)
	defer cancel()
	err := pollUntilComplete(func() (_ bool, err error) {
		status, err = callMethod(r.command, admin.GetClusterStatus, struct{}{})
		index := slices.IndexFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.State == admin.ShardUnavailable })
		if index >= 0 && ctx.Err() != nil {
			err = fmt.Errorf("shard %d is unavailable, so its clients could not reconnect: %w", status.Shards[index].Shard, context.Cause(ctx))
		}
		return index < 0, err
	})
	return status, err
}

func (r *rebalance) closeSockets(gateway admin.NodeStatus, maxCount uint32) (protocol.ClosedSockets, error) {
	return callMethod(r.command, admin.CloseSockets, admin.CloseSocketsRequest{
		Gateway: gateway.ID, Incarnation: gateway.Incarnation, MaxCount: maxCount, LastSocket: r.lastSockets[gateway.Incarnation],
	})
}

func sumSockets(gateways []admin.NodeStatus) (total uint64) {
	for _, gateway := range gateways {
		total += gateway.SocketCount
	}
	return total
}

func isBalanced(gateways []admin.NodeStatus) bool {
	mean := float64(sumSockets(gateways)) / float64(len(gateways))
	return !slices.ContainsFunc(gateways, func(gateway admin.NodeStatus) bool {
		return math.Abs(float64(gateway.SocketCount)-mean) > max(mean*balanceTolerance, minBalanceMargin)
	})
}

func formatSocketCounts(gateways []admin.NodeStatus) string {
	var counts []string
	for _, gateway := range gateways {
		counts = append(counts, fmt.Sprintf("%d on %s", gateway.SocketCount, gateway.ID))
	}
	return strings.Join(counts, ", ")
}
