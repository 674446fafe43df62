package gateway

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/membershiptest"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	gatewayAddress = "gateway:80"
	testRoom       = "board/a"
	testShardCount = 4
	// settleTime is many network round trips, and less than any timeout.
	settleTime = 40 * time.Millisecond
)

var discardLogger = slog.New(slog.DiscardHandler)

// cluster is a gateway with two loops, scripted hosts and a scripted controller.
type cluster struct {
	*simenv.World
	t             testing.TB
	gateway       *Gateway
	process       *simenv.Process
	clientProcess *simenv.Process
	controller    *membershiptest.Controller
	host          *scriptedHost // the first
	hosts         []*scriptedHost
	conns         []env.Conn
}

func startCluster(t testing.TB, config Config) *cluster { return startClusterWithLoops(t, config, 2) }

func startClusterWithLoops(t testing.TB, config Config, loopCount int) *cluster {
	c := &cluster{World: simenv.NewWorld(1), t: t}
	c.Network.WindowSize = 64 << 10
	c.process, c.clientProcess = c.NewProcess("gateway"), c.NewProcess("client")
	c.controller = membershiptest.Start(c.NewProcess("controller"), "controller:1", &protocol.View{Cluster: 1, Version: 1, Shards: make([]protocol.ShardPlacement, 1+testShardCount)})
	c.host = c.addHost()
	config.Config = node.Config{ID: "gateway", ListenAddress: gatewayAddress, Controllers: []string{"controller:1"}, Logger: discardLogger}
	var err error
	c.gateway, err = Start(slices.Repeat([]env.Loop{c.process}, loopCount), config)
	require.NoError(t, err)
	c.waitUntil(func() bool { return c.gateway.CheckReady() == nil })
	if _, isTest := t.(*testing.T); isTest {
		t.Cleanup(c.checkNothingLeaks)
	}
	return c
}

// checkNothingLeaks disconnects all clients, and expects every structure and budget to empty.
func (c *cluster) checkNothingLeaks() {
	c.Network.Heal()
	for _, conn := range c.conns {
		conn.Abort()
	}
	for _, h := range c.hosts {
		h.onAttach, h.epoch = h.acceptAttach, 100 // any host can acquire any room
	}
	c.RunFor(2 * time.Minute)
	assert.Zero(c.t, c.gateway.connectionCount.Load(), "connections")
	assert.Zero(c.t, c.gateway.pendingJoinCount.Load(), "pending joins")
	statistics := c.gateway.sumStatistics()
	statistics.linkCount, statistics.permitLimit = 0, 0 // Idle links stay open, and a limit is no usage.
	assert.Zero(c.t, statistics)
	for _, w := range c.gateway.workers {
		assert.Zero(c.t, len(w.socketsByID)+len(w.streamsByRoom)+len(w.tickingStreams)+len(w.busyStreams))
		assert.Zero(c.t, w.parkedStreams, "parked streams")
		assert.Zero(c.t, w.postponedAnnouncements.Len()+w.closeQueue.entries.Len(), "queued streams")
		for _, h := range w.hosts {
			assert.Zero(c.t, h.sentBytes, "link window")
		}
		assert.Zero(c.t, w.permits.queue.GetAdmittedCost()+w.permits.queue.CountWaiting(), "permits")
	}
}

func (c *cluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(2*time.Minute, condition), "timeout")
}

func (c *cluster) getStream(room protocol.RoomID) *stream {
	return c.gateway.selectWorker(room).streamsByRoom[room]
}

// scriptedHost accepts every attach and commits every event, unless a test changes its fields.
type scriptedHost struct {
	protocol.Member
	process               *simenv.Process
	epoch                 protocol.Epoch
	editBlobData          func(*protocol.BlobRead, *protocol.BlobData)
	ignoresBlobReads      bool
	servesOnlyFirstChunks bool
	onAttach              func(*attachment)
	// isHolding leaves events uncommitted.
	isHolding   bool
	attachments []*attachment
	byStream    map[protocol.StreamID]*attachment
	blobs       map[uint64][]byte
	linkCount   int
}

// attachment is the host's end of one attempt.
type attachment struct {
	*protocol.Attach
	host                                   *scriptedHost
	link                                   *link.Link
	messages                               []*protocol.Events
	events                                 []protocol.Event
	partialPayload                         []byte
	firstSeq                               uint64
	committedCount                         int
	eventIntervalMilliseconds, streamCount uint32
	lastOutputSeq                          uint64
}

func (c *cluster) addHost() *scriptedHost {
	h := c.startUnlistedHost()
	c.controller.AddMember(h.Member)
	c.RunFor(settleTime)
	return h
}

func (c *cluster) startUnlistedHost() *scriptedHost {
	number := len(c.hosts) + 1
	name := fmt.Sprint("host-", number)
	h := &scriptedHost{
		Member: protocol.Member{
			ID: protocol.NodeID(name), Role: protocol.RoleHost, Incarnation: protocol.Incarnation(number),
			Address: name + ":1", Weight: 1, RoomTypes: []protocol.RoomType{{Name: "board"}, largeType},
		},
		process: c.NewProcess(name), epoch: protocol.Epoch(number),
		byStream: map[protocol.StreamID]*attachment{}, blobs: map[uint64][]byte{},
	}
	h.onAttach = h.acceptAttach
	identity := protocol.Identity{Cluster: 1, Node: h.ID, Role: h.Role, Incarnation: h.Incarnation}
	_, err := link.NewEndpoint(h.process, identity, nil, discardLogger).Listen(h.Address, func(*link.Link) link.Handler {
		h.linkCount++
		return h
	})
	require.NoError(c.t, err)
	c.hosts = append(c.hosts, h)
	return h
}

func (h *scriptedHost) getLastAttachment() *attachment { return h.attachments[len(h.attachments)-1] }

func (*scriptedHost) OnClose(*link.Link, error) {}

func (h *scriptedHost) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Attach:
		a := &attachment{Attach: message, host: h, link: l, lastOutputSeq: message.OutputAck}
		h.attachments, h.byStream[a.Stream] = append(h.attachments, a), a
		h.onAttach(a)
	case *protocol.Events:
		a := h.byStream[message.Stream]
		if len(a.events) == 0 {
			a.firstSeq = message.FirstSeq
		}
		a.messages, a.events = append(a.messages, message), append(a.events, message.Events...)
		if !h.isHolding {
			a.commitEvents()
		}
	case *protocol.EventPart:
		a := h.byStream[message.Stream]
		a.partialPayload = append(a.partialPayload, message.Event.Payload...)
		if message.Index+1 == message.Count {
			message.Event.Payload, a.partialPayload = a.partialPayload, nil
			h.OnMessage(l, &protocol.Events{Stream: message.Stream, FirstSeq: message.Seq, Events: []protocol.Event{message.Event}})
		}
	case *protocol.BlobRead:
		if h.ignoresBlobReads || h.servesOnlyFirstChunks && message.Offset > 0 {
			return
		}
		reply := &protocol.BlobData{Blob: message.Blob, Offset: message.Offset}
		if data := h.blobs[message.Blob]; data != nil {
			reply.Data = data[message.Offset:][:message.Length]
		}
		if h.editBlobData != nil {
			h.editBlobData(message, reply)
		}
		l.Send(reply)
	case *protocol.BlobRelease:
		delete(h.blobs, message.Blob)
	}
}

func ignoreAttach(*attachment) {}

func (h *scriptedHost) acceptAttach(a *attachment) {
	if a.End {
		a.sendDetach(protocol.DetachEnded)
	} else {
		a.link.Send(&protocol.Attached{StreamHeader: a.getHeader(), AutoResponses: []protocol.AutoResponse{{Request: "ping", Response: "pong"}}})
	}
}

func (a *attachment) getHeader() protocol.StreamHeader {
	return protocol.StreamHeader{Stream: a.Stream, Attempt: a.Attempt, Epoch: a.host.epoch}
}

// getSocket returns the socket of the event at index.
func (a *attachment) getSocket(index int) protocol.SocketKey {
	return protocol.SocketKey{Gateway: a.link.Peer().Incarnation, ID: a.events[index].Socket}
}

// commitEvents accepts the new sockets, echoes requests and advances the watermark.
func (a *attachment) commitEvents(outputs ...protocol.Output) {
	for ; a.committedCount < len(a.events); a.committedCount++ {
		switch event, key := a.events[a.committedCount], a.getSocket(a.committedCount); event.Kind {
		case protocol.EventOpen:
			outputs = append(outputs, protocol.Output{Kind: protocol.OutputAccept, Socket: key})
		case protocol.EventRequest:
			outputs = append(outputs, protocol.Output{Kind: protocol.OutputResponse, Socket: key, Status: 200, Payload: event.Payload})
		}
	}
	a.sendOutputs(outputs...)
}

func (a *attachment) sendOutputs(outputs ...protocol.Output) {
	for index := range outputs {
		a.lastOutputSeq++
		outputs[index].Seq = a.lastOutputSeq
	}
	a.link.Send(&protocol.Outputs{
		StreamHeader: a.getHeader(), Outputs: outputs, Watermark: max(a.firstSeq, 1) + uint64(a.committedCount) - 1,
		EventIntervalMilliseconds: a.eventIntervalMilliseconds, StreamCount: a.streamCount,
	})
}

func (a *attachment) sendDetach(reason protocol.DetachReason) {
	a.link.Send(&protocol.Detach{StreamHeader: a.getHeader(), Reason: reason})
}

func (a *attachment) sendRedirect(target *scriptedHost) {
	header := a.getHeader()
	header.Epoch = target.epoch
	a.link.Send(&protocol.Detach{StreamHeader: header, Reason: protocol.DetachRedirect, Owner: target.Incarnation, Address: target.Address})
}

func (a *attachment) sendPresence(source protocol.SocketKey, version uint64, payload string) {
	values := []protocol.PresenceValue{{Source: source, Version: version, Payload: []byte(payload)}}
	a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: values})
}

// describeEvents returns "open", "close CODE" or the payload of each event.
func (a *attachment) describeEvents() (descriptions []string) {
	for _, event := range a.events {
		switch event.Kind {
		case protocol.EventOpen:
			descriptions = append(descriptions, "open")
		case protocol.EventClose:
			descriptions = append(descriptions, fmt.Sprint("close ", event.Code))
		default:
			descriptions = append(descriptions, string(event.Payload))
		}
	}
	return descriptions
}

func newBroadcast(payload string, tags ...string) protocol.Output {
	return protocol.Output{Kind: protocol.OutputBroadcast, Payload: []byte(payload), Tags: tags}
}

func newSend(key protocol.SocketKey, payload string) protocol.Output {
	return protocol.Output{Kind: protocol.OutputSend, Socket: key, Payload: []byte(payload)}
}

// client records what a WebSocket receives.
type client struct {
	*websocket.Client
	isOpen      bool
	messages    []string
	binaryCount int
	code        protocol.CloseCode
	reason      string
	err         error
}

func (c *client) OnOpen() { c.isOpen = true }

func (c *client) OnMessage(payload []byte, isBinary bool) {
	c.messages = append(c.messages, string(payload))
	if isBinary {
		c.binaryCount++
	}
}

func (c *client) OnClose(code protocol.CloseCode, reason string, err error) {
	c.isOpen, c.code, c.reason, c.err = false, code, reason, err
}

func (c *client) isClosed() bool { return c.code != 0 }

func (c *client) sendText(payloads ...string) {
	for _, payload := range payloads {
		c.Send([]byte(payload), false)
	}
}

func (c *client) sendRawFrame(opcode websocket.Opcode, isFinal bool, payload string) {
	c.Conn().Write(websocket.AppendMaskedFrame(nil, opcode, isFinal, 0x12345678, []byte(payload)))
}

func (c *cluster) dialSocket(target, subprotocol string) *client {
	result := new(client)
	options := websocket.DialOptions{Address: gatewayAddress, Target: "/rooms/" + target, Subprotocol: subprotocol}
	result.Client = websocket.Dial(c.clientProcess, options, result)
	c.conns = append(c.conns, result.Conn())
	return result
}

func (c *cluster) openSocket(target string) *client {
	defer c.RunFor(settleTime)
	return c.dialSocket(target, "")
}

func (c *cluster) openSockets(target string, count int) (clients []*client) {
	for range count {
		clients = append(clients, c.dialSocket(target, ""))
	}
	c.RunFor(time.Second)
	return clients
}

func (c *cluster) expectClose(client *client, code protocol.CloseCode, reason string) {
	c.t.Helper()
	c.waitUntil(client.isClosed)
	require.NoError(c.t, client.err)
	assert.Equal(c.t, code, client.code)
	assert.Contains(c.t, client.reason, reason)
}
