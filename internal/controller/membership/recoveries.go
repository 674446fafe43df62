package membership

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	pingTimeout      = 2 * time.Second
	pingPollInterval = 10 * time.Millisecond
)

// AddRecoveries takes forced recoveries that no controller has sent, and passes the new ones to all controllers.
func (a *Agent) AddRecoveries(recoveries protocol.ForcedRecoveries) {
	added := a.acceptRecoveries(recoveries)
	for _, controller := range a.controllers {
		if controller.link != nil && len(added) > 0 {
			controller.link.Send(&protocol.RecoveryList{Recoveries: added})
		}
	}
}

func (a *Agent) acceptRecoveries(recoveries protocol.ForcedRecoveries) (added protocol.ForcedRecoveries) {
	a.recoveries, added = a.recoveries.Merge(recoveries)
	if len(added) > 0 && a.config.OnForcedRecoveries != nil {
		a.config.OnForcedRecoveries(added)
	}
	return added
}

// PingControllers calls done with the addresses, other than ignoredAddresses, at which no controller answers a new heartbeat in time.
func (a *Agent) PingControllers(ignoredAddresses []string, done func(silentAddresses []string)) {
	startTime := a.loop.Now()
	a.sendHeartbeats()
	var timer env.Timer
	timer = env.Repeat(a.loop, pingPollInterval, func() {
		var silentAddresses []string
		for _, controller := range a.controllers {
			if controller.lastAcknowledged < startTime && !slices.Contains(ignoredAddresses, controller.address) {
				silentAddresses = append(silentAddresses, controller.address)
			}
		}
		if len(silentAddresses) == 0 || a.loop.Now().Sub(startTime) >= pingTimeout {
			timer.Stop()
			done(silentAddresses)
		}
	})
}
