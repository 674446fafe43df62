package link

import "time"

const (
	maxAllowanceTicks = 40
	// allowanceDecayTicks is the time in which an established link loses one tick of allowance.
	allowanceDecayTicks = 10
)

// allowance extends the timeouts of a link to a peer that has proved slow.
type allowance struct {
	isEnabled       bool
	ticks, ageTicks int
}

// TolerateSlowPeer extends the silence timeout by the time between TCP's handshake and the
// peer's Hello, up to 8 seconds. Such a peer is reachable but overloaded, and a redial
// would only cost it another TLS handshake. The extension then decays.
func (l *Link) TolerateSlowPeer() { l.allowance.isEnabled = true }

// GetAllowance returns the extension of [Link.TolerateSlowPeer], for an owner that has its own timeout.
func (l *Link) GetAllowance() time.Duration { return time.Duration(l.allowance.ticks) * tickInterval }

func (l *Link) updateAllowance() {
	switch a := &l.allowance; {
	case !a.isEnabled:
	case l.IsEstablished():
		if a.ageTicks++; a.ageTicks%allowanceDecayTicks == 0 {
			a.ticks = max(a.ticks-1, 0)
		}
	case !l.conn.IsConnecting():
		a.ticks = min(a.ticks+1, maxAllowanceTicks)
	}
}
