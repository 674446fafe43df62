package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// RestoreState is what a [View] has for restores of a whole backup. It needs [Format7].
//
// A restore writes one room after another, and each serves as soon as it is complete.
// Invariant: until the restore has ended, no room that it has written sends a message or starts a copy.
//
// For example, a restored board runs OnClose for a saved socket, which sends a message to its workspace. If the restore has
// not reached that room yet, the message would create it empty, or be overwritten after its confirmation. It waits instead.
type RestoreState struct {
	// FirstEpoch is the clock epoch of the cluster's creation, or zero if that was below [Format7]. No room has
	// a lower epoch, so a room that runs before the restore of a lost cluster repeats none of its epochs and task IDs.
	FirstEpoch Epoch
	// BeginView is the view in which the unfinished restore began, or zero if there is none.
	BeginView ViewVersion
}

// VisitTrailingFields visits s at the end of a top-level value.
func (s *RestoreState) VisitTrailingFields(c *wire.Codec) {
	if c.HasMoreIf(*s != RestoreState{}) {
		wire.Uint(c, &s.FirstEpoch)
		wire.Uint(c, &s.BeginView)
	}
}

// IsRestoreUnfinished reports whether v does not show the end of the restore that began in beginView. A zero beginView is no restore.
func (v *View) IsRestoreUnfinished(beginView ViewVersion) bool {
	return beginView != 0 && (v.Version < beginView || v.Restores.BeginView == beginView)
}
