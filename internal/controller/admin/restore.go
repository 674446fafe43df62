package admin

import "github.com/mabrook-studio/roomd/internal/protocol"

var (
	// BeginRestore records that a restore of a whole backup is unfinished; see [protocol.RestoreState]. It needs [protocol.Format7].
	BeginRestore = Method[struct{}, Restore]{Name: "restore-begin"}
	// EndRestore removes that record.
	EndRestore = Method[Restore, struct{}]{Name: "restore-end"}
)

// Restore identifies an unfinished restore of a whole backup.
type Restore struct {
	BeginView protocol.ViewVersion `json:"begin_view"`
}
