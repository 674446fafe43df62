package probe

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckMessageLogsFindsEachKindOfViolation(t *testing.T) {
	checkReceived := func(ids string) error {
		logs := map[string][]MessageRecord{"mailbox/a": {
			{MessageSent, "mailbox/b", "1"},
			{MessageSent, "mailbox/b/missing", "2"},
			{MessageSent, "mailbox/b/child", "3"},
			{MessageRejected, "mailbox/b/missing", "2"},
		}}
		for id := range strings.FieldsSeq(ids) {
			logs["mailbox/b"] = append(logs["mailbox/b"], MessageRecord{MessageReceived, "mailbox/a", id})
		}
		return CheckMessageLogs(logs)
	}
	require.NoError(t, checkReceived("1 3"))
	require.ErrorIs(t, checkReceived("1"), ErrMessageMissing)
	for _, ids := range []string{"3", "3 1", "1 1 3", "1 3 3", "1 2 3", "1 3 4"} {
		require.ErrorContains(t, checkReceived(ids), "duplicated, lost or reordered", ids)
	}
}
