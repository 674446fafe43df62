package flow

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// ToleratedQueueDelay is the queueing delay that counts as jitter. Any excess lengthens the interval queueDelayFactor times as much.
	ToleratedQueueDelay = 5 * time.Millisecond
	queueDelayFactor    = 10
	// MaxPresenceInterval is reached at a queue of 400 ms. Most rooms have too little presence for a short interval to save packets.
	MaxPresenceInterval = 4 * time.Second
)

// IsQueueing reports whether a link's queueDelay is more than jitter.
func IsQueueing(queueDelay time.Duration) bool { return queueDelay > ToleratedQueueDelay }

// GetPresenceInterval returns how long after a write the next one must wait, if only presence needs it.
//
// Presence is most of a cluster's packets, and a newer value replaces an older one. It therefore yields
// to edits when loop lacks CPU time, or when its links have queueDelay. See journal/presence-delay.md.
func GetPresenceInterval(loop env.Loop, queueDelay time.Duration) time.Duration {
	congestionInterval := min(queueDelayFactor*(queueDelay-ToleratedQueueDelay), MaxPresenceInterval)
	return max(env.ScaleByPressure(loop, protocol.MaxPresenceDelay), congestionInterval)
}
