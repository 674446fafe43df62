package yjs_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

func newRoleRequest(role string) roomd.Request {
	return roomd.Request{Claims: []byte(`{"role":"` + role + `"}`)}
}

func TestTokenOfTheHandshakeReplacesThatOfTheURL(t *testing.T) {
	for _, test := range []struct {
		urlRole, role    string
		expectedMessages []message.Type
		expectedClock    int
	}{
		{"editor", "viewer", []message.Type{message.Authenticated + "\x08readonly", message.UpdateRejected}, 0},
		{"viewer", "editor", []message.Type{authenticated, message.UpdateStored}, 1},
	} {
		roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
			p := &provider{Client: room.ConnectWith(newRoleRequest(test.urlRole)), t: t, prefix: hocuspocus}
			p.sendUpdate(encodeInsertion(1, 0, "a"))
			p.Receive()
			p.RefreshToken(newRoleRequest(test.role))
			p.sendMessage(message.Token, nil)
			p.sendMessage(message.SyncStep1, p.content.ComputeStateVector().Encode())
			assert.Equal(t, test.expectedMessages, p.handleMessages())
			p.Close(roomd.CloseNormal, "")
			assert.Equal(t, test.expectedClock, syncProvider(t, room.Connect(), yWebsocket).getClock(1))
		})
	}
}

// A provider sends a token that it queued on an earlier socket after that of its handshake.
func TestRefusedSecondTokenIsPermanentOnlyAfterTheHandshake(t *testing.T) {
	room := roomtest.New(t, documentType)
	joining, synced := connectProvider(t, room.Connect(), hocuspocus), syncProvider(t, room.Connect(), hocuspocus)
	for p, expectedCode := range map[*provider]int{joining: roomd.CloseTryAgainLater, synced: yjs.CloseForbidden} {
		p.RefreshToken(newRoleRequest("suspended"))
		assert.Equal(t, expectedCode, p.CloseStatus().Code)
	}
}
