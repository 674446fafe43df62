package roomtest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

type memberGate struct{ roomd.BaseHandler }

func (memberGate) OnChildOpen(room roomd.Object, name string, request *roomd.Request) error {
	if string(request.Claims) == `{"member":false}` {
		return roomd.Refuse(4003, "not a member")
	}
	_, err := room.EnsureChild("page", name)
	return err
}

func TestAncestorsAuthorizeANewTokenBeforeOnToken(t *testing.T) {
	newHandler := func(roomd.Object) (roomd.Handler, error) { return memberGate{}, nil }
	page := &roomd.Type{Name: "page", New: newHandler, OnToken: func(_ roomd.Object, socket roomd.Socket, request *roomd.Request) error {
		return socket.Send(roomd.Text(string(request.Claims)))
	}}
	roomtest.Run(t, &roomd.Type{Name: "book", New: newHandler, ChildTypes: []*roomd.Type{page}}, func(t *testing.T, room *roomtest.Room) {
		client := room.ConnectWith(roomd.Request{Path: "a"})
		client.RefreshToken(roomd.Request{Path: "a", Claims: []byte(`{"member":true}`)})
		require.Equal(t, []string{`{"member":true}`}, client.ReceiveText())
		client.RefreshToken(roomd.Request{Path: "a", Claims: []byte(`{"member":false}`)})
		require.Empty(t, client.ReceiveText())
		require.Equal(t, 4003, client.CloseStatus().Code)
	})
}
