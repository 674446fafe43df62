package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newInitCommand() *cobra.Command {
	request := admin.InitRequest{StoreCount: 3, ShardCount: admin.DefaultShardCount}
	c := newAdminCommand("init", "Create a cluster from running controllers and empty stores", func(c *adminCommand, _ []string) error {
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		c.client.OnWait = func(reason string) { c.printProgress("%s", reason) }
		result, err := callMethod(c, admin.Init, request)
		if err != nil {
			return err
		}
		if result.AlreadyInitialized {
			return c.printSummary(result, "Cluster %s already exists, with %d shards. Nothing changed.", result.Cluster, result.ShardCount)
		}
		summary := fmt.Sprintf("Created cluster %s with %d shards on %d stores.", result.Cluster, result.ShardCount, result.StoreCount)
		if result.ReplacedCluster != "" {
			summary += fmt.Sprintf(" It replaces cluster %s, whose stores now need controllers with another --data-dir.", result.ReplacedCluster)
		}
		return c.printSummary(result, "%s", summary)
	})
	c.Flags().Var(newCountValue(&request.StoreCount), "stores", "number of stores to wait for")
	c.Flags().Var(newCountValue(&request.ShardCount), "shards", "number of shards, which cannot change later")
	return c.Command
}

func newStatusCommand() *cobra.Command {
	var showsAllShards bool
	c := newAdminCommand("status", "Show the nodes, the shards and any problems", func(c *adminCommand, _ []string) error {
		status, err := callMethod(c, admin.GetStatus, struct{}{})
		if err != nil {
			return err
		}
		return c.printResult(status, func(w io.Writer) { writeStatus(w, status, showsAllShards) })
	})
	c.Flags().BoolVar(&showsAllShards, "all-shards", false, "list healthy shards too")
	return c.Command
}

func writeStatus(w io.Writer, status admin.Status, showsAllShards bool) {
	if status.Cluster != "" {
		fmt.Fprintf(w, "Cluster %s, view %d", status.Cluster, status.View)
		if status.Format != 0 {
			fmt.Fprintf(w, ", stored format %d", status.Format)
		}
		fmt.Fprintf(w, ", according to %s.\n", status.Controller)
	}
	problems := status.ListAllProblems()
	for _, problem := range problems {
		fmt.Fprintln(w, "Problem:", formatCell(problem))
	}
	if len(problems) == 0 {
		fmt.Fprintln(w, "No problems.")
	}
	for _, note := range status.Notes {
		fmt.Fprintln(w, "Note:", formatCell(note))
	}
	if status.Rollout != nil && status.Rollout.State == admin.RolloutRunning {
		writeRow(w, status.Rollout)
	}
	writeBuilds(w, status.Builds)
	for _, table := range nodeTables {
		table.writeRows(w, status.Nodes)
	}
	writeShards(w, status.Shards, showsAllShards)
	writeIsolatedRooms(w, status.IsolatedRooms)
}

// nodeTable defines the columns that only one role has.
type nodeTable struct {
	role     protocol.Role
	headings []any
	getCells func(admin.NodeStatus) []any
}

var nodeTables = []nodeTable{
	{protocol.RoleController, nil, func(admin.NodeStatus) []any { return nil }},
	{protocol.RoleGateway, []any{"ROOMS", "SOCKETS"}, func(n admin.NodeStatus) []any {
		return []any{n.RoomCount, n.SocketCount}
	}},
	{protocol.RoleHost, []any{"ROOMS", "IN MEMORY", "CPU", "MEMORY"}, func(n admin.NodeStatus) []any {
		return []any{n.RoomCount, n.ActiveRoomCount, fmt.Sprintf("%d%%", n.CPUPermille/10), humanize.IBytes(n.MemoryBytes)}
	}},
	{protocol.RoleStore, []any{"REPLICAS", "LEADERS", "DISK USED", "DISK FREE"}, func(n admin.NodeStatus) []any {
		return []any{n.ReplicaCount, n.LeaderCount, humanize.IBytes(n.DiskUsedBytes), humanize.IBytes(n.DiskFreeBytes)}
	}},
}

func (t nodeTable) writeRows(w io.Writer, nodes []admin.NodeStatus) {
	fmt.Fprintln(w)
	writeRow(w, append([]any{strings.ToUpper(string(t.role)), "STATE", "ADDRESS", "ZONE", "BUILD"}, t.headings...)...)
	for _, node := range nodes {
		if node.Role == t.role {
			figures := t.getCells(node)
			if !node.HasReport() {
				figures = slices.Repeat([]any{""}, len(figures))
			}
			writeRow(w, append([]any{node.ID, node.State, node.Address, node.Zone, node.Build}, figures...)...)
		}
	}
}

func writeShards(w io.Writer, shards []admin.ShardStatus, showsAll bool) {
	var listed []admin.ShardStatus
	healthyCount := 0
	for _, shard := range shards {
		if shard.State == admin.ShardHealthy {
			healthyCount++
		}
		if showsAll || shard.State != admin.ShardHealthy {
			listed = append(listed, shard)
		}
	}
	if len(shards) > 0 {
		fmt.Fprintf(w, "\n%d of %d shards are healthy, counting the system shard.\n", healthyCount, len(shards))
	}
	if len(listed) > 0 {
		writeRow(w, "SHARD", "STATE", "LEADER", "TERM", "PLACEMENT", "VOTERS", "LAGGING", "WAITING FOR")
	}
	for _, shard := range listed {
		writeRow(w, shard.Shard, shard.State, shard.Leader, shard.Term,
			joinNodeIDs(shard.Stores), joinNodeIDs(shard.Voters), joinNodeIDs(shard.Lagging), strings.Join(shard.WaitReasons, "; "))
	}
}

func joinNodeIDs(ids []protocol.NodeID) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = string(id)
	}
	return strings.Join(names, ",")
}
