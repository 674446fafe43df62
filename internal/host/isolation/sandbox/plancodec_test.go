package sandbox

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
)

func TestPendingMigrationsAreSentOnce(t *testing.T) {
	var host, process planCodec
	sentCount := 0
	sendPending := func(sender, receiver *planCodec, pending []string) []string {
		encoded, sharedCount := sender.encodePlan(&app.MigrationPlan{Pending: pending})
		sentCount += len(encoded.Pending)
		received := receiver.decodePlan(&app.MigrationPlan{Pending: slices.Clone(encoded.Pending)}, sharedCount).Pending
		require.Equal(t, pending, received)
		return received
	}
	for _, pending := range [][]string{{"a", "b", "c"}, {"d", "e"}} {
		for ; len(pending) > 0; pending = pending[:len(pending)-1] {
			pending = sendPending(&host, &process, sendPending(&process, &host, pending))
		}
	}
	require.Equal(t, 5, sentCount)
}
