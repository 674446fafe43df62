package sim

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	minFaultDuration = 10 * time.Millisecond
	maxFaultDuration = 10 * time.Second

	// maxOutagePause allows for the gateway's timer resolution and the network.
	maxOutagePause = protocol.HandoffDeadline + 200*time.Millisecond
	// These limits apply in every profile. Clients are at most 5 ms from their gateways.
	maxHandoffPause = protocol.HandoffDeadline + 50*time.Millisecond
	maxStall        = protocol.StallTimeout + 50*time.Millisecond
)

// profile is a family of fault schedules, with what the cluster promises under it.
type profile struct {
	name string
	// sendsMessages adds the workload of messageClient, and copiesRooms that of copyClient.
	sendsMessages, copiesRooms bool
	// restoresRooms adds a restoreOperator and a versionClient.
	restoresRooms bool
	// checksPresence adds the workload of presenceClient.
	checksPresence bool
	// faults are drawn uniformly, for machines of roles.
	faults []fault
	roles  []protocol.Role
	// keepsSocketsOpen says that no socket may close. A fault then begins only while
	// the cluster is healthy; otherwise faults overlap freely.
	keepsSocketsOpen bool
	// keepsSessionsOpen is like keepsSocketsOpen, for the sockets of roomd.v1 clients.
	keepsSessionsOpen bool
	// movesSockets rebalances gateways throughout. With this or keepsSessionsOpen, there are at least two.
	movesSockets bool
	// losesConnections makes the clients' own networks fail throughout.
	losesConnections bool
	// maxOutboxBytes, unless zero, is that of every host.
	maxOutboxBytes int
	// maxPause, if set, bounds every wait of an open socket, apart from the stalls of its room's owner.
	maxPause time.Duration
	// hasLastingFault makes the first fault begin within a second, and last until the load ends.
	hasLastingFault bool
	// aimsAtAppends also freezes leaders whose entry is about to reach a follower.
	aimsAtAppends bool
}

var (
	serverRoles = []protocol.Role{protocol.RoleHost, protocol.RoleStore, protocol.RoleController}
	allRoles    = append([]protocol.Role{protocol.RoleGateway}, serverRoles...)

	singleFaults = []fault{killFault, powerLossFault, pauseFault, isolationFault, resetFault, restartFault, clockStepFault}
	outageFaults = []fault{killFault, powerLossFault, pauseFault, isolationFault}
	diskFaults   = []fault{staleDiskFault, staleQuorumFault, copiedDiskFault, lostStoreFault}
	allFaults    = slices.Concat(singleFaults, []fault{
		oneWayIsolationFault, brokenRouteFault, partitionFault, delayFault, slowDiskFault, fullDiskFault,
		staleDiskFault, staleQuorumFault, copiedDiskFault, totalPowerLossFault, storeSetFault,
	})

	profiles = []profile{
		{name: "deploy", faults: []fault{restartFault}, roles: serverRoles, keepsSocketsOpen: true, maxPause: protocol.HandoffDeadline},
		{name: "single", faults: singleFaults, roles: serverRoles, keepsSocketsOpen: true, maxPause: protocol.HandoffDeadline},
		{name: "outage", faults: outageFaults, roles: []protocol.Role{protocol.RoleHost, protocol.RoleController}, maxPause: maxOutagePause},
		{name: "disks", faults: diskFaults, roles: []protocol.Role{protocol.RoleStore}},
		{name: "hosts", faults: allFaults, roles: []protocol.Role{protocol.RoleHost, protocol.RoleGateway}},
		{name: "stores", faults: allFaults, roles: []protocol.Role{protocol.RoleStore}},
		{name: "combined", faults: allFaults, roles: allRoles},
		{name: "combined", faults: allFaults, roles: allRoles},
	}
)

// handoffSteps are the messages at which a fault can be aimed.
var handoffSteps = []protocol.MessageType{
	protocol.TypeHandoffOffer, protocol.TypeHandoffAdmission, protocol.TypeHandoffChunk, protocol.TypeHandoffCopied,
	protocol.TypeHandoffCommit, protocol.TypeDetach, protocol.TypeAttach, protocol.TypeAttached,
}

type faultState struct {
	isEnabled, haveEnded bool
	count, activeCount   int
	repairs              []func()
	// trigger is the type of the message whose sender or receiver gets the next fault, or zero.
	trigger protocol.MessageType
	// hasFrozenLeader is set from the trigger of a freezeFault until its store has reconnected.
	hasFrozenLeader bool
	// staleStore may still lack data that it had acknowledged. Until it has been
	// repaired no other store restarts, because the shard would then wait for an operator.
	staleStore     *machine
	staleDiskCount int64
	// storesWithDiskFault lists the stores whose disks have lost data at any time.
	storesWithDiskFault []*machine
}

func (s *simulation) beginFaults() {
	s.faults.isEnabled = true
	for _, m := range s.cluster.machines {
		m.disk.takeBackup()
	}
	s.repeatDuringFaults(chooseRandom(s.random, 50*time.Millisecond, 400*time.Millisecond, 2*time.Second), s.moveRandomRoom)
	if s.profile.movesSockets {
		s.repeatDuringFaults(chooseRandom(s.random, 30*time.Millisecond, 300*time.Millisecond), s.rebalanceRandomGateway)
	}
	if s.profile.hasLastingFault {
		s.world.AfterFunc(s.drawDuration(100*time.Millisecond, time.Second), func() { s.injectFault(chooseRandom(s.random, s.cluster.machines...)) })
		return
	}
	s.repeatDuringFaults(2*time.Second, func() { chooseRandom(s.random, s.cluster.listMachines(protocol.RoleStore)...).disk.takeBackup() })
	s.repeatDuringFaults(chooseRandom(s.random, 300*time.Millisecond, time.Second, 2*time.Second), func() {
		if s.faults.trigger == 0 && s.random.IntN(3) == 0 {
			s.faults.trigger = chooseRandom(s.random, handoffSteps...)
		} else {
			s.injectFault(chooseRandom(s.random, s.cluster.listMachines(s.profile.roles...)...))
		}
	})
}

func (s *simulation) endFaults() {
	s.logger.Info("ending all faults")
	s.faults.isEnabled, s.faults.haveEnded = false, true
	for _, repair := range s.faults.repairs {
		repair()
	}
}

func (s *simulation) repeatDuringFaults(meanInterval time.Duration, action func()) {
	s.world.AfterFunc(time.Duration(s.random.ExpFloat64()*float64(meanInterval)), func() {
		if s.faults.isEnabled {
			action()
			s.repeatDuringFaults(meanInterval, action)
		}
	})
}

func (s *simulation) moveRandomRoom() {
	if len(s.monitor.roomIDs) > 0 {
		request := admin.MoveRequest{Room: chooseRandom(s.random, s.monitor.roomIDs...)}
		admin.Start(s.cluster.operator, admin.Move, request, time.Second, func(result admin.MoveResult, err error) {
			s.logger.Info("move", "room", request.Room, "result", result, "error", err)
		})
	}
}

// checkTrigger runs just before a message is delivered.
func (s *simulation) checkTrigger(messageType protocol.MessageType, sender, receiver *machine) {
	if messageType == s.faults.trigger {
		s.faults.trigger = 0
		target, delay := chooseRandom(s.random, sender, receiver), chooseRandom(s.random, 0, s.drawDuration(time.Microsecond, 10*time.Millisecond))
		s.world.AfterFunc(delay, func() { s.injectFault(target) })
	}
}

func (s *simulation) injectFault(target *machine) {
	state, isHealthy := &s.faults, s.cluster.isHealthy()
	if isHealthy && state.activeCount == 0 {
		state.staleStore = nil
	}
	if !state.isEnabled || !slices.Contains(s.profile.roles, target.role) ||
		(s.profile.keepsSocketsOpen || s.profile.keepsSessionsOpen) && (!isHealthy || state.activeCount > 0) {
		return
	}
	applicable := slices.DeleteFunc(slices.Clone(s.profile.faults), func(f fault) bool {
		return f.appliesTo != nil && !f.appliesTo(s, target)
	})
	if len(applicable) == 0 {
		return
	}
	chosen := chooseRandom(s.random, applicable...)
	duration := s.drawDuration(chosen.getMinDuration(), maxFaultDuration)
	if s.profile.hasLastingFault {
		s.profile.name += " " + chosen.name
		duration = faultPhaseDuration
	}
	s.beginFault(chosen, target, duration)
}

func (s *simulation) beginFault(chosen fault, target *machine, duration time.Duration) {
	state := &s.faults
	s.logger.Info("fault begins", "fault", chosen.name, "target", target.name, "duration", duration)
	state.count++
	state.activeCount++
	s.cluster.recordChange()
	undo := chosen.inject(s, target)
	repair := sync.OnceFunc(func() {
		s.logger.Info("fault ends", "fault", chosen.name, "target", target.name)
		state.activeCount--
		s.cluster.recordChange()
		if undo != nil {
			undo()
		}
	})
	if undo == nil {
		duration = 0
	}
	state.repairs = append(state.repairs, repair)
	s.world.AfterFunc(duration, repair)
}

// drawDuration is log-uniform, so that every timeout in the range is approached from both sides.
func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), s.random.Float64())).Truncate(time.Microsecond)
}
