package storeclient

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// laggingQueryWait leaves time for a relay before it, and for a change of leader within the handoff deadline after it.
	laggingQueryWait = 400 * time.Millisecond
	// laggingQueueDelay is above the queue that flow control keeps in front of a busy store.
	laggingQueueDelay = 2 * flow.TargetDelay
	// replicaQueryInterval is the least time between the queries of a store that announces its leaderships, unless it gets
	// the shard's commands or no store does. Its answers then only show that it is reachable, and whether the shard has a leader.
	replicaQueryInterval = maxQueryInterval - queryInterval
)

var errAddressChanged = errors.New("the view lists the store at another address")

type connectionKey struct {
	store protocol.NodeID
	class protocol.LinkClass
}

// connection is the client's end of one link to a store.
type connection struct {
	connectionKey
	client  *Client
	address string
	link    *link.Link
	// unsentIDs are the attempts that wait for the congested link to drain.
	unsentIDs deque.Deque[uint64]
	query     protocol.LeaderQuery
	replyWait *replyWait
	// One query at a time is unanswered, so a slow store gets fewer.
	isQueryDeferred, isQueryUnanswered bool
	// isQueryUrgent says that replicaQueryInterval does not apply to the next query.
	isQueryUrgent bool
	// queryWait is how long the current query has been unanswered on an established link, counted like replyWait.
	queryWait time.Duration
	// nextReplicaQueryTime is replicaQueryInterval after the last report, if the store announces its leaderships.
	nextReplicaQueryTime env.Instant
}

// replyWait is how long a store has sent no message while it was queried. Each query adds
// at most queryInterval, so that a client which is itself delayed does not blame the store.
type replyWait struct {
	duration      time.Duration
	lastQueryTime env.Instant
}

func (c *Client) getConnection(store protocol.NodeID, class protocol.LinkClass) *connection {
	key := connectionKey{store, class}
	conn := c.connections[key]
	if conn == nil {
		c.replyWaits[store] = cmp.Or(c.replyWaits[store], new(replyWait))
		conn = &connection{connectionKey: key, client: c, address: c.addresses[store], replyWait: c.replyWaits[store]}
		// Any incarnation is accepted, because a store can restart while no controller publishes views.
		conn.link = c.endpoint.DialNode(conn.address, store, class, conn)
		if class == protocol.ClassData {
			conn.link.RelaxKeepalives() // leader queries test the link while commands wait
		}
		if len(c.recoveries) > 0 {
			conn.link.Send(&protocol.RecoveryList{Recoveries: c.recoveries})
		}
		if len(c.acknowledged.Entries) > 0 { // A store that has restarted from an old disk learns of that before any command.
			conn.link.Send(&c.acknowledged)
		}
		c.connections[key] = conn
	}
	return conn
}

func (c *Client) listConnections() []*connection {
	return slices.SortedFunc(maps.Values(c.connections), func(a, b *connection) int {
		return cmp.Or(cmp.Compare(a.store, b.store), cmp.Compare(a.class, b.class))
	})
}

// ListLaggingStores returns, sorted, the stores whose links delay a leader query or a command for too long. A store
// answers a query or a link's probe without its disk or its followers, so slow commits alone do not count.
func (c *Client) ListLaggingStores() (stores []protocol.Incarnation) {
	for _, conn := range c.connections {
		if conn.queryWait >= laggingQueryWait || conn.hasQueuedCommand() {
			stores = append(stores, conn.link.Peer().Incarnation)
		}
	}
	slices.Sort(stores)
	return stores
}

// hasQueuedCommand reports whether the link has a queue of laggingQueueDelay. Its
// latest round trip can be old, so a command must have waited for that long too.
func (c *connection) hasQueuedCommand() bool {
	isWaiting := func(s *shard) bool {
		return s.leader == c.store && s.requests.first != nil && c.client.loop.Now().Sub(s.requests.first.submitTime) >= laggingQueueDelay
	}
	return c.link.GetQueueDelay() >= laggingQueueDelay && slices.ContainsFunc(c.client.activeShards, isWaiting)
}

func (c *connection) sendRequest(request *Request) {
	if c.unsentIDs.Len() > 0 || c.link.IsCongested() {
		c.unsentIDs.PushBack(request.message.ID)
	} else {
		c.link.Send(&request.message)
	}
}

// queryLeader adds id to the next query. That is sent at the end of this loop iteration, if it is due.
func (c *connection) queryLeader(id protocol.ShardID, isUrgent bool) {
	if !slices.Contains(c.query.Shards, id) {
		c.query.Shards = append(c.query.Shards, id)
	}
	c.isQueryUrgent = c.isQueryUrgent || isUrgent
	if !c.isQueryDeferred && c.isQueryDue() {
		c.isQueryDeferred = true
		c.client.loop.Defer(func() {
			c.isQueryDeferred = false
			c.extendReplyWait()
			c.sendQuery()
		})
	}
}

// isQueryDue is also true while a query is unanswered, so that its wait is counted.
func (c *connection) isQueryDue() bool {
	return c.isQueryUrgent || c.isQueryUnanswered || c.client.loop.Now() >= c.nextReplicaQueryTime
}

func (c *connection) extendReplyWait() {
	now := c.client.loop.Now()
	elapsed := min(now.Sub(c.replyWait.lastQueryTime), queryInterval)
	c.replyWait.duration += elapsed
	if c.isQueryUnanswered && c.link.IsEstablished() {
		c.queryWait += elapsed
	}
	c.replyWait.lastQueryTime = now
}

func (c *connection) sendQuery() {
	if !c.isQueryUnanswered && len(c.query.Shards) > 0 && c.isQueryDue() {
		c.link.Send(&c.query)
		c.isQueryUrgent = false
		c.query.Shards, c.isQueryUnanswered = c.query.Shards[:0], true
	}
	if c.isQueryUnanswered {
		c.link.ExpectReply()
	}
}

func (c *connection) OnDrained(*link.Link) {
	for c.unsentIDs.Len() > 0 && !c.link.IsCongested() {
		if request := c.client.attempts[c.unsentIDs.PopFront()]; request != nil {
			c.link.Send(&request.message)
		}
	}
}

// GetScratchMessage implements [link.ScratchHandler].
func (c *connection) GetScratchMessage(messageType protocol.MessageType) protocol.Message {
	if messageType != protocol.TypeStoreReply || c.client.nonCommitCount > 0 {
		return nil
	}
	c.client.receivedReply = protocol.StoreReply{}
	return &c.client.receivedReply
}

func (c *connection) OnMessage(l *link.Link, message protocol.Message) {
	if c.class == protocol.ClassData {
		c.replyWait.duration = 0
	}
	switch message := message.(type) {
	case *protocol.StoreReply:
		if request := c.client.attempts[message.ID]; request != nil {
			c.client.recordCommit(l, request.shard.id, message.Commit)
			request.shard.handleReply(request, message)
		}
	case *protocol.LeaderReport:
		c.isQueryUnanswered = false
		c.queryWait = 0
		if message.AnnouncesLeaderships {
			c.nextReplicaQueryTime = c.client.loop.Now().Add(replicaQueryInterval)
		}
		c.sendQuery()
		for _, report := range message.Leaders {
			if s := c.client.shards[report.Shard]; s != nil {
				s.handleReport(c.store, report)
			}
		}
		for _, id := range message.ExhaustedShards {
			// A follower that refuses entries may have an outdated configuration, so a known leader decides.
			if s := c.client.shards[id]; s != nil && (s.leader == "" || s.leader == c.store) {
				s.refuseForSpace()
			}
		}
	}
}

func (c *connection) OnClose(*link.Link, error) {
	delete(c.client.connections, c.connectionKey)
	for _, s := range c.client.activeShards {
		if s.leader == c.store {
			s.clearLeader()
		}
	}
}
