package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const statusPollInterval = 250 * time.Millisecond

// cluster is the set of machines, and an operator who watches their status.
type cluster struct {
	sim      *simulation
	shape    shape
	machines []*machine
	operator *admin.Client

	status      admin.Status
	statusError error
	// statusTime is when status was requested, and changeTime when a fault last began or ended.
	statusTime, changeTime env.Instant
}

func newCluster(s *simulation) *cluster {
	c := &cluster{sim: s, shape: drawShape(s.random, s.profile)}
	c.shape.hasMailboxes, c.shape.hasCopyableRooms = s.profile.sendsMessages, s.profile.copiesRooms
	s.world.Network.Latency = c.shape.networkLatency
	s.world.Network.WindowSize = c.shape.tcpWindowSize
	c.addMachines(protocol.RoleController, c.shape.controllerCount)
	c.addMachines(protocol.RoleStore, c.shape.storeCount)
	c.addMachines(protocol.RoleHost, c.shape.hostCount)
	if s.profile.movesSockets || s.profile.keepsSessionsOpen {
		c.shape.gatewayCount = max(c.shape.gatewayCount, 2)
	}
	c.addMachines(protocol.RoleGateway, c.shape.gatewayCount)
	c.operator = &admin.Client{Loop: s.world.NewProcess("operator"), Controllers: c.listAddresses(protocol.RoleController)}
	return c
}

func (c *cluster) addMachines(role protocol.Role, count int) {
	for range count {
		c.machines = append(c.machines, newMachine(c, role, len(c.listMachines(role))))
	}
}

func (c *cluster) listMachines(roles ...protocol.Role) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !slices.Contains(roles, m.role) })
}

func (c *cluster) listAddresses(role protocol.Role) (addresses []string) {
	for _, m := range c.listMachines(role) {
		addresses = append(addresses, m.getAddress())
	}
	return addresses
}

// findMachine returns nil for the machines of the clients and the operator.
func (c *cluster) findMachine(name string) *machine {
	if index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.name == name }); index >= 0 {
		return c.machines[index]
	}
	return nil
}

func (c *cluster) startMachines() {
	for _, m := range c.machines {
		m.startProcess()
	}
	request := admin.InitRequest{StoreCount: c.shape.storeCount, ShardCount: c.shape.shardCount}
	admin.Start(c.operator, admin.Init, request, recoveryTimeout, func(_ admin.InitResult, err error) {
		if err != nil {
			c.sim.recordViolation("init: %w", err)
		}
		c.pollStatus()
	})
}

func (c *cluster) killMachines() {
	for _, m := range c.machines {
		m.killProcess()
	}
}

func (c *cluster) pollStatus() {
	requestTime := c.sim.world.Now()
	admin.Start(c.operator, admin.GetStatus, struct{}{}, time.Second, func(status admin.Status, err error) {
		c.status, c.statusError, c.statusTime = status, err, requestTime
		c.operator.Loop.AfterFunc(statusPollInterval, c.pollStatus)
		if c.sim.faults.haveEnded {
			c.confirmDisksIfNeeded()
		}
	})
}

// confirmDisksIfNeeded acts as the operator after a quorum has rebooted while a voter was missing. It vouches for every disk that is current.
func (c *cluster) confirmDisksIfNeeded() {
	if !slices.ContainsFunc(c.status.Shards, func(shard admin.ShardStatus) bool {
		return strings.Contains(strings.Join(shard.WaitReasons, ""), "had been missing")
	}) {
		return
	}
	var request admin.ConfirmDisksRequest
	for _, m := range c.listMachines(protocol.RoleStore) {
		if m != c.sim.faults.staleStore && m.isRunning() {
			request.Stores = append(request.Stores, protocol.NodeID(m.name))
		}
	}
	c.sim.logger.Info("confirming disks", "stores", request.Stores)
	admin.Start(c.operator, admin.ConfirmDisks, request, time.Second, func(admin.ConfirmDisksResult, error) {}) // The next status repeats it.
}

// recordChange makes isHealthy wait for a status that reflects what has just happened.
func (c *cluster) recordChange() { c.changeTime = c.sim.world.Now() }

// isHealthy reports whether an operator would see nothing wrong.
func (c *cluster) isHealthy() bool {
	const reportDelay = 600 * time.Millisecond // for a change to reach the controller
	return c.statusTime.Sub(c.changeTime) > reportDelay && c.statusError == nil &&
		c.status.IsActive && len(c.status.Problems) == 0 &&
		!slices.ContainsFunc(c.machines, func(m *machine) bool { return m.checkReady() != nil })
}

func (c *cluster) describeProblems() string {
	problems := slices.Clone(c.status.Problems)
	if c.statusError != nil {
		problems = append(problems, c.statusError.Error())
	}
	for _, m := range c.machines {
		if err := m.checkReady(); err != nil {
			problems = append(problems, fmt.Sprintf("%s is not ready: %v", m.name, err))
		}
	}
	return fmt.Sprintf("problems: %q", problems)
}
