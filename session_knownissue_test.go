package roomd_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

func TestSessionIsNotResumedLongAfterItsTimeout(t *testing.T) {
	if knownissue.ExpectFailure(t, `actual +: "true 3"`) {
		return
	}
	test := newSessionTest(t)
	test.runEvent(newCloseEvent(1))
	test.MoveRoom()
	resumeTime := test.Now.Add(24 * time.Hour)
	runTimers(t, test.Host, 24*time.Hour)
	test.Now = resumeTime
	require.Equal(t, "false 0", test.resumeSession(2, "alice", "secret"))
}
