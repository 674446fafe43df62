package gateway

import (
	"strings"
	"testing"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestEchoDoesNotConfirmAYjsUploadThatAnEarlierReleaseMayStore(t *testing.T) {
	encodeMessage := func(header string, size int) []byte {
		return appendSizedString([]byte(header), strings.Repeat("x", size))
	}
	const oldFormat, uploadSize = protocol.FormatRollouts, 2 << 20
	for name, test := range map[string]struct {
		message      []byte
		format       protocol.Format
		expectedCode protocol.CloseCode
	}{
		"y-websocket":    {encodeMessage("\x00\x02", uploadSize), oldFormat, protocol.CloseTryAgainLater},
		"Hocuspocus":     {encodeMessage("\x01a\x00\x01", uploadSize), oldFormat, protocol.CloseTryAgainLater},
		"several parts":  {encodeMessage("\x00\x02", protocol.MaxFrameSize+1), oldFormat, protocol.CloseTryAgainLater},
		"small update":   {encodeMessage("\x00\x02", 1<<20), oldFormat, protocol.CloseNormal},
		"other protocol": {append(encodeMessage("\x00\x02", uploadSize), 0), oldFormat, protocol.CloseNormal},
		"after upgrade":  {encodeMessage("\x00\x02", uploadSize), protocol.FormatEpochPrefixes, protocol.CloseNormal},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.controller.ApplyDelta(protocol.ViewDelta{Format: test.format})
			author := c.openSocket("large/a")
			author.Send(test.message, true)
			author.Close(protocol.CloseNormal, "")
			c.expectClose(author, test.expectedCode, "")
		})
	}
}
