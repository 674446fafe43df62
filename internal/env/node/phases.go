package node

import (
	"github.com/mabrook-studio/roomd/internal/env/period"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// LoopPhases has the roles whose loops have a period. Controllers are not on the path of an edit.
var LoopPhases = map[protocol.Role]period.Phase{
	protocol.RoleGateway: period.PhaseGateway,
	protocol.RoleHost:    period.PhaseHost,
	protocol.RoleStore:   period.PhaseStore,
}
