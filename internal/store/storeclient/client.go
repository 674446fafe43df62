// Package storeclient submits commands to the stores and delivers their final results.
//
// The client keeps each shard's unanswered commands in submission order. Every
// command is safe to resend, so when the leader changes it sends them all again.
//
// Slowness alone never causes a resend. When a shard's oldest command is overdue and no
// write has succeeded meanwhile, the client asks the shard's replicas who leads, which costs one small message
// per store, and switches only to a store that leads in a later term. A stopped or
// partitioned leader is thus replaced one query interval after the election, while
// an overloaded leader gets no duplicate work.
package storeclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// MaxDataLinkLoadBytes is the highest [protocol.KeyRange.MaxBytes] of a load that
	// shares a link with commits. Larger loads use a bulk link.
	MaxDataLinkLoadBytes = 128 << 10
	unreachableTimeout   = 500 * time.Millisecond
	// During startupPeriod a host opens hundreds of links at once, so a handshake
	// may take until startupHandshakeTimeout, which also covers one lost SYN.
	startupPeriod           = 5 * time.Second
	startupHandshakeTimeout = 1200 * time.Millisecond
	// latencySmoothing is the inverse weight of a new sample in the commit latency.
	latencySmoothing = 16
	// sampleLifetime is how long the commit latency and a report of full storage stay valid.
	sampleLifetime = time.Second
)

// Client must be used only on its endpoint's loop. No method calls a callback
// before it returns, and every method may be called from a callback.
type Client struct {
	loop      env.Loop
	endpoint  *link.Endpoint
	startTime env.Instant

	view       *protocol.View
	recoveries protocol.ForcedRecoveries
	// acknowledged has the latest commits that replies have named.
	acknowledged protocol.AcknowledgedCommits
	addresses    map[protocol.NodeID]string
	isDegraded   map[protocol.NodeID]bool
	connections  map[connectionKey]*connection
	replyWaits   map[protocol.NodeID]*replyWait

	shards map[protocol.ShardID]*shard
	// activeShards includes every shard with unanswered requests.
	activeShards []*shard
	// unrouted holds the requests whose shard the view does not list.
	unrouted []*Request
	// attempts maps the ID of each request's latest transmission to the request.
	attempts map[uint64]*Request
	lastID   uint64
	// nonCommitCount is the number of unanswered requests other than commits. Only their results refer to a reply's memory.
	nonCommitCount int
	// receivedReply is reused for decoding while nonCommitCount is zero.
	receivedReply protocol.StoreReply

	timer    env.Timer
	wakeTime env.Instant // zero while timer is stopped

	// spaceReports has each shard's last reply, if that reported full storage.
	// It is nil before ReportFullStorage.
	spaceReports map[protocol.ShardID]spaceReport
	// writeChecks has the callbacks that wait for each shard's command of CheckWritable.
	writeChecks map[protocol.ShardID][]func(isWritable bool)

	commitLatency  time.Duration
	lastCommitTime env.Instant
	isClosed       bool
}

// New returns a client that dials through endpoint. It holds commands until it has a view.
func New(endpoint *link.Endpoint) *Client {
	c := &Client{
		loop:        endpoint.Loop(),
		endpoint:    endpoint,
		startTime:   endpoint.Loop().Now(),
		view:        &protocol.View{},
		connections: map[connectionKey]*connection{},
		replyWaits:  map[protocol.NodeID]*replyWait{},
		shards:      map[protocol.ShardID]*shard{},
		attempts:    map[uint64]*Request{},
		writeChecks: map[protocol.ShardID][]func(bool){},
	}
	c.timer = c.loop.AfterFunc(queryInterval, c.checkShards)
	c.timer.Stop()
	return c
}

// SetView supplies the stores' addresses and the shards' replicas. The version is
// ignored. A provisional view that has only Shards[0] reaches the system room.
func (c *Client) SetView(view *protocol.View) {
	c.view = view
	c.addresses, c.isDegraded = map[protocol.NodeID]string{}, map[protocol.NodeID]bool{}
	for index := range view.Members {
		if member := &view.Members[index]; member.Role == protocol.RoleStore {
			c.addresses[member.ID] = member.Address
			c.isDegraded[member.ID] = member.State == protocol.MemberDegraded
		}
	}
	for _, conn := range c.listConnections() {
		if address := c.addresses[conn.store]; address != "" && address != conn.address {
			conn.link.Fail(errAddressChanged)
		}
	}
	unrouted := c.unrouted
	c.unrouted = nil
	for _, request := range unrouted {
		c.routeRequest(request)
	}
}

// AddForcedRecoveries makes every store learn of recoveries before the client's next command.
// A replica that they exclude then answers none, even if it reaches no controller.
func (c *Client) AddForcedRecoveries(recoveries protocol.ForcedRecoveries) {
	var added protocol.ForcedRecoveries
	if c.recoveries, added = c.recoveries.Merge(recoveries); len(added) > 0 {
		for _, conn := range c.listConnections() {
			conn.link.Send(&protocol.RecoveryList{Recoveries: added})
		}
	}
}

// GetAcknowledgedCommits returns a copy of the latest commits that replies have named.
func (c *Client) GetAcknowledgedCommits() *protocol.AcknowledgedCommits {
	return &protocol.AcknowledgedCommits{Cluster: c.acknowledged.Cluster, Entries: slices.Clone(c.acknowledged.Entries)}
}

// recordCommit remembers entry of shard, which the store at the other end of l has named.
func (c *Client) recordCommit(l *link.Link, shard protocol.ShardID, entry protocol.CommittedEntry) {
	// A store that was empty at the handshake named no cluster.
	if cluster := cmp.Or(l.Peer().Cluster, c.endpoint.Identity().Cluster); cluster != c.acknowledged.Cluster {
		c.acknowledged = protocol.AcknowledgedCommits{Cluster: cluster}
	}
	c.acknowledged.RaiseEntry(shard, entry)
}

// Submit sends command until it has a final result, which is StatusOK, StatusFenced
// or StatusOwned, and then calls done once. There is no timeout, so the caller bounds
// its outstanding commands. The slices in command must not change until then.
//
// A room's commands other than OpLoad and OpInspect are sent and complete in submission
// order. If one needs a commit that is neither applied nor outstanding, for example
// a canceled one, its result is StatusFenced.
func (c *Client) Submit(command protocol.Command, done func(protocol.Result)) *Request {
	return c.submitRequest(&Request{message: protocol.StoreRequest{Command: command}, done: done})
}

// SubmitBackground is like Submit, for a command that no client waits for.
func (c *Client) SubmitBackground(command protocol.Command, done func(protocol.Result)) *Request {
	return c.submitRequest(&Request{message: protocol.StoreRequest{Command: command, Background: true}, done: done})
}

// SubmitInto is Submit or SubmitBackground with the memory of request, which must be new or completed.
func (c *Client) SubmitInto(request *Request, command *protocol.Command, isBackground bool, done func(protocol.Result)) {
	request.message.Command, request.message.Background, request.done = *command, isBackground, done
	c.submitRequest(request)
}

// GetCommitLatency returns the smoothed time from Submit to the result of recent
// commits, or zero if there were none.
func (c *Client) GetCommitLatency() time.Duration {
	if c.loop.Now().Sub(c.lastCommitTime) > sampleLifetime {
		return 0
	}
	return c.commitLatency
}

// ListUnreachableStores returns, sorted, the stores that have been silent for half a second
// and may lead a shard whose commands are waiting. A slow store is reachable. So is any store
// of a shard whose replicas report that it has no leader, where no other client would fare better.
func (c *Client) ListUnreachableStores() []protocol.NodeID {
	var stores []protocol.NodeID
	for _, s := range c.activeShards {
		stores = append(stores, s.listUnreachableStores()...)
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

// IsShardOverdue reports whether the shard of room has left commands unanswered for so long that it may be changing its leader.
func (c *Client) IsShardOverdue(room protocol.RoomID) bool {
	return c.GetShardWaitDuration(room) > maxOverdueAge
}

// GetShardWaitDuration returns how long the shard of room has had commands and answered none, or zero.
func (c *Client) GetShardWaitDuration(room protocol.RoomID) time.Duration {
	s := c.shards[room.Shard(max(c.view.DataShardCount(), 1))]
	if s == nil || s.requests.first == nil {
		return 0
	}
	return c.loop.Now().Sub(s.waitStartTime)
}

// GetRoute returns the shard of room, and the store that gets its commands. That is empty while no leader is known.
func (c *Client) GetRoute(room protocol.RoomID) (id protocol.ShardID, leader protocol.NodeID) {
	id = room.Shard(max(c.view.DataShardCount(), 1))
	if s := c.shards[id]; s != nil {
		leader = s.leader
	}
	return id, leader
}

// GetOutageDuration returns the longest time for which a shard has waited for an unreachable store, or zero.
func (c *Client) GetOutageDuration() (duration time.Duration) {
	for _, s := range c.activeShards {
		if len(s.listUnreachableStores()) > 0 {
			duration = max(duration, c.loop.Now().Sub(s.lastContactTime))
		}
	}
	return duration
}

func (s *shard) listUnreachableStores() []protocol.NodeID {
	if s.requests.first == nil || s.client.loop.Now().Sub(s.lastContactTime) <= unreachableTimeout {
		return nil
	}
	return slicesx.Filter(s.listCandidates(), s.client.isUnresponsive)
}

func (c *Client) isUnresponsive(store protocol.NodeID) bool {
	// The first query follows a command by up to two intervals.
	timeout := unreachableTimeout - 2*queryInterval
	if conn := c.connections[connectionKey{store, protocol.ClassData}]; conn != nil &&
		!conn.link.IsEstablished() && c.loop.Now().Sub(c.startTime) < startupPeriod {
		timeout = startupHandshakeTimeout
	}
	return c.replyWaits[store] != nil && c.replyWaits[store].duration >= timeout
}

// Close closes the client's links. No callback runs afterwards.
func (c *Client) Close() {
	c.isClosed = true
	c.timer.Stop()
	for _, connection := range c.listConnections() {
		connection.link.Close()
	}
}

func (c *Client) submitRequest(request *Request) *Request {
	request.client, request.order, request.submitTime = c, c.allocateID(), c.loop.Now()
	if !request.isCommit() {
		c.nonCommitCount++
	}
	c.routeRequest(request)
	return request
}

func (c *Client) allocateID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *Client) routeRequest(request *Request) {
	if c.isClosed {
		return
	}
	room, dataShardCount := request.getRoom(), c.view.DataShardCount()
	if dataShardCount < 0 || dataShardCount == 0 && room != protocol.SystemRoom {
		c.unrouted = append(c.unrouted, request)
		return
	}
	id := room.Shard(dataShardCount)
	s := c.shards[id]
	if s == nil {
		s = newShard(c, id)
		c.shards[id] = s
	}
	s.addRequest(request)
}

func (c *Client) completeRequest(request *Request, result *protocol.Result) {
	if request.isCommit() && !request.message.Background {
		now := c.loop.Now()
		latency := now.Sub(request.submitTime)
		if previous := c.GetCommitLatency(); previous != 0 {
			latency = previous + (latency-previous)/latencySmoothing
		}
		c.commitLatency, c.lastCommitTime = latency, now
	}
	done := request.done
	request.Cancel()
	done(*result)
}

// scheduleCheck makes checkShards run no later than deadline.
func (c *Client) scheduleCheck(deadline env.Instant) {
	if c.wakeTime == 0 || deadline < c.wakeTime {
		c.wakeTime = deadline
		c.timer.Reset(deadline.Sub(c.loop.Now()))
	}
}

// checkShards sends the retries and the leader queries that are due.
func (c *Client) checkShards() {
	c.wakeTime = 0
	c.activeShards = slices.DeleteFunc(c.activeShards, func(s *shard) bool {
		s.isActive = s.requests.first != nil
		return !s.isActive
	})
	now := c.loop.Now()
	for _, s := range c.activeShards {
		s.resendDeferred(now)
		s.queryLeaderIfDue(now)
		c.scheduleCheck(now.Add(s.getQueryInterval(now)))
	}
}
