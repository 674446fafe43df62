package gateway

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/gateway/joinscale"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// permitTimeout is how long one room can keep others from a permit.
	permitTimeout = protocol.HandoffDeadline / 2
	// slowClientPermitTimeout applies instead if the permit only waits for clients to read.
	slowClientPermitTimeout = flow.TargetDelay
	// initialHostPermits is one host's share of the permits until it has answered.
	initialHostPermits = 2
	// joinQueueTarget is the queueing delay that joins may cause. Edits wait in the same queues.
	joinQueueTarget = 20 * time.Millisecond
	// However long joins take, each loop keeps an equal share of minMachinePermits, within loopPermitFloor and loopPermitCeiling.
	minMachinePermits = 48
	loopPermitFloor   = 2
	loopPermitCeiling = 24
	// starvedPermitDivisor divides that share on a loop that is starved of CPU time. See [permitIssuer.updateMinimum].
	starvedPermitDivisor = 6
	// Above maxScaledStarvation, the loop has no CPU time for more than its minimum.
	maxScaledStarvation = 0.5
	// cooldownFactor multiplies a link's queueing delay above flow.TargetDelay. See [permitIssuer.startCooldown].
	cooldownFactor = 8
)

// permit allows a stream to open sockets, or to end. Either can wake a room, and a join also transfers a snapshot.
//
// A permit belongs to its stream until the room has answered, and the joins that arrive until then share it.
// It then belongs to their sockets, until the output of their open events has left the gateway.
type permit struct {
	ticket    admission.Ticket[*permit]
	host      *hostLink
	shardPeer *admission.Peer
	stream    *stream // nil once the room has answered
	sockets   []*socket
	// wasUsed is false if all its clients had left before it was granted. Its duration then says nothing about queues.
	wasUsed bool
	// linkQueueDelay is that of the link on which the room has answered. After a redirect, that is not the link to host.
	linkQueueDelay time.Duration
}

// shardPeers divides the permits of one shard. A missing answer can be due to the shard or to the room alone, as with unreadable data or a
// slow constructor. The further permits of such a room therefore stall only each other, and never take the probe of the shard's other rooms.
type shardPeers struct {
	regular, unanswered admission.Peer
}

// permitIssuer grants the permits of one loop. They share one limit, whatever their hosts, because they
// share the gateway's CPU and network interface. It is the number that completes without a standing queue.
type permitIssuer struct {
	worker  *worker
	loop    env.Loop
	queue   admission.Queue[*permit]
	limit   flow.ConcurrencyLimit
	shards  map[protocol.ShardID]*shardPeers
	job     *env.BatchJob
	backlog joinBacklog
	// scale multiplies the minimum of limit while the cluster has spare capacity.
	scale joinscale.Estimator
	// machineShare is the loop's part of minMachinePermits.
	machineShare int
	// cooldownCount permits have ended, but still count against limit.
	cooldownCount int
}

func newPermitIssuer(w *worker) *permitIssuer {
	issuer := &permitIssuer{worker: w, loop: w.loop, shards: map[protocol.ShardID]*shardPeers{}, machineShare: loopPermitCeiling}
	issuer.limit = flow.ConcurrencyLimit{Min: loopPermitCeiling, Target: joinQueueTarget}
	issuer.job = env.NewBatchJob(w.loop, issuer.grantPermits)
	return issuer
}

// shareMachine divides the minimum among loopCount loops, because one machine's packet rate bounds the joins of all its gateways.
// It then multiplies it by scale, which is from [getPermitScale].
func (i *permitIssuer) shareMachine(loopCount int, scale float64) {
	share := min(max(minMachinePermits/loopCount, loopPermitFloor), loopPermitCeiling)
	i.machineShare = int(scale * float64(share))
}

// updateMinimum makes joins yield to open sockets. The limit's minimum is meant for latency that
// joins do not cause. Without spare CPU time they do cause it, and every edit waits behind them at each hop.
func (i *permitIssuer) updateMinimum() {
	starvedShare := max(i.machineShare/starvedPermitDivisor, loopPermitFloor)
	i.limit.Min = i.machineShare - int(i.loop.GetStarvation()*float64(i.machineShare-starvedShare))
}

func (i *permitIssuer) getLimit() int {
	return max(i.limit.GetLimit(), int(i.scale.GetScale(i.loop.Now())*float64(i.limit.Min)))
}

func (i *permitIssuer) grantPermits() (hasMore bool) {
	i.updateMinimum()
	i.queue.Limit = i.getLimit() - i.cooldownCount
	for range attachBatchSize {
		ticket := i.queue.AdmitNext(i.loop.Now())
		if ticket == nil {
			return false
		}
		if ticket.Priority == admission.Join {
			i.backlog.recordAdmission()
		}
		ticket.Work.stream.usePermit()
	}
	return true
}

func (i *permitIssuer) getJoinTimeout() time.Duration {
	isGatewaySlow := i.scale.IsLimitedByGateway(i.worker.delayEstimator.LinkQueueDelay, i.isGatewayBusy(), i.loop.Now())
	return i.backlog.getTimeout(i.queue.CountWaitingAt(admission.Join), isGatewaySlow)
}

func (i *permitIssuer) isGatewayBusy() bool {
	return i.loop.GetStarvation() > maxScaledStarvation || i.worker.overload.HasQueue()
}

func (i *permitIssuer) getShardPeers(shard protocol.ShardID) *shardPeers {
	if i.shards[shard] == nil {
		i.shards[shard] = new(shardPeers)
	}
	return i.shards[shard]
}

func (i *permitIssuer) addHost(host *hostLink) {
	i.queue.SetPeerLimit(&host.permitPeer, initialHostPermits)
}

// removeHost lets the streams that waited for a stalled host continue, because they will now select another.
func (i *permitIssuer) removeHost(host *hostLink) {
	i.queue.SetPeerLimit(&host.permitPeer, 0)
	i.queue.MarkResponsive(&host.permitPeer)
	i.job.Schedule()
}

// releaseIfUnused ends p once neither a stream nor a socket holds it.
func (i *permitIssuer) releaseIfUnused(p *permit) {
	if p.stream != nil || len(p.sockets) > 0 {
		return
	}
	if p.ticket.GetState() == admission.Admitted && p.wasUsed {
		i.recordLatency(p)
		i.startCooldown(p)
	}
	i.queue.Release(&p.ticket)
	i.job.Schedule()
}

// startCooldown delays the reuse of p's capacity if its link queues. The limit's minimum is meant for latency that joins
// do not cause, such as that of slow disks. On a link they do cause it: 180 loops with 4 permits each queue 8 MB of 11 KB snapshots.
func (i *permitIssuer) startCooldown(p *permit) {
	excessDelay := p.linkQueueDelay - flow.TargetDelay
	if excessDelay <= 0 || p.ticket.IsProbe() {
		return
	}
	i.cooldownCount++
	i.loop.AfterFunc(min(cooldownFactor*excessDelay, permitTimeout), func() {
		i.cooldownCount--
		i.job.Schedule()
	})
}

func (i *permitIssuer) recordLatency(p *permit) {
	now := i.loop.Now()
	duration := now.Sub(p.ticket.GetAdmissionTime())
	i.worker.gateway.metrics.permitDuration.Observe(duration.Seconds())
	i.limit.AddSample(duration, now, i.queue.GetAdmittedCost()+i.queue.CountWaiting())
	if p.ticket.Priority == admission.Join {
		i.scale.AddSample(joinscale.Sample{
			Duration: duration, LinkDelay: p.linkQueueDelay, HasBacklog: i.queue.CountWaitingAt(admission.Join) > 0,
			IsGatewayBusy: i.isGatewayBusy(),
		}, now)
	}
	i.queue.SetPeerLimit(&p.host.permitPeer, p.host.getNextPermitLimit())
}

// getNextPermitLimit adjusts the host's share when one of its permits ends. The loop's limit follows the
// fastest joins, so it does not protect a host whose network interface all gateways saturate together.
func (h *hostLink) getNextPermitLimit() int {
	limit := h.permitPeer.GetLimit()
	if !h.isEstablished() || h.link.GetQueueDelay() > flow.TargetDelay/2 {
		return max(1, limit/2)
	}
	return min(limit+1, initialHostPermits+2*h.permitPeer.CountAdmitted())
}

// expirePermits must be called periodically.
func (i *permitIssuer) expirePermits(now env.Instant) {
	i.backlog.updateRate(i.queue.CountWaitingAt(admission.Join), now)
	isOverdue := func(ticket *admission.Ticket[*permit]) bool { return ticket.Work.isOverdue(now) }
	for _, ticket := range i.queue.ExpireTickets(isOverdue) {
		i.recordLatency(ticket.Work)
		ticket.Work.markStalledPeer(now)
		i.job.Schedule()
	}
}

func (p *permit) isOverdue(now env.Instant) bool {
	age := now.Sub(p.ticket.GetAdmissionTime())
	isWritable := func(s *socket) bool { return s.conn.Buffered() == 0 }
	switch {
	case p.stream != nil && p.ticket.IsProbe():
		return false // It holds no capacity, and its stream's deadlines end it.
	case p.stream == nil && !slices.ContainsFunc(p.sockets, isWritable):
		return age >= slowClientPermitTimeout
	}
	return age >= permitTimeout
}

// markStalledPeer attributes a missing answer to the host if that is silent, and otherwise to the room's shard.
func (p *permit) markStalledPeer(now env.Instant) {
	switch {
	case p.stream == nil:
	case !p.host.isEstablished() || now.Sub(p.host.link.LastReceived()) > permitTimeout/2:
		p.host.permitPeer.MarkStalled()
	default:
		p.shardPeer.MarkStalled()
	}
}

func (st *stream) hasPermit() bool { return st.permit != nil && st.permit.ticket.HasStarted() }

// requestPermit leads to a call of usePermit, unless the stream has a permit or waits for one.
func (st *stream) requestPermit(host *hostLink) {
	if st.permit != nil {
		return
	}
	w := st.worker
	st.shardPeers = w.permits.getShardPeers(st.room.Shard(max(w.view.DataShardCount(), 1)))
	p := &permit{stream: st, host: host, shardPeer: &st.shardPeers.regular}
	if st.hasUnansweredPermit {
		p.shardPeer = &st.shardPeers.unanswered
	}
	p.ticket = admission.Ticket[*permit]{Work: p, Priority: admission.Join, Cost: 1, Peers: []*admission.Peer{&host.permitPeer, p.shardPeer}}
	arrivalTime := w.loop.Now()
	if st.isEnding {
		p.ticket.Priority = admission.Background
	} else if st.waitingJoins.Len() > 0 {
		arrivalTime = st.waitingJoins.Front().queuedAt // A large room needs several permits, and keeps its position.
	}
	st.permit = p
	w.permits.queue.Enqueue(&p.ticket, arrivalTime)
	w.permits.job.Schedule()
}

func (st *stream) usePermit() {
	st.markBusy()
	st.admitJoins(st.worker.loop.Now())
	if st.permit != nil {
		st.permit.wasUsed = true
	}
	st.queueAttach()
}

// completePermit follows the room's answer to the work that needed a permit.
func (st *stream) completePermit() {
	if st.hasPermit() {
		if st.host != nil {
			st.permit.linkQueueDelay = st.host.link.GetQueueDelay()
		}
		st.worker.permits.markResponsive(&st.permit.host.permitPeer, st.permit.shardPeer, &st.shardPeers.unanswered)
		st.releasePermit()
		st.hasUnansweredPermit = false
	}
}

// recordPeerProgress ends the stalls of host and of the room's shard, because they have answered an event.
func (st *stream) recordPeerProgress(host *hostLink) {
	st.hasUnansweredPermit = false
	st.worker.permits.markResponsive(&host.permitPeer)
	if st.shardPeers != nil {
		st.worker.permits.markResponsive(&st.shardPeers.regular, &st.shardPeers.unanswered)
	}
}

func (i *permitIssuer) markResponsive(peers ...*admission.Peer) {
	for _, peer := range peers {
		if peer.IsStalled() {
			i.queue.MarkResponsive(peer)
			i.job.Schedule()
		}
	}
}

// releasePermit gives up the stream's permit, or its request for one.
func (st *stream) releasePermit() {
	if p := st.permit; p != nil {
		if p.ticket.HasStarted() && st.worker.loop.Now().Sub(p.ticket.GetAdmissionTime()) >= permitTimeout {
			st.hasUnansweredPermit = true
		}
		st.permit = nil
		p.stream = nil
		st.worker.permits.releaseIfUnused(p)
	}
}

func (p *permit) addSocket(s *socket) {
	s.permit = p
	p.sockets = append(p.sockets, s)
}

// releasePermitIfServed ends the socket's share of its permit once the room has accepted it and no output is left.
func (s *socket) releasePermitIfServed() {
	if s.permit != nil && s.isSubscribed() && s.firstUnicast == nil && s.conn.Buffered() == 0 {
		s.releasePermit()
	}
}

func (s *socket) releasePermit() {
	if p := s.permit; p != nil {
		s.permit = nil
		p.sockets = slices.DeleteFunc(p.sockets, func(other *socket) bool { return other == s })
		s.stream.worker.permits.releaseIfUnused(p)
	}
}
