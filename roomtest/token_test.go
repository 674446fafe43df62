package roomtest_test

import (
	"testing"
	"time"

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

// claimsReporter sends each new socket its claims.
type claimsReporter struct{ roomd.BaseHandler }

func newClaimsReporter(roomd.Object) (roomd.Handler, error) { return claimsReporter{}, nil }

func (claimsReporter) OnOpen(_ roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return socket.Send(roomd.Text(string(request.Claims)))
}

func TestNewTokenClosesASocketAsInACluster(t *testing.T) {
	roomtest.Run(t, &roomd.Type{Name: "board", New: newClaimsReporter}, func(t *testing.T, room *roomtest.Room) {
		for _, connect := range []func(roomd.Request) *roomtest.Client{room.ConnectWith, room.ConnectSession} {
			for expectedCode, request := range map[int]roomd.Request{
				0:                          {Claims: []byte(`{"role":"admin","exp":2}`)},
				roomd.CloseTryAgainLater:   {Subject: "ada", Claims: []byte(`{"role":"viewer","exp":1}`)},
				roomd.ClosePolicyViolation: {Subject: "bob", Claims: []byte(`{"role":"admin","exp":1}`)},
			} {
				client := connect(roomd.Request{Subject: "ada", Claims: []byte(`{"role":"admin","exp":1}`)})
				client.RefreshToken(request)
				require.Equal(t, expectedCode, client.CloseStatus().Code)
			}
		}
	})
}

func TestResumeHasTheClaimsOfTheLastToken(t *testing.T) {
	roomType := &roomd.Type{Name: "board", New: newClaimsReporter, ResumeGracePeriod: 10 * time.Second}
	roomType.OnToken = func(roomd.Object, roomd.Socket, *roomd.Request) error { return nil }
	room := roomtest.New(t, roomType)
	client := room.ConnectSession(roomd.Request{Claims: []byte(`{"role":"admin"}`)})
	client.RefreshToken(roomd.Request{Claims: []byte(`{"role":"editor"}`)})
	client.LoseConnection()
	require.True(t, client.Resume(), "the room has seen these claims")
	client.LoseConnection()
	room.AdvanceClock(time.Minute)
	require.False(t, client.Resume())
	client.LoseConnection()
	client.RefreshToken(roomd.Request{Claims: []byte(`{"role":"viewer"}`)})
	require.False(t, client.Resume(), "other claims need a new socket")
	require.Equal(t, []string{`{"role":"admin"}`, `{"role":"editor"}`, `{"role":"viewer"}`}, client.ReceiveText())
}
