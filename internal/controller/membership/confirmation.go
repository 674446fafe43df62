package membership

import "github.com/mabrook-studio/roomd/internal/env"

// GetUnanimousTime returns the latest time at which no controller knew a newer view than
// the agent's, or zero. Unlike [Agent.LastConfirmed], it advances while the stores are stalled.
func (a *Agent) GetUnanimousTime() (earliest env.Instant) {
	for index, controller := range a.controllers {
		if controller.isViewRequested {
			return 0
		}
		if index == 0 || controller.lastAcknowledged < earliest {
			earliest = controller.lastAcknowledged
		}
	}
	return earliest
}

// GetLastAnswerTime returns when the last heartbeat that any controller has answered was sent, or zero.
func (a *Agent) GetLastAnswerTime() (latest env.Instant) {
	for _, controller := range a.controllers {
		latest = max(latest, controller.lastAcknowledged)
	}
	return latest
}
