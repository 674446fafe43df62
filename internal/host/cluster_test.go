package host

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/membershiptest"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

const (
	testRoom    protocol.RoomID = "counter/test"
	testTimeout                 = 30 * time.Second
)

var discardLogger = slog.New(slog.DiscardHandler)

// testCluster runs real hosts among a test store, a test controller and test gateways.
type testCluster struct {
	*simenv.World
	t            testing.TB
	store        *storetest.Store
	controller   *membershiptest.Controller
	hosts        []*testHost
	gatewayCount int
}

type testHost struct {
	*Host
	process     *testProcess
	application *testApplication
}

func newCluster(t testing.TB) *testCluster { return newSeededCluster(t, 1) }

func newSeededCluster(t testing.TB, seed uint64) *testCluster {
	c := &testCluster{World: simenv.NewWorld(seed), t: t}
	var err error
	c.store, err = storetest.Start(c.NewProcess("store"), "store", "store:1")
	require.NoError(t, err)
	c.store.Latency = time.Millisecond
	view := &protocol.View{Cluster: 1, Version: 1, Format: protocol.LatestFormat}
	c.store.AddToView(view)
	c.controller = membershiptest.Start(c.NewProcess("controller"), "controller:1", view)
	return c
}

// addHost starts a host and waits until every node has a view that lists it.
func (c *testCluster) addHost(config Config) *testHost {
	name := fmt.Sprint("host-", len(c.hosts))
	h := &testHost{process: &testProcess{Process: c.NewProcess(name), testContext: c.t.Context(), hasFinished: make(chan bool)}}
	h.application = &testApplication{process: h.process, schema: 1, onConstruction: func() {}}
	if application, ok := config.Application.(*testApplication); ok {
		h.application.schema = application.schema
	}
	config.Application = h.application
	config.Config = node.Config{ID: protocol.NodeID(name), ListenAddress: name + ":1", Controllers: []string{"controller:1"}, Logger: discardLogger}
	config.DisablesRelaying = true
	var err error
	h.Host, err = Start(h.process, config)
	require.NoError(c.t, err)
	c.t.Cleanup(h.Close)
	c.hosts = append(c.hosts, h)
	c.waitUntil("the host is ready", func() bool { return h.CheckReady() == nil })
	c.RunFor(5 * time.Millisecond)
	return h
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(testTimeout, condition), "timed out waiting until %s", description)
}

func (c *testCluster) measureDuration(run func()) time.Duration {
	start := c.Now()
	run()
	return c.Now().Sub(start)
}

func (c *testCluster) killHost(h *testHost) {
	h.process.Kill()
	c.controller.RemoveMember(h.config.ID)
}

func (c *testCluster) partition(first, second string) {
	c.Network.SetBlocked(first, second, true)
	c.Network.SetBlocked(second, first, true)
}

// interceptOperation makes the store treat every request for operation with action.
func (c *testCluster) interceptOperation(operation protocol.Operation, action storetest.Action) (requestCount *int) {
	requestCount = new(int)
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if request.Command.Operation != operation {
			return storetest.Execute
		}
		*requestCount++
		return action
	}
	return requestCount
}

func (c *testCluster) getStoredValue(room protocol.RoomID, key string) string {
	return string(c.store.GetRoom(room).Values[key])
}

func (c *testCluster) getHeader() *protocol.RoomHeader { return &c.store.GetRoom(testRoom).Header }

// joinRooms opens one socket in each of roomCount rooms on host.
func (g *testGateway) joinRooms(roomCount int, host *testHost) (streams []*testStream) {
	for index := range roomCount {
		streams = append(streams, g.newStream(protocol.RoomID(fmt.Sprint("counter/", index))))
		streams[index].attachTo(host)
	}
	for _, s := range streams {
		s.waitForCommit()
	}
	return streams
}

// outcome is the result of an asynchronous call.
type outcome struct {
	cluster *testCluster
	isDone  bool
	err     error
}

func (o *outcome) set(err error) { o.isDone, o.err = true, err }

func (o *outcome) wait() error {
	o.cluster.t.Helper()
	o.cluster.waitUntil("the call completes", func() bool { return o.isDone })
	return o.err
}

// startMove orders a move of testRoom, as the controller does.
func (c *testCluster) startMove(source, target *testHost) *outcome {
	result := &outcome{cluster: c}
	order := protocol.Order{Kind: protocol.OrderMove, Room: testRoom, Target: target.agent.Incarnation()}
	c.controller.SendOrder(source.config.ID, order, func(reply *protocol.OrderReply) {
		if result.set(nil); reply.Error != "" {
			result.err = errors.New(reply.Error)
		}
	})
	return result
}

func (c *testCluster) startShutdown(h *testHost) *outcome {
	result := &outcome{cluster: c}
	h.Shutdown(result.set)
	return result
}

func (h *testHost) isInMoveStep(step moveStep) bool {
	r := h.roomsByID[testRoom]
	return r != nil && r.outgoing != nil && r.outgoing.step == step
}
