package host

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxTestSockets bounds the sockets of one gateway in one room.
const maxTestSockets = 4

// testGateway is the gateway's end of the stream protocol.
type testGateway struct {
	cluster     *testCluster
	id          protocol.NodeID
	process     *simenv.Process
	endpoint    *link.Endpoint
	incarnation protocol.Incarnation
	joinedView  protocol.ViewVersion
	links       map[protocol.Incarnation]*link.Link
	streams     []*testStream // by ID - 1
	blobData    []*protocol.BlobData
}

// testStream retains its events and attaches again after every detach, unless isManual is set.
type testStream struct {
	gateway  *testGateway
	attach   protocol.Attach
	link     *link.Link
	events   []protocol.Event
	sentSeq  uint64
	isManual bool
	// withholdsAcks makes the stream acknowledge neither outputs nor presence.
	withholdsAcks bool
	// hasHandoffDeadline is sent with the stream's events.
	hasHandoffDeadline bool

	eventIntervalMilliseconds uint32
	outputsMessageCount       int
	lastDetach                protocol.Detach

	isAttached  bool
	watermark   uint64
	handledSeq  uint64
	presenceAck uint64
	outputs     []protocol.Output
	detaches    []protocol.DetachReason
	presence    map[protocol.SocketKey]protocol.PresenceValue
	// departures has the requests that await their departure.
	departures []protocol.DepartureRequest
}

func (c *testCluster) addGateway() *testGateway {
	c.gatewayCount++
	g := &testGateway{
		cluster: c, id: protocol.NodeID(fmt.Sprint("gateway-", c.gatewayCount)),
		incarnation: protocol.NewIncarnation(c.Rand()), links: map[protocol.Incarnation]*link.Link{},
	}
	g.process = c.NewProcess(string(g.id))
	g.endpoint = link.NewEndpoint(g.process, protocol.Identity{Node: g.id, Role: protocol.RoleGateway, Incarnation: g.incarnation}, nil, discardLogger)
	c.controller.AddMember(protocol.Member{ID: g.id, Role: protocol.RoleGateway, Incarnation: g.incarnation})
	g.joinedView = c.controller.View().Version
	return g
}

// newStream returns a detached stream whose first event opens socket 1.
func (g *testGateway) newStream(room protocol.RoomID) *testStream {
	s := &testStream{
		gateway: g, presence: map[protocol.SocketKey]protocol.PresenceValue{},
		attach: protocol.Attach{Room: room, Stream: protocol.StreamID(len(g.streams) + 1), View: g.joinedView},
	}
	g.streams = append(g.streams, s)
	s.openSocket(1)
	return s
}

// join attaches a new stream to host, and waits until its socket is open.
func (g *testGateway) join(room protocol.RoomID, host *testHost) *testStream {
	g.cluster.t.Helper()
	s := g.newStream(room)
	s.attachTo(host)
	s.waitForCommit()
	return s
}

func (g *testGateway) getLink(incarnation protocol.Incarnation, address string) *link.Link {
	if l := g.links[incarnation]; l == nil || l.IsClosed() {
		g.links[incarnation] = g.endpoint.Dial(address, incarnation, protocol.ClassData, g)
	}
	return g.links[incarnation]
}

func (g *testGateway) readBlob(marker *protocol.Blob, offset, length uint64) []byte {
	g.blobData = nil
	l := g.endpoint.Dial(marker.Address, marker.Host, protocol.ClassBulk, g)
	defer l.Close()
	l.Send(&protocol.BlobRead{Blob: marker.ID, Offset: offset, Length: length})
	g.cluster.waitUntil("the blob is read", func() bool { return len(g.blobData) > 0 })
	return g.blobData[0].Data
}

func (g *testGateway) OnClose(l *link.Link, _ error) {
	for _, s := range g.streams {
		if s.link == l {
			s.handleDetach(&protocol.Detach{Reason: protocol.DetachRetry})
		}
	}
}

func (g *testGateway) OnMessage(_ *link.Link, message protocol.Message) {
	deliver := func(header protocol.StreamHeader, handle func(*testStream)) {
		if s := g.streams[header.Stream-1]; header.Attempt == s.attach.Attempt {
			s.attach.Epoch = max(s.attach.Epoch, header.Epoch)
			handle(s)
		}
	}
	switch message := message.(type) {
	case *protocol.BlobData:
		g.blobData = append(g.blobData, message)
	case *protocol.Attached:
		deliver(message.StreamHeader, func(s *testStream) {
			s.isAttached, s.attach.PreviousOwner = true, s.link.Peer().Incarnation
			s.requestDepartures(s.departures...)
		})
	case *protocol.Detach:
		deliver(message.StreamHeader, func(s *testStream) { s.handleDetach(message) })
	case *protocol.Outputs:
		deliver(message.StreamHeader, func(s *testStream) { s.handleOutputs(message) })
	case *protocol.Presence:
		deliver(message.StreamHeader, func(s *testStream) {
			for _, value := range message.Values {
				s.storePresence(value)
			}
			s.flush()
		})
	}
}

func (s *testStream) attachTo(host *testHost) {
	s.attachToAddress(host.agent.Incarnation(), host.config.AdvertiseAddress)
}

func (s *testStream) attachToAddress(incarnation protocol.Incarnation, address string) {
	s.link, s.isAttached, s.sentSeq = s.gateway.getLink(incarnation, address), false, s.watermark
	s.attach.Attempt++
	s.attach.Presence = nil
	for id := range protocol.SocketID(maxTestSockets + 1) {
		if value, exists := s.presence[protocol.SocketKey{Gateway: s.gateway.incarnation, ID: id}]; exists {
			s.attach.Presence = append(s.attach.Presence, value)
		}
	}
	s.link.Send(&s.attach)
	s.flush()
}

func (s *testStream) handleDetach(detach *protocol.Detach) {
	s.link, s.isAttached, s.detaches = nil, false, append(s.detaches, detach.Reason)
	s.lastDetach = *detach
	switch {
	case s.isManual || detach.Reason > protocol.DetachRefused:
	case detach.Reason == protocol.DetachRedirect:
		s.attachToAddress(detach.Owner, detach.Address)
	default:
		s.gateway.process.AfterFunc(20*time.Millisecond, func() {
			c := s.gateway.cluster
			s.attachTo(c.hosts[c.Rand().IntN(len(c.hosts))])
		})
	}
}

func (s *testStream) handleOutputs(message *protocol.Outputs) {
	s.eventIntervalMilliseconds = message.EventIntervalMilliseconds
	s.outputsMessageCount++
	for _, output := range message.Outputs {
		require.Greater(s.gateway.cluster.t, output.Seq, s.attach.OutputAck)
		s.outputs, s.attach.OutputAck = append(s.outputs, output), output.Seq
		switch output.Kind {
		case protocol.OutputPresence:
			s.storePresence(protocol.PresenceValue{Source: output.Socket, Version: output.EventSeq, Payload: output.Payload})
		case protocol.OutputClearPresence:
			s.applyDepartureNotice(&output)
			delete(s.presence, output.Socket)
		}
	}
	s.watermark, s.handledSeq = max(s.watermark, message.Watermark), message.HandledSeq
	s.flush()
}

func (s *testStream) storePresence(value protocol.PresenceValue) {
	if value.Version > s.presence[value.Source].Version {
		s.presence[value.Source] = value
	}
	if value.Source.Gateway == s.gateway.incarnation {
		s.presenceAck = max(s.presenceAck, value.Version)
	}
}

func (s *testStream) flush() {
	if s.link == nil || s.attach.End {
		return
	}
	lastSeq := min(uint64(len(s.events)), s.watermark+protocol.StreamWindowEvents)
	message := protocol.Events{Stream: s.attach.Stream, FirstSeq: s.sentSeq + 1, Events: s.events[s.sentSeq:lastSeq]}
	message.HasHandoffDeadline = s.hasHandoffDeadline
	if !s.withholdsAcks {
		message.OutputAck, message.PresenceAck = s.attach.OutputAck, s.presenceAck
	}
	s.link.Send(&message)
	s.sentSeq = lastSeq
}

func (s *testStream) openSocket(id protocol.SocketID) {
	s.events = append(s.events, protocol.Event{Kind: protocol.EventOpen, Socket: id, Request: &protocol.Request{}})
	s.flush()
}

// send sends frames from socket 1.
func (s *testStream) send(frames ...string) {
	for _, frame := range frames {
		s.events = append(s.events, protocol.Event{Socket: 1, Payload: []byte(frame)})
	}
	s.flush()
}

// commit sends frames and waits for their watermark.
func (s *testStream) commit(frames ...string) {
	s.gateway.cluster.t.Helper()
	s.send(frames...)
	s.waitForCommit()
}

func (s *testStream) waitForCommit() {
	s.gateway.cluster.t.Helper()
	s.gateway.cluster.waitUntil("the events commit", func() bool { return s.isAttached && s.watermark == uint64(len(s.events)) })
}

func (s *testStream) waitForDetach(reason protocol.DetachReason) {
	s.gateway.cluster.t.Helper()
	s.gateway.cluster.waitUntil("the stream is detached", func() bool { return s.link == nil })
	require.Equal(s.gateway.cluster.t, reason, s.detaches[len(s.detaches)-1])
}

func (s *testStream) end(host *testHost) {
	s.attach.End = true
	s.attachTo(host)
	s.waitForDetach(protocol.DetachEnded)
}

func (s *testStream) listOutputs(kind protocol.OutputKind) []protocol.Output {
	return slices.DeleteFunc(slices.Clone(s.outputs), func(output protocol.Output) bool { return output.Kind != kind })
}

// requireCounts waits for the broadcasts 1 to last, and checks that there are no others.
func (s *testStream) requireCounts(last int) {
	c := s.gateway.cluster
	c.t.Helper()
	var broadcasts []protocol.Output
	for range testTimeout / time.Millisecond {
		broadcasts = s.listOutputs(protocol.OutputBroadcast)
		if len(broadcasts) >= last {
			break
		}
		c.RunFor(time.Millisecond)
	}
	require.Len(c.t, broadcasts, last)
	for index, output := range broadcasts {
		require.Equal(c.t, strconv.Itoa(index+1), string(bytes.TrimSpace(output.Payload)))
	}
}

func (s *testStream) listCursors() (cursors []string) {
	for _, value := range s.presence {
		cursors = append(cursors, string(value.Payload))
	}
	slices.Sort(cursors)
	return cursors
}
