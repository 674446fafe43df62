package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func TestPermitsBoundUntransferredSnapshots(t *testing.T) {
	const roomCount = 1000
	c := startCluster(t, Config{})
	c.host.isHolding, c.host.ignoresBlobReads = true, true
	var clients []*client
	for index := range roomCount {
		clients = append(clients, c.dialSocket(fmt.Sprint("board/", index), ""))
	}
	for range 200 {
		c.RunFor(5 * time.Millisecond)
		for index, a := range c.host.attachments {
			if a.committedCount == 0 && len(a.events) > 0 {
				a.committedCount = 1
				blob := &protocol.Blob{Host: c.host.Incarnation, Address: c.host.Address, ID: uint64(index + 1), Size: 1 << 20}
				a.sendOutputs(protocol.Output{Kind: protocol.OutputAccept, Socket: a.getSocket(0)}, protocol.Output{Kind: protocol.OutputSend, Socket: a.getSocket(0), Blob: blob})
			}
		}
	}
	admittedCount := 0
	for _, client := range clients {
		if client.isOpen {
			admittedCount++
		}
	}
	assert.Less(t, admittedCount, roomCount/2, "joins admitted in 1 s while no snapshot byte was transferred")
	c.host.isHolding = false
}

func TestQueuedLinksDelayTheReuseOfPermits(t *testing.T) {
	// Each host has one permit while its link queues, so the loop's limit binds only if there are more hosts than permits.
	const hostCount, roomCount, queueDelay, duration = 3 * loopPermitCeiling, 1000, 300 * time.Millisecond, 4 * time.Second
	c := startCluster(t, Config{})
	hosts := []*scriptedHost{c.host}
	for len(hosts) < hostCount {
		hosts = append(hosts, c.addHost())
	}
	for index := range roomCount {
		c.openSocket(fmt.Sprint("board/open-", index))
	}
	c.RunFor(2 * time.Second)
	for _, host := range hosts {
		c.Network.SetLatency(string(host.ID), "gateway", simenv.Latency{Min: queueDelay, Max: queueDelay})
	}
	c.RunFor(2 * time.Second)
	var clients []*client
	for index := range roomCount {
		clients = append(clients, c.dialSocket(fmt.Sprint("board/", index), ""))
	}
	c.RunFor(duration)
	admittedCount := len(slicesx.Filter(clients, func(client *client) bool { return client.isOpen }))
	assert.Greater(t, admittedCount, loopPermitCeiling)
	assert.LessOrEqual(t, admittedCount, len(c.gateway.workers)*loopPermitCeiling*int(1+duration/(queueDelay+permitTimeout)))
	c.Network.Heal()
	c.waitUntil(func() bool { return !slices.ContainsFunc(clients, func(client *client) bool { return !client.isOpen }) })
}

// ignoreRooms returns roomCount rooms of the shard of testRoom that the host never answers. It answers all others.
func (c *cluster) ignoreRooms(roomCount int) (rooms []string) {
	for index := 0; len(rooms) < roomCount; index++ {
		if room := protocol.RoomID(fmt.Sprint("board/ignored-", index)); room.Shard(testShardCount) == protocol.RoomID(testRoom).Shard(testShardCount) {
			rooms = append(rooms, string(room))
		}
	}
	c.host.onAttach = func(a *attachment) {
		if !slices.Contains(rooms, string(a.Room)) {
			c.host.acceptAttach(a)
			c.host.process.AfterFunc(time.Millisecond, func() { a.commitEvents() })
		}
	}
	c.host.isHolding = true
	return rooms
}

func TestRoomsThatKeepFailingDoNotBlockTheJoinsOfTheirShard(t *testing.T) {
	for _, doClientsRetry := range []bool{false, true} {
		c := startCluster(t, Config{})
		rooms := c.ignoreRooms(5)
		for _, room := range rooms {
			c.dialSocket(room, "")
			c.RunFor(protocol.StallTimeout + 2*time.Second)
		}
		if doClientsRetry {
			for _, room := range rooms {
				c.dialSocket(room, "")
			}
		}
		c.RunFor(3 * permitTimeout)
		assert.True(t, c.openSocket(testRoom).isOpen, "doClientsRetry is %t", doClientsRetry)
	}
}

func TestFirstJoinsOfFailingRoomsDoNotBlockTheJoinsOfTheirShard(t *testing.T) {
	if knownissue.ExpectFailure(t, `the join of the responsive room still waits`) {
		return
	}
	c := startCluster(t, Config{})
	for _, room := range c.ignoreRooms(2) {
		c.dialSocket(room, "")
		c.RunFor(2 * permitTimeout)
	}
	client := c.dialSocket(testRoom, "")
	c.RunFor(3 * permitTimeout)
	assert.True(t, client.isOpen, "the join of the responsive room still waits")
}

// The host answers each join after 200 ms, far later than the first ones, so the permits stay at their minimum.
func TestStarvedGatewayAllowsFewerJoinsAtOnce(t *testing.T) {
	countPermits := func(starvation float64) (permitCount int) {
		c := startCluster(t, Config{})
		c.process.CPUPressure = starvation
		for index := range 20 {
			c.openSocket(fmt.Sprint("board/open-", index))
		}
		c.host.isHolding = true
		for index := range 1000 {
			c.dialSocket(fmt.Sprint("board/", index), "")
		}
		for range 10 {
			for _, a := range c.host.attachments {
				a.commitEvents()
			}
			c.RunFor(200 * time.Millisecond)
		}
		c.host.isHolding = false
		return c.gateway.workers[0].permits.queue.Limit
	}
	assert.Equal(t, loopPermitCeiling, countPermits(0))
	assert.Equal(t, loopPermitCeiling/starvedPermitDivisor, countPermits(1))
}
