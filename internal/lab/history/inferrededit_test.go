package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

func TestSnapshotMustContainAPrefixOfAClosedSocketsEdits(t *testing.T) {
	for name, script := range map[string]string{
		"first edit is dropped": unknown + "join 3 version=1 .b=8",
		"edits are reordered":   sent + "put 1 id=2 key=a value=8; close 1 code=1013; close 2 code=1006; join 3 version=2 .a=7",
	} {
		t.Run(name, func(t *testing.T) {
			if knownissue.ExpectFailure(t, `"" does not contain "P2"`) {
				return
			}
			require.Contains(t, strings.Join(listViolations(Check(parseScript(t, script), Options{})), ", "), "P2")
		})
	}
}
