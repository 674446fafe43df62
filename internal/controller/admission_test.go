package controller

import (
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRebootedHostReplacesItsPredecessorBeforeTheTimeout(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.nodes["host-0"].PowerOff()
	c.RunFor(20 * time.Millisecond)
	c.startNode(protocol.RoleHost, "host-0")
	c.waitUntilAllJoined(200 * time.Millisecond)
}
