package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const windowedWorkload = `
duration: %v
classes:
  - {rooms: 3000, sockets: 2, edit_rate: 300, edit_size: 100}
`

// windowedCluster has 150 hosts in three zones, and gateways of 24, 8 and 2 loops.
type windowedCluster struct {
	*countedCluster
	t         *testing.T
	generator *loadgen.Generator
	// dialCounts has each gateway's connections to hosts. coldAttachCount counts those that were dialed for an attach.
	dialCounts      map[string]int
	coldAttachCount int
}

func startWindowedCluster(t *testing.T, loadDuration time.Duration) *windowedCluster {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	size := shape{storeCount: 3, shardCount: 6, hostCount: 150, gatewayCount: 3, zoneCount: 3}
	c := &windowedCluster{countedCluster: startCountedCluster(t, size), t: t, dialCounts: map[string]int{}}
	c.world.Network.Tap = c.tapHostLink
	for index, loopCount := range []int{24, 8, 2} {
		gateway := c.cluster.listMachines(protocol.RoleGateway)[index]
		gateway.killProcess()
		c.cluster.shape.gatewayLoopCount = loopCount
		gateway.startProcess()
	}
	c.world.RunFor(9 * time.Second)
	load := must(workload.Parse(fmt.Appendf(nil, windowedWorkload, loadDuration)))
	c.generator = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{Workload: load, Gateways: c.listGatewayURLs()}))
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
	c.generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	return c
}

func (c *windowedCluster) tapHostLink(dialer, listener *simenv.Process) (toListener, toDialer func([]byte)) {
	const handshakeTime = 20 * time.Millisecond
	if !strings.HasPrefix(dialer.Machine(), "gateway") || !strings.HasPrefix(listener.Machine(), "host") {
		return nil, nil
	}
	c.dialCounts[dialer.Machine()]++
	var decoder link.Decoder
	dialTime := c.world.Now()
	return func(data []byte) {
		if c.world.Now().Sub(dialTime) > handshakeTime {
			return
		}
		_ = decoder.Feed(data, func(message protocol.Message) bool {
			if message.Type() == protocol.TypeAttach {
				c.coldAttachCount++
			}
			return true
		})
	}, nil
}

func (c *windowedCluster) finishLoad() {
	require.True(c.t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
	result := c.generator.GetResult()
	c.t.Logf("slowest edit: %v; moves: %d; dials: %v", result.Edits.GetQuantile(1), result.MoveCount, c.dialCounts)
	assert.Zero(c.t, c.coldAttachCount, "attaches that waited for a handshake")
	assert.Empty(c.t, result.Closes)
	assert.Zero(c.t, c.generator.GetProgress().ViolatedRoomCount)
	assert.Positive(c.t, result.MoveCount)
}

func TestTakeoversWithHostWindowsUsePredialedLinks(t *testing.T) {
	c := startWindowedCluster(t, 7*time.Second)
	assert.LessOrEqual(t, c.dialCounts["gateway-0"], 150+24*89)
	assert.Equal(t, 2*150, c.dialCounts["gateway-2"])

	c.cluster.findMachine("host-3").killProcess()
	c.world.RunFor(2 * time.Second)
	for _, host := range c.cluster.listMachines(protocol.RoleHost) {
		if host.zone == "zone-1" {
			host.killProcess()
		}
	}
	c.finishLoad()
}

func TestDeployWithHostWindowsUsesPredialedLinks(t *testing.T) {
	c := startWindowedCluster(t, 15*time.Second)
	hosts := c.cluster.listMachines(protocol.RoleHost)
	for batch := range slices.Chunk(hosts, 15) {
		for _, host := range batch {
			host.build = "second"
			host.restartGracefully()
		}
		isRestarted := func(host *machine) bool { return host.startCount == 2 && host.checkReady() == nil }
		require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return slicesx.Count(batch, isRestarted) == len(batch) }))
		c.world.RunFor(time.Second)
	}
	c.finishLoad()
	assert.Less(t, c.generator.GetResult().MoveCount, 3000*5/4)
}
