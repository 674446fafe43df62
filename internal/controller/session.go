package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// orderTimeout bounds the wait for a node's reply to an order.
const orderTimeout = time.Minute

var errOrderTimeout = fmt.Errorf("did not reply within %v", orderTimeout)

// session is a link from a node's agent.
type session struct {
	controller *Controller
	link       *link.Link
	peer       *peer // nil until the registration

	isViewRequested  bool
	isStopOrdered    bool
	directoryVersion uint64
	lastAttestation  protocol.Attestation
	sentRecoveries   protocol.ForcedRecoveries
	commitRelay      commitRelay
	lastOrderID      uint64
	orderCallbacks   map[uint64]func(body []byte, err error)
}

func (s *session) OnMessage(l *link.Link, message protocol.Message) {
	if s.peer == nil {
		s.handleRegistration(message)
		return
	}
	c := s.controller
	switch message := message.(type) {
	case *protocol.Heartbeat:
		s.peer.heartbeat = *message
		s.peer.RecordHeartbeat(message.ExtraDelay)
		s.peer.exit.resetProbe()
		c.cluster.recordStoreIntent(s.peer)
		s.stopReplacedStore()
		s.shareRecoveries()
		s.mergeAcknowledgedCommits()
		c.cluster.sendRecoveries(s.peer)
		l.Send(s.buildAck())
		s.sendAttestation()
	case *protocol.Report:
		s.recordReport(message)
		s.mergeAcknowledgedCommits()
		s.recordRecoveries(message.Histories)
		s.sendAttestation()
	case *protocol.RecoveryList:
		s.recordRecoveries(message.Recoveries)
	case *protocol.ViewRequest:
		if c.cluster.getVersion() > 1 {
			l.Send(&protocol.ViewSnapshot{View: *c.cluster.view.View})
		}
	case *protocol.ViewSnapshot:
		s.isViewRequested = false
		c.learnNodeView(membership.NewView(&message.View))
	case *protocol.OrderReply:
		var err error
		if message.Error != "" {
			err = fmt.Errorf("%s %q: %s", s.peer.Role, s.peer.ID, message.Error)
		}
		s.finishOrder(message.ID, message.Body, err)
	default:
		l.Fail(fmt.Errorf("unexpected message %T", message))
	}
}

func (s *session) OnClose(_ *link.Link, err error) {
	if s.peer == nil {
		return
	}
	s.peer.session = nil
	s.peer.probeIfDisconnected(s.controller.endpoint)
	for _, id := range slices.Sorted(maps.Keys(s.orderCallbacks)) {
		s.finishOrder(id, nil, newRetryableError("lost the link to %s %q: %v", s.peer.Role, s.peer.ID, err))
	}
}

func (s *session) handleRegistration(message protocol.Message) {
	registration, ok := message.(*protocol.Registration)
	if !ok || registration.Member.ID == "" || registration.Member.Incarnation == 0 {
		s.link.Fail(errors.New("the first message is not a registration with an ID and an incarnation"))
		return
	}
	p := s.controller.cluster.peers.findOrAdd(registration.Member)
	if previous := p.session; previous != nil {
		previous.link.Close()
		previous.OnClose(previous.link, errors.New("the node has reconnected"))
	}
	s.peer, p.session = p, s
	s.commitRelay.startTime = s.controller.cluster.uptime
	p.readableFormat = registration.LatestFormat
	p.loopCount = int(registration.LoopCount)
	if holder := s.controller.cluster.findLiveHolder(p); holder != nil && holder.session != nil {
		holder.session.requestHeartbeat() // a machine that has rebooted answers with a reset
	}
}

func (s *session) buildAck() *protocol.HeartbeatAck {
	c := s.controller
	ack := protocol.HeartbeatAck{SentAt: s.peer.heartbeat.SentAt}
	switch {
	case c.cluster.isForeign(s.peer):
		ack.Notice = c.cluster.describeForeign(s.peer)
	case c.cluster.getVersion() <= 1 || !c.cluster.mayInform(s.peer):
		ack.Notice = c.election.describeStandby(c.cluster)
	case c.IsActive():
		ack.View, ack.Notice = c.cluster.view.Version, cmp.Or(s.peer.notice, c.cluster.describeFault(s.peer))
		ack.IsActive, ack.EpochAge = true, c.election.term.GetConfirmationAge()
		ack.Confirmations = c.cluster.listRelayedConfirmations(s.peer.heartbeat.UnconfirmedHosts, ack.EpochAge, c.loop.Now())
		if s.peer.Role == protocol.RoleHost {
			ack.Time = int64(c.loop.Now())
		}
	case c.cluster.omitsController(s.peer): // the omitted one may be active
		ack.View, ack.Notice = c.cluster.view.Version, c.cluster.describeOmission(s.peer)
	default:
		ack.View = c.cluster.view.Version
	}
	return &ack
}

// sendAttestation shows a store's history to the witness, and sends the answer if it has changed.
func (s *session) sendAttestation() {
	c, p := s.controller, s.peer
	if c.cluster.view == nil || p.store.Cluster != c.cluster.view.Cluster {
		return
	}
	c.cluster.sendRecoveries(p) // A replica must learn of its exclusion before an attestation lets it start.
	attestation, last := c.witness.Attest(p.ID, p.diskHistory), &s.lastAttestation
	s.relayAcknowledgedCommits()
	if c.cluster.uptime < hostReportDelay { // An attestation ends the wait of a restarted replica for evidence.
		return
	}
	// An attestation also tells the source of a forced recovery that it is recorded. Restarted replicas must not wait for a failing disk.
	attestation.IsRecordFailing = c.recordFile.GetWriteError() != nil
	if c.hasUnsyncedRecovery() && !attestation.IsRecordFailing {
		return
	}
	attestation.IsListIncomplete = c.cluster.omitsController(p)
	if attestation.HasChangedSince(last) && len(p.diskHistory.Sessions) > 0 {
		*last = attestation
		s.link.Send(last)
	}
}

// sendDirectory sends directory, unless the store has it. Until the controller has a view, directory can
// have a store of another cluster, whose address would replace that of the receiver's peer with the same ID.
func (s *session) sendDirectory(directory *storeDirectory) {
	if s.directoryVersion == directory.version || directory.hasForeignStore(s.peer.heartbeat.Cluster) {
		return
	}
	message := protocol.StoreDirectory{FaultyStores: directory.faultyStores}
	for _, store := range directory.stores {
		message.Stores = append(message.Stores, store.Member)
	}
	s.directoryVersion = directory.version
	s.link.Send(&message)
}

// requestHeartbeat stops waiting for a heartbeat that the peer has postponed.
func (s *session) requestHeartbeat() {
	ack := s.buildAck()
	ack.NeedsHeartbeat = s.peer.ExtraDelay > 0
	s.peer.CancelExtraDelay()
	s.link.Send(ack)
}

func (s *session) recordReport(report *protocol.Report) {
	s.peer.links, s.peer.workDelay, s.peer.unrunnableRooms = report.Links, report.WorkDelay, report.UnrunnableRooms
	s.peer.isUnready, s.peer.diskHistory, s.peer.hasRecentLoss = report.IsUnready, report.DiskHistory, report.HasRecentLoss
	s.peer.histories = report.Histories
	s.peer.unmergedCommits = report.AcknowledgedCommits
	s.peer.lacksReplicaSpace = report.LacksReplicaSpace
	s.peer.hasCorruptState = report.HasCorruptState
	s.peer.quarantinedPaths = report.QuarantinedPaths
	s.peer.absentStores = report.AbsentStores
	s.peer.controller = report.Controller
	s.peer.clusterRecord, s.peer.recordError = report.ClusterRecord, report.RecordError
	s.peer.gatewayRoster = report.GatewayRoster
	s.peer.laggingPeers = report.LaggingPeers
	s.peer.awaitedHosts = report.AwaitedHosts
	s.peer.rolloutRooms = report.RolloutRooms
	s.peer.reloadError = report.ReloadError
	s.peer.outputKiBPerSecond = report.OutputKiBPerSecond
	if report.Turns != nil {
		s.peer.turnHealth = *report.Turns
	}
	switch {
	case report.Host != nil:
		s.peer.host, s.peer.cpuPermille = *report.Host, report.Host.CPUPermille
	case report.Gateway != nil:
		s.peer.gateway = *report.Gateway
	case report.Store != nil:
		s.peer.store, s.peer.cpuPermille = *report.Store, report.StoreCPUPermille
	}
}

// sendOrder sends order to p and calls done once, immediately if p is disconnected.
func (p *peer) sendOrder(order protocol.Order, done func(body []byte, err error)) {
	s := p.session
	if s == nil {
		done(nil, newRetryableError("%s %q is not connected", p.Role, p.ID))
		return
	}
	if s.orderCallbacks == nil {
		s.orderCallbacks = make(map[uint64]func([]byte, error))
	}
	s.lastOrderID++
	order.ID = s.lastOrderID
	timer := s.controller.loop.AfterFunc(orderTimeout, func() {
		s.finishOrder(order.ID, nil, fmt.Errorf("%s %q %w", p.Role, p.ID, errOrderTimeout))
	})
	s.orderCallbacks[order.ID] = func(body []byte, err error) {
		timer.Stop()
		done(body, err)
	}
	s.link.Send(&order)
}

func (s *session) finishOrder(id uint64, body []byte, err error) {
	if callback := s.orderCallbacks[id]; callback != nil && !s.controller.isClosed {
		delete(s.orderCallbacks, id)
		callback(body, err)
	}
}
