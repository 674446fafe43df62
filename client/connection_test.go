package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

func TestLatestEpochMessageIsEchoedOnceBeforeTheNextMessage(t *testing.T) {
	received := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{subprotocol.Name}})
		if !assert.NoError(t, err) {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		for _, message := range []string{`w{"session":"id","epoch":1,"max_frame_size":100}`, "e2", "e3"} {
			assert.NoError(t, conn.Write(t.Context(), websocket.MessageText, []byte(message)))
		}
		for {
			_, data, err := conn.Read(t.Context())
			if err != nil {
				return
			}
			received <- string(data)
		}
	}))
	defer server.Close()
	epochs := make(chan uint64, 2)
	socket, err := Dial(t.Context(), Options{
		URLs:    []string{"ws" + strings.TrimPrefix(server.URL, "http") + "/rooms/recorder/room"},
		OnEpoch: func(epoch uint64) { epochs <- epoch },
	})
	require.NoError(t, err)
	defer socket.Close()
	require.Equal(t, []uint64{2, 3}, []uint64{<-epochs, <-epochs})

	require.NoError(t, socket.SendVolatile(Text("first")))
	require.NoError(t, socket.SendVolatile(Text("second")))
	for _, expected := range []string{"pe3", "vfirst", "vsecond"} {
		require.Equal(t, expected, <-received)
	}
}
