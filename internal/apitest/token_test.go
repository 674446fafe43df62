package apitest_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A gateway keeps no request for a socket that opened before a deploy added OnToken.
func TestNewClaimsWithoutTheUpgradeRequestCloseTheSocket(t *testing.T) {
	definition := newRecorder().newType()
	definition.OnToken = func(_ roomd.Object, _ roomd.Socket, request *roomd.Request) error {
		t.Errorf("OnToken got the incomplete request %+v", request)
		return nil
	}
	host := apptest.NewHost(must(roomd.NewApplication(definition)), "root/test", slog.New(slog.DiscardHandler))
	host.RunTurn(newOpenEvent(1, protocol.Request{Method: "GET", Query: "color=red", ClaimsDigest: 1}))
	event := newFrameEvent(1, "")
	event.Input.IsVolatile, event.Input.Request = true, &protocol.Request{ClaimsDigest: 2}
	outputs := host.RunTurn(event).Outputs
	require.NotEmpty(t, outputs)
	require.Equal(t, protocol.CloseTryAgainLater, outputs[0].Code)
}
