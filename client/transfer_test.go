package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

const (
	transferMessage = `t{"ticket":"a-1","timeout_ms":60000}`
	transferWelcome = `w{"session":"id","resumed":true,"committed":1,"epoch":2,"max_frame_size":100,"transferred":true}`
)

// scriptedConn is the server's end of a connection.
type scriptedConn struct {
	*websocket.Conn
	t     *testing.T
	query url.Values
}

func (c *scriptedConn) sendTexts(messages ...string) {
	for _, message := range messages {
		require.NoError(c.t, c.Write(c.t.Context(), websocket.MessageText, []byte(message)))
	}
}

// keepAlive sends pongs until the connection ends.
func (c *scriptedConn) keepAlive() {
	for c.Write(c.t.Context(), websocket.MessageText, []byte("q")) == nil {
		time.Sleep(time.Second)
	}
}

func (c *scriptedConn) expectTexts(messages ...string) {
	for _, expected := range messages {
		_, data, err := c.Read(c.t.Context())
		require.NoError(c.t, err)
		require.Equal(c.t, expected, string(data))
	}
}

// transferTest has a socket that has sent three messages on old, and was then asked to transfer.
type transferTest struct {
	*Socket
	t      *testing.T
	old    *scriptedConn
	conns  chan *scriptedConn
	events chan string
}

func startTransferTest(t *testing.T) *transferTest { return startTransferTestWith(t, func() {}) }

// startTransferTestWith calls beforeUpgrade for each attempt of a transfer.
func startTransferTestWith(t *testing.T, beforeUpgrade func()) *transferTest {
	return startTransferTestWithTokens(t, beforeUpgrade, nil)
}

func startTransferTestWithTokens(t *testing.T, beforeUpgrade func(), getToken func(context.Context) (string, error)) *transferTest {
	t.Parallel()
	test := &transferTest{t: t, conns: make(chan *scriptedConn, 16), events: make(chan string, 16)}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has(subprotocol.TransferParameter) {
			beforeUpgrade()
		}
		conn, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{subprotocol.Name}})
		if !assert.NoError(t, err) {
			return
		}
		if request.URL.Query().Get(subprotocol.AttemptParameter) == "1" {
			welcome := fmt.Appendf(nil, `w{"session":"id","epoch":1,"max_frame_size":100,"refreshes_token":%t}`, getToken != nil)
			assert.NoError(t, conn.Write(t.Context(), websocket.MessageText, welcome))
		}
		test.conns <- &scriptedConn{conn, t, request.URL.Query()}
		<-t.Context().Done()
		_ = conn.CloseNow()
	}))
	t.Cleanup(server.Close)
	var err error
	test.Socket, err = Dial(t.Context(), Options{
		URLs: []string{server.URL + "/rooms/recorder/room"}, InitialBackoff: time.Millisecond, LivenessTimeout: 10 * time.Second,
		GetToken:       getToken,
		OnMessage:      func(_ *Socket, message Message) { test.events <- string(message.Data) },
		OnOpen:         func(*Socket, bool) { test.events <- "open" },
		OnEpoch:        func(uint64) { test.events <- "epoch" },
		OnReplay:       func(*Socket) { test.events <- "replay" },
		OnReconnecting: func(error, time.Duration) { test.events <- "reconnecting" },
	})
	require.NoError(t, err)
	t.Cleanup(test.cancel)
	test.old = <-test.conns
	for _, text := range []string{"1", "2", "cursor", "3"} {
		if text == "cursor" {
			require.NoError(t, test.SendVolatile(Text(text)))
		} else {
			_, err := test.Enqueue(Text(text))
			require.NoError(t, err)
		}
	}
	test.old.expectTexts("m1", "m2", "vcursor", "m3")
	test.expectEvents("open")
	test.old.sendTexts(transferMessage)
	return test
}

func (r *transferTest) expectEvents(events ...string) {
	for _, expected := range events {
		require.Equal(r.t, expected, <-r.events)
	}
}

// acceptConn checks the ticket of the next attempt.
func (r *transferTest) acceptConn(ticket string) *scriptedConn {
	conn := <-r.conns
	require.Equal(r.t, []string{"id", ticket}, []string{conn.query.Get(subprotocol.SessionParameter), conn.query.Get(subprotocol.TransferParameter)})
	return conn
}

func TestSwitchFollowsTheLastMessageAndTheWelcomeInEitherOrder(t *testing.T) {
	for name, isWelcomeFirst := range map[string]bool{"welcome first": true, "last message first": false} {
		t.Run(name, func(t *testing.T) {
			test := startTransferTest(t)
			next := test.acceptConn("a-1")
			if isWelcomeFirst {
				next.sendTexts(transferWelcome, "mafter")
			}
			test.old.sendTexts("mbefore", "xstate")
			test.expectEvents("before")
			if !isWelcomeFirst {
				next.sendTexts(transferWelcome, "mafter")
			}
			next.expectTexts("sstate", "m2", "vcursor", "m3")
			test.expectEvents("epoch", "after")
		})
	}
}

const refreshingTransferWelcome = `w{"session":"id","committed":2,"max_frame_size":100,"transferred":true,"refreshes_token":true}`

// The room ignores the old connection from the rebind on, so it may have missed the token.
func TestTokenThatIsRefreshedDuringATransferIsRepeatedAfterTheSwitch(t *testing.T) {
	var callCount atomic.Int32
	test := startTransferTestWithTokens(t, func() {}, func(context.Context) (string, error) { return fmt.Sprint(callCount.Add(1)), nil })
	next := test.acceptConn("a-1")
	test.RefreshToken()
	test.old.expectTexts("r3")
	next.sendTexts(refreshingTransferWelcome)
	test.old.sendTexts("x")
	next.expectTexts("s", "r3", "vcursor", "m3")

	next.sendTexts(transferMessage)
	last := test.acceptConn("a-1")
	last.sendTexts(refreshingTransferWelcome)
	next.sendTexts("x")
	last.expectTexts("s", "vcursor", "m3") // Its upgrade had a later token.
}

func TestRefreshThatASwitchCancelsIsRepeated(t *testing.T) {
	var callCount atomic.Int32
	isBlocked := make(chan struct{})
	test := startTransferTestWithTokens(t, func() {}, func(ctx context.Context) (string, error) {
		if callCount.Add(1) == 3 {
			close(isBlocked)
			<-ctx.Done()
		}
		return fmt.Sprint(callCount.Load()), ctx.Err()
	})
	next := test.acceptConn("a-1")
	test.RefreshToken()
	<-isBlocked
	next.sendTexts(`w{"session":"id","committed":3,"max_frame_size":100,"transferred":true,"refreshes_token":true}`)
	test.old.sendTexts("x")
	next.expectTexts("s", "r4")
}

func TestVolatileMessageIsNotResentAfterALaterMessageHasCommitted(t *testing.T) {
	test := startTransferTest(t)
	next := test.acceptConn("a-1")
	next.sendTexts(`w{"session":"id","resumed":true,"committed":3,"max_frame_size":100,"transferred":true}`)
	test.old.sendTexts("x")
	next.expectTexts("s")
	require.NoError(t, test.SendVolatile(Text("later")))
	next.expectTexts("vlater")
}

func TestFailedAttemptIsRepeatedWithAHigherNumberWhileTheOldConnectionServes(t *testing.T) {
	test := startTransferTest(t)
	_ = test.acceptConn("a-1").Close(websocket.StatusPolicyViolation, "not authorized")
	test.acceptConn("a-1").sendTexts(`w{"session":"id","resumed":true}`)
	require.Equal(t, "4", test.acceptConn("a-1").query.Get(subprotocol.AttemptParameter))
	test.old.sendTexts("mstill open")
	test.expectEvents("still open")
}

func TestBacklogOnTheOldConnectionDelaysTheSwitchAndLosesNothing(t *testing.T) {
	test := startTransferTest(t)
	test.acceptConn("a-1").sendTexts(transferWelcome, "mlater")
	time.Sleep(subprotocol.SwitchTimeout + 500*time.Millisecond)
	test.old.sendTexts("mlarge", "x")
	test.expectEvents("large", "epoch", "later")
}

func TestCloseDuringAnUpgradeReachesTheNewConnection(t *testing.T) {
	upgrades, closeErrors := make(chan struct{}), make(chan error)
	test := startTransferTestWith(t, func() {
		upgrades <- struct{}{}
		time.Sleep(100 * time.Millisecond)
	})
	<-upgrades
	go func() { closeErrors <- test.Close() }()
	test.old.CloseRead(t.Context())
	_, _, err := test.acceptConn("a-1").Read(t.Context())
	require.Equal(t, websocket.StatusNormalClosure, websocket.CloseStatus(err))
	require.NoError(t, <-closeErrors)
}

func TestIncompleteTransferBecomesAResume(t *testing.T) {
	for name, fail := range map[string]func(old, next *scriptedConn){
		"no last message": func(_, next *scriptedConn) { next.sendTexts(transferWelcome, "mafter a gap") },
		"no welcome":      func(old, _ *scriptedConn) { old.sendTexts("x") },
		"the old connection ends": func(old, next *scriptedConn) {
			next.sendTexts(transferWelcome, "mafter a gap")
			_ = old.CloseNow()
		},
	} {
		t.Run(name, func(t *testing.T) {
			test := startTransferTest(t)
			if name != "no last message" {
				go test.old.keepAlive() // The liveness timeout must not be what ends these transfers.
			}
			fail(test.old, test.acceptConn("a-1"))
			resumed := test.acceptConn("")
			resumed.sendTexts(`w{"session":"id","resumed":true,"committed":1,"max_frame_size":100}`)
			resumed.expectTexts("m2", "m3")
			test.expectEvents("reconnecting", "open")
		})
	}
}
