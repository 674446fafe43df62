package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// The close handlers need 12 s. See journal/bugs/busy-room-blocks-joins-of-a-live-gateway.md.
func TestJoinBehindALongStreamEndSucceeds(t *testing.T) {
	t.Parallel()
	if knownissue.ExpectFailure(t, "the join was closed with 1013") {
		return
	}
	s := startSlowCloseScenario(t, 100*time.Millisecond)
	s.endStreamOfViewers(120, 0)
	joiner := s.joinRoom(1)
	s.world.RunFor(15 * time.Second)
	require.Zero(t, joiner.closeCode, "the join was closed with %d", joiner.closeCode)
	require.NotEmpty(t, s.readLog(joiner))
}
