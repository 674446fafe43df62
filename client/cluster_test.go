package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/client"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// verifyUnderLoad keeps 50 messages in flight while it calls injectFault three times,
// and then checks that each applied once, in order.
func verifyUnderLoad(t *testing.T, c *testClient, injectFault func()) {
	var expectedRecords []string
	var committedCount atomic.Int64
	var isStopped atomic.Bool
	var goroutines sync.WaitGroup
	stopLoad := func() {
		isStopped.Store(true)
		goroutines.Wait()
	}
	defer stopLoad()
	ctx, receipts := newContext(t), make(chan *client.Receipt, 50)
	goroutines.Go(func() {
		defer close(receipts)
		for index := 0; !isStopped.Load(); index++ {
			expectedRecords = append(expectedRecords, fmt.Sprint("record ", index))
			receipts <- c.enqueueText(expectedRecords[index])
		}
	})
	goroutines.Go(func() {
		for receipt := range receipts {
			if !assert.NoError(t, receipt.Wait(ctx)) {
				isStopped.Store(true)
			}
			committedCount.Add(1)
		}
	})
	for _, step := range []func(){injectFault, injectFault, injectFault, stopLoad} {
		targetCount := committedCount.Load() + 200
		waitUntil(t, func() bool { return committedCount.Load() >= targetCount })
		step()
	}
	require.Equal(t, expectedRecords, c.listRecords())
}

func TestDialStopsAtAnInvalidRoomID(t *testing.T) {
	_, err := client.Dial(newContext(t), client.Options{URLs: listRoomURLs("recorder/Q1%2FQ2")})
	require.ErrorIs(t, err, client.ErrClosed)
	require.ErrorContains(t, err, "slash")
}

func TestRepliesArriveBeforeTheAcknowledgment(t *testing.T) {
	c := joinRoom(t, client.Options{})
	for _, message := range []client.Message{
		client.Text("echo é"), {Data: []byte("echo\xff"), Binary: true}, client.Text(strings.Repeat("echo", 250_000)),
	} {
		require.NoError(t, c.Send(newContext(t), message))
		require.Equal(t, message, c.lastReply.Load())
	}
}

func TestMoveRaisesTheEpochAndKeepsTheConnection(t *testing.T) {
	c := joinRoom(t, client.Options{})
	verifyUnderLoad(t, c, func() {
		epoch := c.Epoch()
		runRoomd(t, "move", c.room, "--data-dir", clusterConfig.DataDirectory)
		waitUntil(t, func() bool { return c.announcedEpoch.Load() > epoch })
	})
	require.EqualValues(t, 1, c.openCount.Load(), c.lastFailure.Load())
}

func TestHandlerFailureFailsOnlyItsMessage(t *testing.T) {
	c := joinRoom(t, client.Options{})
	receipts := map[*client.Receipt]string{}
	for _, text := range []string{"record 1", "fail", "record 2", "fail", "fail", "record 3"} {
		receipts[c.enqueueText(text)] = text
	}
	for receipt, text := range receipts {
		require.Equal(t, map[string]error{"fail": client.ErrHandlerFailed}[text], receipt.Wait(newContext(t)))
	}
	require.Equal(t, []string{"record 1", "record 2", "record 3"}, c.listRecords())
}

func TestVolatileMessagesKeepTheirOrderAndHaveNoNumber(t *testing.T) {
	c := joinRoom(t, client.Options{})
	c.enqueueText("record 1")
	require.NoError(t, c.SendVolatile(client.Text("record 2")))
	c.enqueueText("record 3")
	require.NoError(t, c.SendVolatile(client.Text("fail")))
	require.NoError(t, c.sendText("record 4"))
	require.Equal(t, []string{"record 1", "record 2", "record 3", "record 4"}, c.listRecords())
}

func TestInvalidMessagesFailWithoutAReconnect(t *testing.T) {
	c := joinRoom(t, client.Options{})
	largestMessage := strings.Repeat("x", 1<<20+4096-1)
	require.ErrorIs(t, c.sendText(largestMessage+"x"), client.ErrTooLarge)
	require.ErrorContains(t, c.sendText("\xff"), "not UTF-8")
	require.NoError(t, c.sendText(largestMessage))
	require.EqualValues(t, 1, c.openCount.Load())
}

func TestUnknownRoomTypeIsTerminal(t *testing.T) {
	_, err := client.Dial(newContext(t), client.Options{URLs: listRoomURLs("unknown/room")})
	require.Equal(t, websocket.StatusPolicyViolation, websocket.CloseStatus(err), err)
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestApplicationCodeIsTerminalUnlessShouldReconnectAcceptsIt(t *testing.T) {
	stopping := joinRoom(t, client.Options{})
	require.NoError(t, stopping.sendText("close"))
	require.ErrorIs(t, stopping.sendText("record 1"), client.ErrClosed)
	require.EqualValues(t, 4001, websocket.CloseStatus(stopping.Err()))

	retrying := joinRoom(t, client.Options{ShouldReconnect: func(status websocket.CloseError) bool { return status.Code == 4001 }})
	require.NoError(t, errors.Join(retrying.sendText("close"), retrying.sendText("record 1")))
	require.Equal(t, []string{"record 1"}, retrying.listRecords())
}

// verifyExpiry queues a message while disconnected, and expects the resume to fail after editQuery.
func verifyExpiry(t *testing.T, c *testClient, editQuery func(url.Values)) {
	require.NoError(t, c.sendText("record 1"))
	receipts := make(chan *client.Receipt, 1)
	enqueueOnce := sync.OnceFunc(func() { receipts <- c.enqueueText("record 2") })
	c.editQuery.Store(new(func(query url.Values) {
		enqueueOnce()
		editQuery(query)
	}))
	c.getConn().Close()
	err := (<-receipts).Wait(newContext(t))
	require.ErrorIs(t, err, client.ErrSessionExpired)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NoError(t, c.sendText("record 3"))
	require.EqualValues(t, 1, c.expiryCount.Load())
	require.Equal(t, []string{"record 1", "record 3"}, c.listRecords())
}

func TestExpiryFailsPendingMessagesAndStartsANewSession(t *testing.T) {
	// A room deletes an expired session, so an unknown ID is equivalent.
	verifyExpiry(t, joinRoom(t, client.Options{}), func(query url.Values) {
		query.Set(subprotocol.SessionParameter, strings.Repeat("0", 32))
	})
}

func TestOnlyTheSameSubjectResumesASession(t *testing.T) {
	room := "recorder/" + rand.Text()
	issueToken := func(subject string) string {
		return runRoomd(t, "token", "--jwt-secret-file", getSecretPath(), "--subject", subject, "--room", room)
	}
	ownToken, otherToken := issueToken("owner"), issueToken("other")
	c := joinRoom(t, client.Options{URLs: listRoomURLs(room), GetToken: func(context.Context) (string, error) { return ownToken, nil }})
	c.getConn().Close()
	require.NoError(t, c.sendText("resumed"))

	verifyExpiry(t, c, func(query url.Values) { query.Set("token", otherToken) })

	c.editQuery.Store(new(func(query url.Values) { query.Set("token", "invalid") }))
	c.getConn().Close()
	require.Equal(t, websocket.StatusPolicyViolation, websocket.CloseStatus(c.sendText("refused")))
}

func TestMessagesApplyExactlyOnceAcrossGatewayCrashes(t *testing.T) {
	c := joinRoom(t, client.Options{})
	verifyUnderLoad(t, c, func() {
		gatewayID, openCount := c.findGatewayID(), c.openCount.Load()
		require.NoError(t, cluster.KillNode(gatewayID))
		waitUntil(t, func() bool { return c.openCount.Load() > openCount })
		require.NoError(t, cluster.StartNode(newContext(t), gatewayID, ""))
	})
}

func TestGatewayRestartsMoveTheSocketWithoutAReconnect(t *testing.T) {
	c := joinRoom(t, client.Options{})
	verifyUnderLoad(t, c, func() { require.NoError(t, cluster.RestartNode(newContext(t), c.findGatewayID(), "")) })
	require.EqualValues(t, 1, c.openCount.Load(), c.lastFailure.Load())
}

func TestTransferNeedsAValidTokenOfTheSameSubject(t *testing.T) {
	room := "recorder/" + rand.Text()
	issueToken := func(subject string) string {
		return runRoomd(t, "token", "--jwt-secret-file", getSecretPath(), "--subject", subject, "--room", room)
	}
	tokens := []string{issueToken("owner"), "expired or invalid", issueToken("other"), issueToken("owner")}
	var attemptCount atomic.Int64
	urls := listRoomURLs(room)
	c := joinRoom(t, client.Options{
		URLs:     []string{}, // GetURL replaces the default.
		GetURL:   func(_ context.Context, attemptIndex int) (string, error) { return urls[min(attemptIndex, 1)], nil },
		GetToken: func(context.Context) (string, error) { return tokens[min(attemptCount.Add(1)-1, 3)], nil },
	})
	require.NoError(t, cluster.RestartNode(newContext(t), c.findGatewayID(), ""))
	require.NoError(t, c.sendText("record 1"))
	require.EqualValues(t, 4, attemptCount.Load())
	require.EqualValues(t, 1, c.openCount.Load(), c.lastFailure.Load())
}

func TestPausedGatewayIsAbandoned(t *testing.T) {
	c := joinRoom(t, client.Options{LivenessTimeout: time.Second, ConnectTimeout: 3 * time.Second})
	gatewayID := c.findGatewayID()
	require.NoError(t, cluster.PauseNode(gatewayID))
	receipt := c.enqueueText("record 1")
	waitUntil(t, func() bool { return c.findGatewayID() != gatewayID })
	require.NoError(t, errors.Join(receipt.Wait(newContext(t)), cluster.ResumeNode(gatewayID), c.sendText("record 2")))
	require.Equal(t, []string{"record 1", "record 2"}, c.listRecords())
}

// BenchmarkQueue times queues of messages from the first Enqueue to the last acknowledgment.
func BenchmarkQueue(b *testing.B) {
	for _, shape := range []struct{ size, depth int }{{64, 1}, {64, 1000}, {64, 100_000}, {1 << 20, 15}} {
		b.Run(fmt.Sprintf("size=%d/depth=%d", shape.size, shape.depth), func(b *testing.B) {
			c, text := joinRoom(b, client.Options{MaxBufferedBytes: 1 << 30}), strings.Repeat("x", shape.size)
			b.ReportAllocs()
			for b.Loop() {
				for range shape.depth - 1 {
					c.enqueueText(text)
				}
				require.NoError(b, c.sendText(text))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*shape.depth), "us/message")
		})
	}
}
