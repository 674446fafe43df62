package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotMustContainAPrefixOfAClosedSocketsEdits(t *testing.T) {
	for name, script := range map[string]string{
		"first edit is dropped":    unknown + "join 3 version=1 .b=8",
		"first edit has no effect": unknown + "join 3 version=2 .b=8",
		"edits are reordered":      sent + "put 1 id=2 key=a value=8; close 1 code=1013; close 2 code=1006; join 3 version=2 .a=7",
	} {
		t.Run(name, func(t *testing.T) {
			require.Contains(t, strings.Join(listViolations(Check(parseScript(t, script), Options{})), ", "), "P2")
		})
	}
}

func TestEveryPrefixOfAClosedSocketsEditsIsAccepted(t *testing.T) {
	overwritten := sent + "put 1 id=2 key=a value=8; close 1 code=1013; close 2 code=1006; "
	for _, script := range []string{
		unknown + "join 3 version=0",
		unknown + "join 3 version=1 .a=7",
		unknown + "join 3 version=2 .a=7 .b=8",
		overwritten + "join 3 version=1 .a=7",
		overwritten + "join 3 version=2 .a=8",
		overwritten + "join 3 version=1 .a=7; close 3 code=1006; join 4 version=2 .a=8",
	} {
		require.Empty(t, listViolations(Check(parseScript(t, script), Options{})), script)
	}
}
