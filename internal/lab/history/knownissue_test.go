package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// A frame that reaches its gateway up to 0.5 s after a handoff has 2 s. See journal/bugs/checker-excuses-two-kinds-of-wait.md.
func TestEditJustAfterTheEpochMessageHasTheHandoffLimit(t *testing.T) {
	if knownissue.ExpectFailure(t, `the checker accepts a wait of 3 s`) {
		return
	}
	report := Check(parseScript(t, sentAfterHandoff+"wait 3s; ack 1 id=1 version=1 epoch=2"), Options{})
	require.NotEmpty(t, listViolations(report), "the checker accepts a wait of 3 s")
	require.Equal(t, []string{"P5 long-handoff"}, listViolations(report))
}
