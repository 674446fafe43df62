package e2e

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// statusPollInterval is longer than pollInterval, because each poll starts a process.
const statusPollInterval = 200 * time.Millisecond

// These types repeat the JSON field names on purpose: scripts depend on them, so
// renaming one must fail a test.
type (
	clusterStatus struct {
		Controller string        `json:"controller"`
		IsActive   bool          `json:"active"`
		Nodes      []nodeStatus  `json:"nodes"`
		Shards     []shardStatus `json:"shards"`
		Problems   []string      `json:"problems"`
	}
	nodeStatus struct {
		ID          string `json:"id"`
		Role        string `json:"role"`
		State       string `json:"state"`
		RoomCount   int    `json:"room_count"`
		SocketCount int    `json:"socket_count"`
		LeaderCount int    `json:"leader_count"`
		Incarnation string `json:"incarnation"`
	}
	shardStatus struct {
		State  string   `json:"state"`
		Leader string   `json:"leader"`
		Voters []string `json:"voters"`
	}
	roomDescription struct {
		Owner    string   `json:"owner"`
		Epoch    int      `json:"epoch"`
		Shard    int      `json:"shard"`
		Gateways []string `json:"gateways"`
	}
)

// findNode returns the zero value if the status does not list id.
func (s clusterStatus) findNode(id string) nodeStatus {
	if index := slices.IndexFunc(s.Nodes, func(node nodeStatus) bool { return node.ID == id }); index >= 0 {
		return s.Nodes[index]
	}
	return nodeStatus{}
}

func (s clusterStatus) hasProblem(text string) bool {
	return strings.Contains(strings.Join(s.Problems, "\n"), text)
}

func (c *testCluster) getStatus() (status clusterStatus) {
	c.t.Helper()
	c.queryAdmin(&status, "status")
	return status
}

func (c *testCluster) inspectRoom(room string) (description roomDescription) {
	c.t.Helper()
	c.queryAdmin(&description, "inspect", room)
	return description
}

func (c *testCluster) waitForStatus(isExpected func(clusterStatus) bool) (status clusterStatus) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		status = c.getStatus()
		if isExpected(status) {
			return nil
		}
		time.Sleep(statusPollInterval)
		return fmt.Errorf("unexpected status %+v", status)
	})
	return status
}

func (c *testCluster) waitForNodeState(id, state string) {
	c.t.Helper()
	c.waitForStatus(func(status clusterStatus) bool { return status.findNode(id).State == state })
}

func (c *testCluster) waitForActiveController() string {
	c.t.Helper()
	return c.waitForStatus(func(status clusterStatus) bool { return status.IsActive }).Controller
}

// waitForLeader exists because a healthy shard has no leader during a transfer.
func (c *testCluster) waitForLeader(shard int) string {
	c.t.Helper()
	return c.waitForStatus(func(status clusterStatus) bool { return status.Shards[shard].Leader != "" }).Shards[shard].Leader
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitForStatus(func(status clusterStatus) bool {
		return len(status.Problems) == 0 && !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.State != "healthy" })
	})
}
