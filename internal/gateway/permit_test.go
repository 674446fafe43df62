package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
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
