package admission

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// RefillInterval is the least time between the refills of a [TokenBucket]. Work that
	// starts together shares its writes to links, and one sync.
	RefillInterval = 4 * time.Millisecond
	// maxSavedTime lets the rate that a late timer left unused carry over, up to one further refill.
	maxSavedTime = 2 * RefillInterval
)

// TokenBucket limits the rate of work whose duration says nothing about its cost. Work may start while
// the balance is positive, and can leave a debt. The zero value is full after its first refill.
type TokenBucket struct {
	balance    float64
	refillTime env.Instant
	hasRefill  bool
}

// RefillTokens adds tokensPerSecond for the time since the last refill, unless that is below [RefillInterval].
func (b *TokenBucket) RefillTokens(tokensPerSecond float64, now env.Instant) {
	elapsed := now.Sub(b.refillTime)
	if !b.hasRefill {
		elapsed = maxSavedTime
	}
	if elapsed >= RefillInterval {
		b.balance = min(b.balance+tokensPerSecond*elapsed.Seconds(), tokensPerSecond*maxSavedTime.Seconds())
		b.refillTime = now
		b.hasRefill = true
	}
}

// HasTokens reports whether work may start.
func (b *TokenBucket) HasTokens() bool { return b.balance > 0 }

// TakeTokens charges work that starts.
func (b *TokenBucket) TakeTokens(count float64) { b.balance -= count }
