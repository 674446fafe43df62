package protocol

import (
	"math/rand/v2"
	"time"
)

// Throttle is the share, in permille, that nodes refuse of the work that can be
// retried later. It is zero unless hosts are overloaded.
type Throttle uint32

// DrawRefusal reports whether one attempt is refused.
func (t Throttle) DrawRefusal(random *rand.Rand) bool {
	return t > 0 && Throttle(random.Uint32N(1000)) < t
}

// ExtendDelay returns the mean time between admitted attempts, if one is made every delay.
func (t Throttle) ExtendDelay(delay time.Duration) time.Duration {
	return delay * 1000 / time.Duration(1000-min(t, 999))
}
