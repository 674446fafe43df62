package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestTCPStatusDistinguishesAnUnresponsivePeerFromABackoff(t *testing.T) {
	for name, test := range map[string]struct {
		info                 unix.TCPInfo
		unresponsiveDuration time.Duration
		awaitsRetransmission bool
	}{
		"segment in flight":              {unix.TCPInfo{Unacked: 1}, 0, false},
		"partition":                      {unix.TCPInfo{Unacked: 1, Backoff: 5, Retransmits: 5}, time.Second, true},
		"backoff after the peer's data":  {unix.TCPInfo{Unacked: 1, Backoff: 5}, 0, true},
		"peer that does not read":        {unix.TCPInfo{Backoff: 5, Probes: 1}, 0, false},
		"partition with a closed window": {unix.TCPInfo{Backoff: 5, Probes: 2}, time.Second, false},
	} {
		test.info.Last_ack_recv = 1000
		status := convertTCPInfo(&test.info)
		assert.Equal(t, test.unresponsiveDuration, status.UnresponsiveDuration, name)
		assert.Equal(t, test.awaitsRetransmission, status.AwaitsRetransmission, name)
	}
}
