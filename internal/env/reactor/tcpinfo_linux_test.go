package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestConnectionIsUnresponsiveOnlyWhileASegmentHasTimedOut(t *testing.T) {
	for name, test := range map[string]struct {
		info     unix.TCPInfo
		expected time.Duration
	}{
		"segment in flight":              {unix.TCPInfo{Unacked: 1}, 0},
		"partition":                      {unix.TCPInfo{Unacked: 1, Backoff: 5, Retransmits: 5}, time.Second},
		"backoff after the peer's data":  {unix.TCPInfo{Unacked: 1, Backoff: 5}, time.Second},
		"peer that does not read":        {unix.TCPInfo{Backoff: 5, Probes: 1}, 0},
		"partition with a closed window": {unix.TCPInfo{Backoff: 5, Probes: 2}, time.Second},
	} {
		test.info.Last_ack_recv = 1000
		assert.Equal(t, test.expected, convertTCPInfo(&test.info).UnresponsiveDuration, name)
	}
}
