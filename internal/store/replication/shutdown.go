package replication

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
)

const shutdownPollInterval = 10 * time.Millisecond

// HandOverLeaderships announces that the node stops, transfers every leadership and stops seeking new ones. It
// calls done when the node leads no shard that another can lead, or after a timeout.
func (n *Node) HandOverLeaderships(done func()) {
	n.isHandingOver = true
	n.advanceStopState(node.StopGranted)
	n.waitUntil(handoverTimeout, func() bool { return n.isClosed || !slices.ContainsFunc(n.sortedGroups, (*group).hasTransferTarget) }, func() {
		if !n.isClosed {
			done()
		}
	})
}

// waitUntil calls done once condition holds or timeout has passed. It works also on a closed node.
func (n *Node) waitUntil(timeout tick, condition func() bool, done func()) {
	remaining := timeout.toDuration()
	var timer env.Timer
	timer = env.Repeat(n.loop, shutdownPollInterval, func() {
		remaining -= shutdownPollInterval
		if remaining <= 0 || condition() {
			timer.Stop()
			done()
		}
	})
}
