package websocket

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRefusalErrorNamesTheReason(t *testing.T) {
	const prefix = "websocket: the server refused the upgrade with status 503"
	for name, test := range map[string]struct {
		body, expectedSuffix string
		missingByteCount     int
	}{
		"complete body": {body: "overload: too many joins\n", expectedSuffix: `: "overload: too many joins"`},
		"partial body":  {body: "overload: too", missingByteCount: 12, expectedSuffix: `: "overload: too"`},
		"no body":       {},
		"control bytes": {body: "a\x1b\nb", expectedSuffix: `: "a\x1b\nb"`},
		"long body":     {body: strings.Repeat("x", 1000), expectedSuffix: `: "` + strings.Repeat("x", maxRefusalReasonSize) + `"`},
	} {
		handshake, _ := NewClientHandshake(rand.New(rand.NewPCG(1, 1)), "gateway", "/", "", nil)
		_, _, err := handshake.Feed(fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Length: %d\r\n\r\n%s",
			len(test.body)+test.missingByteCount, test.body))
		assert.EqualError(t, err, prefix+test.expectedSuffix, name)
	}
}
