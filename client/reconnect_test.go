package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startFakeGateway welcomes each connection, and calls respond after its first message.
func startFakeGateway(t *testing.T, respond func(*websocket.Conn, *http.Request) error) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		conn, err := websocket.Accept(w, request, nil)
		if !assert.NoError(t, err) {
			return
		}
		ctx := request.Context()
		_ = conn.Write(ctx, websocket.MessageText, []byte(`w{"session":"id","max_frame_size":1000}`))
		if _, _, err = conn.Read(ctx); err == nil {
			err = respond(conn, request)
		}
		for err == nil {
			_, _, err = conn.Read(ctx)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func dialSocket(t *testing.T, options Options) *Socket {
	socket, err := Dial(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestBackoffHasJitterAndResetsOnlyAfterAStableConnection(t *testing.T) {
	backoff := backoff{options: &Options{InitialBackoff: time.Second, MaxBackoff: 5 * time.Second, StableDuration: 10 * time.Second}}
	var delays []time.Duration
	for _, step := range []struct{ openSeconds, boundSeconds float64 }{{0, 1}, {0, 2}, {9, 4}, {0, 5}, {0, 5}, {10, 1}} {
		delay := backoff.drawDelay(time.Duration(step.openSeconds) * time.Second)
		require.InDelta(t, 0.75*step.boundSeconds, delay.Seconds(), 0.25*step.boundSeconds)
		require.NotContains(t, delays, delay)
		delays = append(delays, delay)
	}
}

func TestTerminalCodesEndTheSocket(t *testing.T) {
	for _, code := range []websocket.StatusCode{1000, 1002, 1003, 1007, 1008, 1009} {
		url := startFakeGateway(t, func(conn *websocket.Conn, _ *http.Request) error { return conn.Close(code, "") })
		socket := dialSocket(t, Options{URLs: []string{url}, ShouldReconnect: func(websocket.CloseError) bool { return true }})
		err := socket.Send(t.Context(), Text("hello"))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.Equal(t, code, websocket.CloseStatus(err))
		<-socket.Done()
	}
}

func TestDialRetriesUntilAPermanentStatus(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		status, _ := strconv.Atoi(request.URL.Path[1:])
		http.Error(w, "the cause", status)
	}))
	t.Cleanup(server.Close)
	statuses := []int{503, 429, 408, 404, 400}
	_, err := Dial(t.Context(), Options{MaxBackoff: time.Millisecond, GetURL: func(_ context.Context, attemptIndex int) (string, error) {
		return fmt.Sprint(server.URL, "/", statuses[attemptIndex]), nil
	}})
	require.ErrorIs(t, err, ErrClosed)
	require.ErrorContains(t, err, `status 404: "the cause"`)
}

func TestNoQueryParameterIsDropped(t *testing.T) {
	url := startFakeGateway(t, func(conn *websocket.Conn, request *http.Request) error {
		return conn.Close(websocket.StatusNormalClosure, request.URL.RawQuery)
	})
	socket := dialSocket(t, Options{URLs: []string{url + "?a=1;2&b=3"}})
	require.ErrorContains(t, socket.Send(t.Context(), Text("hello")), "a=1%3B2&b=3")
	_, err := Dial(t.Context(), Options{URLs: []string{url + "?a=%zz"}})
	require.ErrorContains(t, err, "invalid query")
}

func TestImpossibleAcknowledgmentEndsTheSocket(t *testing.T) {
	url := startFakeGateway(t, func(conn *websocket.Conn, request *http.Request) error {
		return conn.Write(request.Context(), websocket.MessageText, []byte("a2"))
	})
	require.ErrorIs(t, dialSocket(t, Options{URLs: []string{url}}).Send(t.Context(), Text("hello")), errProtocol)
}

func TestProvidersRunForEachAttemptAndCallbacksCanUseTheSocket(t *testing.T) {
	url := startFakeGateway(t, func(conn *websocket.Conn, request *http.Request) error {
		return conn.Write(request.Context(), websocket.MessageText, []byte("m"+request.URL.RawQuery))
	})
	var query string
	tokenError := errors.New("offline")
	socket := dialSocket(t, Options{
		GetURL:         func(_ context.Context, index int) (string, error) { return fmt.Sprint(url, "?attempt=", index), nil },
		GetToken:       func(context.Context) (string, error) { return "a&b", tokenError },
		OnReconnecting: func(error, time.Duration) { tokenError = nil },
		OnMessage: func(socket *Socket, message Message) {
			query = string(message.Data)
			assert.NoError(t, socket.Close())
		},
	})
	require.ErrorIs(t, socket.Send(t.Context(), Text("hello")), ErrClosed)
	<-socket.Done()
	require.Equal(t, "attempt=1&roomd_attempt=2&roomd_features=transfer%2Creplay%2Crefresh&token=a%26b", query)
}

func TestSendBufferIsBounded(t *testing.T) {
	url := startFakeGateway(t, func(*websocket.Conn, *http.Request) error { return nil })
	socket := dialSocket(t, Options{URLs: []string{url}, MaxBufferedBytes: 2 * messageOverhead})
	for _, expectedError := range []error{nil, nil, ErrBufferFull} {
		_, err := socket.Enqueue(Message{})
		require.ErrorIs(t, err, expectedError)
	}
	require.ErrorIs(t, socket.Send(t.Context(), Message{Data: make([]byte, messageOverhead+1)}), ErrTooLarge)
	require.NoError(t, socket.Close())
}

func TestOnlySilenceDuringAReadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor livenessMonitor
		go func() {
			time.Sleep(101 * time.Second) // a slow callback
			monitor.isReading.Store(true)
			for range 10 { // a slow download
				time.Sleep(10 * time.Second)
				_, _ = monitor.Write([]byte("part"))
			}
		}()
		startTime, pings := time.Now(), make(chan struct{}, 2)
		require.Equal(t, errLivenessTimeout, monitor.waitForTimeout(t.Context(), 30*time.Second, pings))
		require.Equal(t, 230*time.Second, time.Since(startTime))
		require.Len(t, pings, 1)
	})
}

func TestDialErrorNamesTheLastFailureWithoutTheToken(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	_, err := Dial(ctx, Options{URLs: []string{server.URL + "?token=secret"}, OnReconnecting: func(error, time.Duration) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "connect to "+server.Listener.Addr().String())
	require.NotContains(t, err.Error(), "secret")
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expectedMessage, options := range map[string]Options{
		"exactly one of":                {},
		`URLs[0]: URL has scheme "ftp"`: {URLs: []string{"ftp://gateway.invalid"}},
		"MaxBackoff: -1s is negative":   {URLs: []string{"ws://gateway.invalid"}, MaxBackoff: -time.Second},
	} {
		_, err := Dial(t.Context(), options)
		require.ErrorContains(t, err, expectedMessage)
	}
}
