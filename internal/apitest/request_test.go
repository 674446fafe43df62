package apitest_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/mabrook-studio/roomd"
)

func TestHTTPRequestIsATurn(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		client := f.Connect()
		response := roomd.Response{Status: http.StatusCreated, Header: http.Header{"Link": {"a", "b"}}, Body: []byte("created")}
		f.onRequest = func(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
			return response, root.Broadcast(roomd.Text(fmt.Sprintf("%s %s %s", request.Method, request.Path, request.Body)))
		}
		f.Equal(response, f.SendRequest(roomd.Request{Method: http.MethodPost, Path: "a/b", Body: []byte("body")}))
		f.Equal([]string{"POST a/b body"}, client.ReceiveText())

		for _, response = range []roomd.Response{
			{Status: http.StatusSwitchingProtocols},
			{Header: http.Header{"Link": {"a\r\nSet-Cookie: b"}}},
			{Body: make([]byte, roomd.MaxResponseSize+1)},
		} {
			failed := f.SendRequest(roomd.Request{})
			f.Equal("500 Internal Server Error\n", fmt.Sprintf("%d %s", failed.Status, failed.Body))
			f.Len(f.TakeFailures(), 1)
			f.Empty(client.Receive())
		}
		response = roomd.Response{Body: make([]byte, roomd.MaxTurnSize+1)}
		f.Len(f.SendRequest(roomd.Request{}).Body, len(response.Body))
	})
}
