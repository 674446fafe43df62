// Package membership is a node's side of cluster membership: the [Agent] that
// heartbeats to the controllers, and the indexed [View] that it delivers.
//
// Every view is committed before it is published, so an agent accepts a newer
// view from any controller. The active controller pushes deltas, and an agent
// that has missed one asks for a snapshot.
package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	// HeartbeatInterval is the time between a node's heartbeats to each controller. In
	// a large cluster, a node skips those on which no failure detection depends.
	HeartbeatInterval = 100 * time.Millisecond
	// ReportInterval is the time between calls to [Config.BuildReport].
	ReportInterval = 2 * HeartbeatInterval
	// leaveTimeout bounds Leave. A node that exits unannounced is detected as failed.
	leaveTimeout = time.Second
)

// Config configures an [Agent]. Callbacks run on the endpoint's loop, never from
// within a method of the Agent. Each may be nil.
type Config struct {
	node.Config
	// RoomTypes lists what a host can run.
	RoomTypes []protocol.RoomType
	// IsCanary asks for [protocol.Member.IsCanary].
	IsCanary bool
	// LoopCount is a gateway's number of event loops.
	LoopCount int
	// InitialView is the view that a store has persisted, or nil. It is not passed to OnView.
	InitialView *protocol.View

	// BuildReport returns the node's condition, which the agent may modify until the next call.
	BuildReport func() protocol.Report
	// MayJoinCluster is asked before the first view, which determines the node's cluster for good. A refused view is requested again.
	MayJoinCluster func(protocol.ClusterID) bool
	// OnView delivers views in increasing order, possibly with gaps. The first
	// ones do not list this node.
	OnView func(*View)
	// OnRemoved reports that the incarnation has ended. The endpoint already has
	// the next one, and the node must drop all that it held under the old one.
	// OnView follows, and the agent then rejoins unless it has requested a drain.
	OnRemoved func(next protocol.Incarnation)
	// OnOrder executes order and calls reply once, at any later time or at once.
	OnOrder func(order *protocol.Order, reply func(body []byte, err error))
	// ClaimOwnership returns the content of a host's [protocol.OwnershipClaim]. It also runs within methods of the Agent.
	ClaimOwnership func() (movedRooms protocol.RoomDigests, isClaimed bool)
	// ListUnconfirmedHosts returns a gateway's [protocol.Heartbeat.UnconfirmedHosts].
	ListUnconfirmedHosts func() []protocol.Incarnation
	// OnConfirmations replaces a gateway's relayed confirmations. Their ages count from requestTime.
	OnConfirmations func(requestTime env.Instant, confirmations []protocol.RelayedConfirmation)
	// OnStoreDirectory gives a store the content of a [protocol.StoreDirectory].
	OnStoreDirectory func(stores []protocol.Member)
	// OnFaultyStores gives a store the [protocol.StoreDirectory.FaultyStores] of all connected controllers.
	OnFaultyStores func(stores []protocol.NodeID)
	// OnAttestation gives a store the answer of the controller at address to its [protocol.DiskHistory].
	OnAttestation func(address string, attestation *protocol.Attestation)
	// OnAcknowledgedCommits gives a store what the hosts have reported to a controller.
	OnAcknowledgedCommits func(*protocol.AcknowledgedCommits)
	// OnForcedRecoveries delivers each forced recovery once, including those that preceded the process.
	// It also runs within [Agent.AddRecoveries].
	OnForcedRecoveries func(added protocol.ForcedRecoveries)
}

// Agent maintains a node's membership. It must be used only on its endpoint's loop.
type Agent struct {
	loop        env.Loop
	endpoint    *link.Endpoint
	config      Config
	metrics     metrics
	controllers []*controllerLink
	ticker      env.Timer
	loopSampler *peerhealth.LoopSampler
	loopDelay   time.Duration
	tickCount   int

	report        protocol.Report
	encodedReport []byte
	unrunnable    unrunnableRooms
	linkHealth    protocol.LinkHealth
	output        outputMeter
	// unconfirmedHosts is the result of Config.ListUnconfirmedHosts at the last tick.
	unconfirmedHosts []protocol.Incarnation

	view            *View
	recoveries      protocol.ForcedRecoveries
	unlistedThrough protocol.ViewVersion
	intent          protocol.Intent
	// inheritedState is the state in which the previous incarnation was removed.
	inheritedState   protocol.MemberState
	lastConfirmed    env.Instant
	lastActiveAck    env.Instant // as lastConfirmed, whether or not the node was a member
	activeController *controllerLink
	// unansweredTicks counts the heartbeats since an active controller answered.
	unansweredTicks int
	notice          string
	onLeft          func()
}

// StartAgent starts to heartbeat under the identity of endpoint, which must have
// an incarnation. The agent sets the endpoint's cluster and later incarnations.
func StartAgent(endpoint *link.Endpoint, config Config) *Agent {
	a := &Agent{loop: endpoint.Loop(), endpoint: endpoint, config: config, metrics: newMetrics(config.Metrics), unrunnable: unrunnableRooms{}}
	if config.InitialView != nil {
		a.setView(config.InitialView)
		// A decommissioned store that restarts must not be given shards again.
		if previous := a.view.FindByID(endpoint.Identity().Node); previous != nil && previous.State == protocol.MemberDraining {
			a.inheritedState = previous.State
		}
	}
	for _, address := range config.Controllers {
		a.controllers = append(a.controllers, &controllerLink{agent: a, address: address})
	}
	a.loopSampler = peerhealth.StartLoopSampler(a.loop)
	a.ticker = env.Repeat(a.loop, HeartbeatInterval, a.onTick)
	a.ticker.Reset(0)
	return a
}

// View returns the newest view, or nil before the first.
func (a *Agent) View() *View { return a.view }

// Incarnation returns the node's current incarnation.
func (a *Agent) Incarnation() protocol.Incarnation { return a.endpoint.Identity().Incarnation }

// Self returns this incarnation's entry in the newest view, or nil if it is not a member.
func (a *Agent) Self() *protocol.Member {
	if a.view == nil {
		return nil
	}
	return a.view.FindByIncarnation(a.Incarnation())
}

// IsDegraded reports whether the newest view lists this incarnation as [protocol.MemberDegraded].
func (a *Agent) IsDegraded() bool {
	self := a.Self()
	return self != nil && self.State == protocol.MemberDegraded
}

// LastConfirmed returns the latest time at which the active controller is known
// to have counted this incarnation as a member, or zero.
func (a *Agent) LastConfirmed() env.Instant { return a.lastConfirmed }

// GetLoopDelay returns what the lateness of the agent's loop has recently added to a round trip through it.
func (a *Agent) GetLoopDelay() time.Duration { return a.loopDelay }

// Notice returns the controller's reason for not granting admission or a drain, or "".
func (a *Agent) Notice() string { return a.notice }

// CheckReady returns nil if the node is a member that no lasting fault has degraded, or else the reason.
func (a *Agent) CheckReady() error {
	if a.Self() != nil && (!a.IsDegraded() || a.notice == "") {
		return nil
	}
	if a.notice != "" {
		return errors.New(a.notice)
	}
	if a.isAwaitingRolloutFormat() {
		return fmt.Errorf("a canary host needs stored format %d, and the cluster has format %d; upgrade all other nodes first", protocol.FormatRollouts, a.view.Format)
	}
	for _, controller := range a.controllers {
		if controller.lastError != nil {
			return fmt.Errorf("waiting for admission: controller %s: %w", controller.address, controller.lastError)
		}
	}
	return errors.New("waiting for admission by the active controller")
}

// isAwaitingRolloutFormat reports whether the node is a canary that must not ask for admission, because an older node would treat it as a regular host.
func (a *Agent) isAwaitingRolloutFormat() bool {
	return a.config.IsCanary && a.view != nil && a.view.Format < protocol.FormatRollouts
}

// ControllerState is what an agent knows of the controller at one of its addresses.
type ControllerState struct {
	Address string
	// ID is empty if the controller has never answered.
	ID                    protocol.NodeID
	IsAnswering, IsActive bool
}

// ListControllers returns the state of each controller in the configuration.
func (a *Agent) ListControllers() (states []ControllerState) {
	for _, c := range a.controllers {
		states = append(states, ControllerState{
			Address: c.address, ID: c.id, IsAnswering: c.id != "" && c.lastError == nil,
			IsActive: c == a.activeController && !a.needsController(),
		})
	}
	return states
}

// RequestDrain asks to be marked [protocol.MemberDraining], until a view grants it.
func (a *Agent) RequestDrain() {
	a.intent = max(a.intent, protocol.IntentDrain)
	a.loop.Defer(func() {
		a.sendReport() // admission depends on the room count
		a.sendHeartbeats()
	})
}

// Leave asks for removal from the view, or for a store, to be marked down. It
// closes the agent and calls done once that is committed, or after a second.
func (a *Agent) Leave(done func()) {
	a.intent, a.onLeft = protocol.IntentLeave, done
	a.sendHeartbeats()
	if a.Self() == nil {
		a.loop.Defer(a.finishLeave)
	} else {
		a.loop.AfterFunc(leaveTimeout, a.finishLeave)
	}
}

// ReportNow sends a report without waiting for the next interval.
func (a *Agent) ReportNow() { a.loop.Defer(a.sendReport) }

// NoteVersion tells the agent that a peer has seen version, so that it fetches
// that view without waiting for the next heartbeat. It is cheap to call often.
func (a *Agent) NoteVersion(version protocol.ViewVersion) {
	if version <= a.getVersion() {
		return
	}
	for _, controller := range a.controllers {
		isSource := controller == a.activeController || controller.countSkippableTicks() == 0
		if isSource && a.loop.Now().Sub(controller.lastHeartbeat) >= HeartbeatInterval/10 {
			controller.sendHeartbeat()
		}
	}
}

// ForgetCluster lets a controller's agent join another cluster. It takes a new incarnation, which ends every link of the endpoint.
func (a *Agent) ForgetCluster() {
	for _, controller := range a.controllers {
		controller.closeLink()
	}
	a.view, a.recoveries, a.activeController = nil, nil, nil
	a.endpoint.SetView(&protocol.View{}, &a.config.Config)
	a.endpoint.Reincarnate(protocol.NewIncarnation(a.loop.Rand()))
}

// Close stops the agent. It leaves the endpoint open.
func (a *Agent) Close() {
	a.ticker.Stop()
	a.loopSampler.Stop()
	for _, controller := range a.controllers {
		controller.closeLink()
	}
	a.controllers, a.onLeft = nil, nil
}

func (a *Agent) finishLeave() {
	if done := a.onLeft; done != nil {
		a.Close()
		done()
	}
}

func (a *Agent) getVersion() protocol.ViewVersion {
	if a.view == nil {
		return 0
	}
	return a.view.Version
}

func (a *Agent) needsController() bool { return a.unansweredTicks >= controllerTimeoutTicks }

func (a *Agent) onTick() {
	isReportDue := a.tickCount%int(ReportInterval/HeartbeatInterval) == 0
	if a.tickCount%int(peerhealth.WindowDuration/HeartbeatInterval) == 0 {
		a.linkHealth = a.endpoint.Health().EndWindow()
		a.loopDelay = a.loopSampler.EndWindow()
		a.linkHealth.Typical.Delay = max(a.linkHealth.Typical.Delay, a.loopDelay)
	}
	if isReportDue {
		a.output.recordTotal(a.endpoint.CountWrittenBytes(), a.loop.Now())
	}
	a.tickCount++
	a.unansweredTicks++
	a.metrics.links.Set(float64(a.endpoint.LinkCount()))
	for _, controller := range a.controllers {
		isReportDue = controller.maintainLink() || isReportDue
	}
	if isReportDue {
		a.updateReport()
	}
	if a.config.ListUnconfirmedHosts != nil {
		a.unconfirmedHosts = a.config.ListUnconfirmedHosts()
	}
	for _, controller := range a.controllers {
		controller.sendHeartbeatIfDue()
	}
}

func (a *Agent) sendHeartbeats() {
	for _, controller := range a.controllers {
		controller.sendHeartbeat()
	}
}

func (a *Agent) sendReport() {
	a.updateReport()
	for _, controller := range a.controllers {
		controller.sendReport()
	}
}

func (a *Agent) updateReport() {
	if a.config.BuildReport == nil || len(a.controllers) == 0 {
		return
	}
	report := a.config.BuildReport()
	report.Links, report.UnrunnableRooms = a.linkHealth, a.unrunnable.listRooms(a.loop.Now())
	report.HasRecentLoss = a.endpoint.Health().HasRecentLoss()
	report.ReloadError = a.config.DescribeReloadError()
	if report.Host != nil || report.Store != nil {
		report.OutputKiBPerSecond = a.output.kibPerSecond
	}
	if report.Store != nil {
		report.Store.Compact()
	}
	a.report, a.encodedReport = report, wire.Append(nil, &report)
}

// isTrusted reports whether a snapshot may become the node's view, if it is newer.
func (a *Agent) isTrusted(view *protocol.View) bool {
	return a.view != nil || a.config.MayJoinCluster == nil || a.config.MayJoinCluster(view.Cluster)
}

// acceptView installs view if it is a newer view of the node's cluster.
func (a *Agent) acceptView(view *protocol.View) {
	if cluster := a.endpoint.Identity().Cluster; view.Version <= a.getVersion() || cluster != 0 && cluster != view.Cluster {
		return
	}
	// A view that the agent skipped may have listed an incarnation that asked to join.
	previous := a.Self()
	wasMember := previous != nil
	mayHaveBeenMember := wasMember || a.unlistedThrough != 0 && view.Version > a.unlistedThrough+1
	wasListedStore := a.isListedStore()
	a.setView(view)

	switch self := a.Self(); {
	case a.intent == protocol.IntentLeave && (self == nil || self.State == protocol.MemberDown):
		a.finishLeave()
		return
	case self != nil:
		if !wasMember {
			a.unlistedThrough, a.notice, a.lastConfirmed = 0, "", a.lastActiveAck
		}
	case wasListedStore && !a.isListedStore():
		// Only decommissioning removes a store's ID. The store may have missed every view that listed it as draining.
		a.inheritedState = protocol.MemberDraining
		a.changeIncarnation()
	case mayHaveBeenMember:
		if wasMember {
			a.inheritedState = previous.State
		}
		a.changeIncarnation()
	case a.unlistedThrough != 0:
		a.unlistedThrough = view.Version
	}
	if a.config.OnView != nil && len(a.controllers) > 0 {
		a.config.OnView(a.view)
	}
}

// isListedStore reports whether the node is a store whose ID is in the newest view, with any incarnation.
func (a *Agent) isListedStore() bool {
	identity := a.endpoint.Identity()
	return identity.Role == protocol.RoleStore && a.view != nil && a.view.FindByID(identity.Node) != nil
}

func (a *Agent) setView(view *protocol.View) {
	a.view = NewView(view)
	a.endpoint.SetView(view, &a.config.Config)
	a.metrics.viewVersion.Set(float64(view.Version))
	a.metrics.viewTimestamp.SetToCurrentTime()
}

func (a *Agent) changeIncarnation() {
	next := protocol.NewIncarnation(a.loop.Rand())
	a.config.Logger.Warn("removed from the cluster; taking a new incarnation",
		"view", a.view.Version, "old_incarnation", a.Incarnation(), "new_incarnation", next)
	a.unlistedThrough, a.lastConfirmed = 0, 0
	for _, controller := range a.controllers {
		controller.closeLink()
	}
	a.endpoint.Reincarnate(next)
	a.ticker.Reset(0)
	if a.config.OnRemoved != nil {
		a.config.OnRemoved(next)
	}
}

func (a *Agent) describeSelf() protocol.Member {
	identity := a.endpoint.Identity()
	return protocol.Member{
		ID: identity.Node, Role: identity.Role, Incarnation: identity.Incarnation,
		Address: a.config.AdvertiseAddress, Zone: a.config.Zone, Machine: a.config.Machine,
		Build: a.config.Build, RoomTypes: a.config.RoomTypes, State: a.inheritedState, IsCanary: a.config.IsCanary,
	}
}
