package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

const rebalanceSocketCount = 100

// startUnbalancedCluster opens all sockets on the first of two gateways. The client of each close, numbered
// from 1, returns to the gateway that selectGateway gives, or not at all if that index is negative.
func startUnbalancedCluster(t *testing.T, selectGateway func(closeNumber int64) int64) (_ *testCluster, closeCount *atomic.Int64) {
	cluster := startCluster(t, withFlags(flagsByRole{protocol.RoleGateway: "--loops 3"}))
	gatewayURLs := cluster.GetManifest().ListGatewayURLs()
	closeCount = new(atomic.Int64)
	for index := range rebalanceSocketCount {
		room := getLoadRoom(index / socketsPerRoom)
		conn := joinRoom(t, gatewayURLs[0], room).Conn
		go func() {
			for readUntilClose(t.Context(), conn) == websocket.StatusServiceRestart {
				gatewayIndex := selectGateway(closeCount.Add(1))
				if gatewayIndex < 0 {
					return
				}
				var err error
				conn, _, err = wsdial.Dial(t.Context(), gatewayURLs[gatewayIndex]+"/rooms/"+room, nil) //nolint:bodyclose // The library closes it.
				if t.Context().Err() != nil || !assert.NoError(t, err) {
					return
				}
			}
		}()
	}
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.findNode("gateway-0").SocketCount == rebalanceSocketCount
	})
	return cluster, closeCount
}

func TestRebalanceEqualizesGatewaysAtItsRate(t *testing.T) {
	t.Parallel()
	const closeRate = 20
	cluster, closeCount := startUnbalancedCluster(t, func(closeNumber int64) int64 { return closeNumber % 2 })
	var result struct {
		ClosedCount  int64          `json:"closed_count"`
		SocketCounts map[string]int `json:"socket_counts"`
	}
	start := time.Now()
	cluster.queryAdmin(&result, "rebalance-gateways", "--close-rate=20")
	require.Equal(t, closeCount.Load(), result.ClosedCount)
	require.Less(t, float64(result.ClosedCount), closeRate*time.Since(start).Seconds())
	require.InDelta(t, rebalanceSocketCount/2, result.SocketCounts["gateway-0"], 5)
	require.InDelta(t, rebalanceSocketCount/2, result.SocketCounts["gateway-1"], 5)

	cluster.queryAdmin(&result, "rebalance-gateways")
	require.Zero(t, result.ClosedCount)
}

func TestRebalanceClosesNoClientTwice(t *testing.T) {
	t.Parallel()
	cluster, closeCount := startUnbalancedCluster(t, func(int64) int64 { return 0 })
	cluster.runAdmin("rebalance-gateways").requireFailure("still unbalanced")
	require.LessOrEqual(t, closeCount.Load(), int64(rebalanceSocketCount))
}

func TestRebalanceStopsIfClientsDoNotReconnect(t *testing.T) {
	t.Parallel()
	cluster, closeCount := startUnbalancedCluster(t, func(int64) int64 { return -1 })
	cluster.runAdmin("rebalance-gateways", "--close-rate=20").requireFailure("still unbalanced")
	require.InDelta(t, rebalanceSocketCount/2, closeCount.Load(), 10)
}
