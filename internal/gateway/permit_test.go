package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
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
