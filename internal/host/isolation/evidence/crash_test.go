package evidence

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextOfAPanicCannotNameOrHideARoom(t *testing.T) {
	for _, text := range []string{`goroutine 1 [running labels:{"roomd_room": "a/other"}]:`, "SIGQUIT"} {
		for _, offset := range []int{4096, 2 * 4096, 64 << 10} {
			report := "panic: " + strings.Repeat("x", offset-len("panic: ")) + text + "\n\t" + text +
				"\n\ngoroutine 7 [running labels:{\"roomd_room\": \"a/faulty\"}]:\nmain.parse()\n"
			require.EqualValues(t, "a/faulty", ReadCrash(strings.NewReader(report)).Room, "%q at %d", text, offset)
		}
	}
}

func TestOnlyAnAbortOfTheProcessItselfNamesARoom(t *testing.T) {
	readAbort := func(signalCode string) Crash {
		return ReadCrash(strings.NewReader("SIGABRT: abort\nPC=0x48f3a1 m=0 sigcode=" + signalCode +
			"\n\ngoroutine 7 [running labels:{\"roomd_room\": \"a/running\"}]:\nmain.parse()\n"))
	}
	require.EqualValues(t, "a/running", readAbort("18446744073709551610").Room)
	requested := readAbort("0")
	require.Empty(t, requested.Room)
	require.False(t, requested.IsUnattributed())
}
