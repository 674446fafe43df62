package update

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactionRemovesAnOrphanThatPrecedesADeletedRange(t *testing.T) {
	// Client 5 has a map entry with the key "secret" at clock 0, and the text "abc" at clocks 1 to 3.
	u := mustDecode(t, "\x01\x02\x05\x00"+"\x28\x01\x01m\x06secret\x01\x7e"+"\x04\x01\x01t\x03abc"+"\x00")
	redacted, isChanged := u.RedactGarbage(Garbage{Deleted: []Range{{ID{5, 2}, 1}}, Orphaned: []Range{{ID{5, 0}, 1}}})
	require.True(t, isChanged)
	require.NotContains(t, string(redacted.Encode()), "secret")
	require.Contains(t, string(redacted.Encode()), "a\x00c")
}
