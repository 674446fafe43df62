package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOnlyTheClosesOfARestoredRoomPrecedeAllOtherEvents(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		trimmedSeq       uint64
		expectedNextKind app.EventKind
	}{
		"after a gateway's crash": {expectedNextKind: app.EventInput},
		"after a restore":         {trimmedSeq: protocol.RevokedSeq, expectedNextKind: app.EventStreamEnd},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCluster(t).addHost(Config{})
			r := &room{host: h.Host}
			r.queueEvent(newStream(r, protocol.StreamState{TrimmedSeq: test.trimmedSeq}), app.Event{Kind: app.EventStreamEnd})
			r.queueEvent(newStream(r, protocol.StreamState{}), app.Event{Kind: app.EventInput})

			queue := &r.activity.queue
			end := queue.SelectBatch(1)[0]
			require.Equal(t, app.EventStreamEnd, end.Kind)
			r.chargeTurns([]time.Duration{time.Second})
			end.IsRepeated = true // the stream has further sockets
			require.Equal(t, test.expectedNextKind, queue.SelectBatch(1)[0].Kind)
		})
	}
}
