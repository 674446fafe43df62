package storeclient

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// queryInterval is the least age at which a command is overdue, and the usual time between leader queries.
	queryInterval = 40 * time.Millisecond
	// maxQueryInterval lets a store answer two queries within unreachableTimeout.
	maxQueryInterval = unreachableTimeout * 2 / 5
	// While commits are slow, a command is overdue at overdueLatencyFactor times their latency, so
	// that queries do not add to an overload. No election ends before maxOverdueAge of silence.
	overdueLatencyFactor = 8
	maxOverdueAge        = 240 * time.Millisecond
	// maxSpareTime bounds the time without a query of a degraded replica, because the others may be cut off from it.
	maxSpareTime = time.Second
	// maxRedirects ends a cycle of stores that name each other as the leader.
	maxRedirects = 2
)

// retryBackoff starts at about the duration of a leadership transfer.
var retryBackoff = flow.Backoff{Min: time.Millisecond, Max: 250 * time.Millisecond}

// shard holds the unanswered requests of one shard and tracks its leader.
type shard struct {
	client   *Client
	id       protocol.ShardID
	requests requestList
	isActive bool // listed in client.activeShards

	// leader receives the requests. While it is empty, they wait.
	leader protocol.NodeID
	// leaderTerm is the term that leader reported, or zero.
	leaderTerm uint64
	// hint is the leader that another store last named. The view may not list it as a replica.
	hint protocol.NodeID
	// hintSource named hint in its last leader report.
	hintSource      protocol.NodeID
	redirectCount   int
	queryTime       env.Instant
	queryDelay      time.Duration
	lastContactTime env.Instant
	// waitStartTime is since when the shard has had requests and no reply from a leader.
	waitStartTime env.Instant
	// lastWriteTime is when a write last succeeded, which only a current leader can report.
	lastWriteTime env.Instant
	// lastWriteCheckTime is when CheckWritable last succeeded.
	lastWriteCheckTime env.Instant
	// hasTakeover says that a room's owner has been replaced since lastWriteTime. The leader may have failed with that owner.
	hasTakeover bool
	// isExhausted is [protocol.StoreReply.IsExhausted] of the last reply.
	isExhausted bool

	retryState
}

func newShard(client *Client, id protocol.ShardID) *shard {
	s := &shard{client: client, id: id}
	s.refusedRooms, s.retryWindow = map[protocol.RoomID]refusedRoom{}, initialRetryWindow
	if preferred := client.view.Shards[id].PreferredLeader; client.addresses[preferred] != "" {
		s.leader = preferred
	}
	return s
}

func (s *shard) addRequest(request *Request) {
	now := s.client.loop.Now()
	if s.requests.first == nil {
		s.lastContactTime, s.waitStartTime = now, now
	}
	s.hasTakeover = s.hasTakeover || request.message.Command.Replace != 0
	request.shard = s
	s.requests.pushBack(request)
	if !s.isActive {
		s.isActive = true
		s.client.activeShards = append(s.client.activeShards, s)
		s.client.scheduleCheck(now.Add(queryInterval))
	}
	if s.leader == "" {
		s.client.scheduleCheck(max(now, s.queryTime))
	} else {
		s.dispatchRequest(request)
	}
}

func (s *shard) dispatchRequest(request *Request) {
	switch {
	case s.isDeferred(request):
		s.holdRequest(request)
	case s.isInSlowStart:
		s.queueRetry(request)
	default:
		s.sendRequest(request)
	}
}

func (s *shard) sendRequest(request *Request) {
	request.abandonAttempt()
	request.message.ID = s.client.allocateID()
	s.client.attempts[request.message.ID] = request
	s.client.getConnection(s.leader, request.getLinkClass()).sendRequest(request)
}

func (s *shard) handleReply(request *Request, reply *protocol.StoreReply) {
	status := reply.Result.Status
	if status == protocol.StatusNotLeader {
		s.followRedirect(reply.Leader)
		return
	}
	s.lastContactTime, s.redirectCount, s.queryDelay = s.client.loop.Now(), 0, 0
	s.waitStartTime = s.lastContactTime
	if status == protocol.StatusOK && !request.isRead() {
		s.lastWriteTime, s.hasTakeover = s.lastContactTime, false
	}
	isRefused := s.client.observeSpace(request, reply)
	isFinal := isRefused || status == protocol.StatusOK || status == protocol.StatusFenced || status == protocol.StatusOwned
	switch {
	case s.isDeferred(request):
		s.holdRequest(request)
	case isFinal:
		if request.resendTime != 0 {
			s.growRetryWindow(s.lastContactTime.Sub(request.resendTime))
		}
		s.client.completeRequest(request, &reply.Result)
	case status == protocol.StatusGap && !request.isRead():
		if first := s.requests.findFirstWrite(request.getRoom()); first != request {
			s.deferRequest(first)
		} else {
			s.client.completeRequest(request, &protocol.Result{Status: protocol.StatusFenced})
		}
	default:
		s.deferRequest(request)
	}
}

func (s *shard) followRedirect(leader protocol.NodeID) {
	s.hint = leader
	s.redirectCount++
	if s.redirectCount > maxRedirects || leader == s.leader || s.client.addresses[leader] == "" {
		s.clearLeader()
	} else {
		s.setLeader(leader, 0)
	}
}

func (s *shard) setLeader(leader protocol.NodeID, term uint64) {
	s.leader, s.leaderTerm = leader, term
	clear(s.refusedRooms)
	s.isInSlowStart = s.requests.first != nil && s.client.loop.Now().Sub(s.requests.first.submitTime) >= slowStartAge
	if s.isInSlowStart {
		s.retryWindow = slowStartWindow
	}
	for request := s.requests.first; request != nil; request = request.next {
		request.abandonAttempt()
		s.dispatchRequest(request)
	}
}

func (s *shard) clearLeader() {
	s.leader, s.leaderTerm = "", 0
	clear(s.refusedRooms)
	for request := s.requests.first; request != nil; request = request.next {
		request.abandonAttempt()
	}
	s.scheduleQuery(s.client.loop.Now())
}

// getQueryInterval backs off during a long outage, which it prolongs by at most 2%.
// Each query dials every store that is down. It also backs off while commits are slow, when
// the queries of all hosts would cost a store more than their commands.
func (s *shard) getQueryInterval(now env.Instant) time.Duration {
	return min(max(now.Sub(s.waitStartTime)/50, s.client.GetCommitLatency(), queryInterval), maxQueryInterval)
}

func (s *shard) scheduleQuery(now env.Instant) {
	s.queryDelay = flow.Backoff{Min: retryBackoff.Min, Max: s.getQueryInterval(now)}.DoubleDelay(s.queryDelay)
	s.queryTime = now.Add(s.queryDelay)
	s.client.scheduleCheck(s.queryTime)
}

// getOverdueAge is short during a takeover, because the election of a leader that failed with the room's owner has ended by then.
func (s *shard) getOverdueAge() time.Duration {
	if s.hasTakeover {
		return queryInterval
	}
	return min(max(overdueLatencyFactor*s.client.GetCommitLatency(), queryInterval), maxOverdueAge)
}

func (s *shard) queryLeaderIfDue(now env.Instant) {
	switch {
	case s.leader != "" && now.Sub(max(s.requests.first.submitTime, s.lastWriteTime)) < s.getOverdueAge():
		return
	case now < s.queryTime:
		s.client.scheduleCheck(s.queryTime)
		return
	case s.leader == "":
		s.scheduleQuery(now)
	default:
		s.queryTime = now.Add(s.getQueryInterval(now))
	}
	for _, store := range s.listQueryTargets() {
		s.client.getConnection(store, protocol.ClassData).queryLeader(s.id, s.isQueryUrgent(store, now))
	}
}

// isQueryUrgent reports whether the query of store is exempt from replicaQueryInterval. The leader's query measures its
// delay, which a takeover explains. The first queries without a leader find one that has refused a command and still leads.
func (s *shard) isQueryUrgent(store protocol.NodeID, now env.Instant) bool {
	if s.leader == "" {
		return s.queryDelay < s.getQueryInterval(now)
	}
	return store == s.leader && !s.hasTakeover
}

// listQueryTargets spares a degraded replica while another one answers, which names it if it leads. After the loss of
// a zone, every quorum can need that replica, and the queries of all hosts would delay its votes and acknowledgments.
func (s *shard) listQueryTargets() []protocol.NodeID {
	c, stores := s.client, s.listCandidates()
	if !slices.ContainsFunc(stores, func(store protocol.NodeID) bool { return !c.isDegraded[store] && !c.isUnresponsive(store) }) {
		return stores
	}
	return slices.DeleteFunc(stores, func(store protocol.NodeID) bool {
		return c.isDegraded[store] && store != s.leader && store != s.hint && c.loop.Now().Sub(s.waitStartTime) < maxSpareTime
	})
}

// listCandidates returns the stores with a known address that may lead the shard.
func (s *shard) listCandidates() []protocol.NodeID {
	stores := append([]protocol.NodeID{s.leader, s.hint}, s.client.view.Shards[s.id].Stores...)
	slices.Sort(stores)
	return slices.DeleteFunc(slices.Compact(stores), func(store protocol.NodeID) bool { return s.client.addresses[store] == "" })
}

func (s *shard) handleReport(reporter protocol.NodeID, report protocol.ShardLeader) {
	switch {
	case report.Leader != "" && report.Leader != reporter:
		s.hint, s.hintSource = report.Leader, reporter
	case report.Leader == "" && s.hintSource != reporter && slices.Contains(s.listCandidates(), s.hintSource) && !s.client.isUnresponsive(s.hintSource):
		// Another replica has a leader, so reporter is merely cut off from that, as this client may be.
	default:
		s.lastContactTime, s.hintSource = s.client.loop.Now(), ""
	}
	switch {
	case report.Term <= s.leaderTerm:
	case reporter == s.leader:
		s.leaderTerm = report.Term
	default:
		s.setLeader(reporter, report.Term)
	}
}
