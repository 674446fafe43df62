package reactor

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// testReadPeriod is long enough that a test ends before the next instant, so a delayed read does not happen.
const testReadPeriod = 1000 * time.Hour

// batchedClient is a connection that allows read batching, with the descriptor of its peer.
type batchedClient struct {
	*testing.T
	conn   *conn
	peerFD int
	// events has nil for each OnData, and the error of OnClose.
	events chan error
}

func (c *batchedClient) OnData([]byte)     { c.events <- nil }
func (c *batchedClient) OnDrained()        {}
func (c *batchedClient) OnClose(err error) { c.events <- err }

func startBatchingLoop(t *testing.T, period time.Duration) *Loop {
	loop, err := Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	require.NoError(t, loop.EnableReadBatching(period))
	return loop
}

// newBatchedClient returns a client after its first read, which moves it to the second poller.
func newBatchedClient(t *testing.T, loop *Loop) *batchedClient {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(pair[1]) })
	c := &batchedClient{T: t, peerFD: pair[1], events: make(chan error, 1)}
	c.conn = &conn{loop: loop, handler: c}
	loop.Call(func() {
		c.conn.adoptDescriptor(pair[0])
		env.AllowReadBatching(c.conn)
	})
	c.sendByte()
	require.NoError(t, c.waitForEvent())
	require.True(t, c.isBatched())
	return c
}

func (c *batchedClient) sendByte() {
	_, err := unix.Write(c.peerFD, []byte{0})
	require.NoError(c, err)
}

func (c *batchedClient) waitForEvent() error {
	select {
	case err := <-c.events:
		return err
	case <-time.After(10 * time.Second):
		c.Fatal("the connection had no event within 10 s")
		return nil
	}
}

func (c *batchedClient) isBatched() (isBatched bool) {
	c.conn.loop.Call(func() { isBatched = c.conn.reads.isBatched })
	return isBatched
}

func (c *batchedClient) requireNoEvent() {
	time.Sleep(20 * time.Millisecond)
	require.Empty(c, c.events)
}

// startDelaying gives the loop the read rate of a busy gateway.
func startDelaying(loop *Loop) {
	loop.Call(func() {
		loop.readBatcher.readRate = 1e6
		loop.readBatcher.queueReads()
	})
}

func expireReadPeriod(loop *Loop) {
	loop.Call(func() { loop.readBatcher.nextReadTime = loop.Now() })
}

func isDelaying(loop *Loop) (result bool) {
	loop.Call(func() { result = loop.readBatcher.isDelaying })
	return result
}

func TestLightlyLoadedLoopReadsWithoutDelay(t *testing.T) {
	loop := startBatchingLoop(t, 3*time.Millisecond)
	client := newBatchedClient(t, loop)
	client.sendByte()
	require.NoError(t, client.waitForEvent())
	require.False(t, isDelaying(loop))
}

func TestBusyLoopReadsAllClientsAtTheNextInstant(t *testing.T) {
	loop := startBatchingLoop(t, testReadPeriod)
	clients := make([]*batchedClient, maxEventsPerWait+10)
	for index := range clients {
		clients[index] = newBatchedClient(t, loop)
	}
	startDelaying(loop)
	for _, client := range clients {
		client.sendByte()
	}
	clients[0].requireNoEvent()
	expireReadPeriod(loop)
	for _, client := range clients {
		require.NoError(t, client.waitForEvent())
	}
}

func TestDelaysEndWhenTheReadRateFalls(t *testing.T) {
	loop := startBatchingLoop(t, 3*time.Millisecond)
	client := newBatchedClient(t, loop)
	startDelaying(loop)
	require.Eventually(t, func() bool { return !isDelaying(loop) }, 30*time.Second, 10*time.Millisecond)
	require.NoError(t, unix.Shutdown(client.peerFD, unix.SHUT_WR))
	require.ErrorIs(t, client.waitForEvent(), io.EOF)
}

func TestClientThatSendsInEveryPeriodIsReadWithoutDelay(t *testing.T) {
	loop := startBatchingLoop(t, testReadPeriod)
	client := newBatchedClient(t, loop)
	startDelaying(loop)
	for client.isBatched() {
		client.sendByte()
		expireReadPeriod(loop)
		require.NoError(t, client.waitForEvent())
	}
	client.sendByte()
	require.NoError(t, client.waitForEvent())
}

func TestResumedClientIsReadWithoutDelay(t *testing.T) {
	loop := startBatchingLoop(t, testReadPeriod)
	client := newBatchedClient(t, loop)
	startDelaying(loop)
	loop.Call(func() { client.conn.SetReadPaused(true) })
	client.sendByte()
	expireReadPeriod(loop)
	client.requireNoEvent()
	loop.Call(func() { client.conn.SetReadPaused(false) })
	require.NoError(t, client.waitForEvent())
}

func TestBacklogOfBatchedClientIsSentWithoutDelay(t *testing.T) {
	const outputSize = 4 << 20
	loop := startBatchingLoop(t, testReadPeriod)
	client := newBatchedClient(t, loop)
	startDelaying(loop)
	loop.Call(func() { client.conn.Write(make([]byte, outputSize)) })
	buffer, receivedSize := make([]byte, outputSize), 0
	require.Eventually(t, func() bool {
		size, _ := unix.Read(client.peerFD, buffer)
		receivedSize += max(size, 0)
		return receivedSize == outputSize
	}, 10*time.Second, time.Millisecond)
}
