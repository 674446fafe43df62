package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// The pauses of the host cause three futile races. A path of one byte per second then acts like a proxy that holds its bytes.
func TestProxyThatHoldsItsBytesIsRelayedAround(t *testing.T) {
	for _, pauseDuration := range []time.Duration{0, 2 * time.Second} {
		t.Run(pauseDuration.String(), func(t *testing.T) {
			if pauseDuration > 0 && knownissue.ExpectFailure(t, `the link has no relay`) {
				return
			}
			c := startRelayCluster(t)
			c.runFor(time.Second)
			for range 3 {
				c.host.process.Pause()
				c.runFor(pauseDuration)
				c.host.process.Resume()
				c.runFor(2 * time.Second)
			}
			c.Network.SetRouteBandwidth("host", "gateway", simenv.Bandwidth{BytesPerSecond: 1})
			c.runFor(2 * time.Second)
			require.NotEmpty(t, c.gateway.ListDetours(), "the link has no relay")
		})
	}
}
