package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// The edit of time zero has the acknowledged 100 bytes, and a later cursor is lost. The gateway's data
// is arriving, so the kernel reports no unresponsive time. See journal/bugs/checker-excuses-two-kinds-of-wait.md.
func TestInputDelayOmitsAnAcknowledgedEditWhileDataArrives(t *testing.T) {
	if knownissue.ExpectFailure(t, `the input delay includes the acknowledged edit`) {
		return
	}
	s := newWaitingSocket(&route{lastFailureTime: time.Second, backoffEnd: time.Minute}, minProbedWait)
	s.conn.status = env.TCPStatus{WrittenBytes: 200, AckedBytes: 100, AwaitsRetransmission: true}
	s.monitor.checkPath(0, s.now)
	require.NotContains(t, s.events, "input-delay 0s", "the input delay includes the acknowledged edit")
}
