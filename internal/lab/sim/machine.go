package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/controller"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/gateway"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/lab/costlyroom"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/probe/proberoom"
	"github.com/mabrook-studio/roomd/internal/lab/schemaroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

var errNotRunning = errors.New("it is not running")

type closableNode interface {
	node.Node
	Close()
}

// machine runs one node, which it can restart.
type machine struct {
	cluster *cluster
	name    string
	zone    string
	// physicalName is the name of the physical machine, which hosts can share.
	physicalName string
	role         protocol.Role
	disk         *disk
	memory       *continuity.Buffer
	build        string
	// schemaOptions, unless it is nil, gives a host that build of the type of package schemaroom.
	schemaOptions *schemaroom.Options
	isCanary      bool

	process    *simenv.Process
	metrics    *prometheus.Registry // of the latest process
	node       closableNode         // nil while the machine is down
	isStopping bool
	startCount int

	pausedSince, isolatedSince env.Instant // zero unless the fault is active
}

func newMachine(c *cluster, role protocol.Role, index int) *machine {
	m := &machine{
		cluster: c, name: fmt.Sprintf("%s-%d", role, index), role: role, disk: newDisk(c.shape), memory: &continuity.Buffer{}, build: "first",
	}
	m.physicalName = m.name
	if role == protocol.RoleHost && c.shape.hostMachineCount > 0 {
		m.physicalName = fmt.Sprint("machine-", index%c.shape.hostMachineCount)
	}
	if role == protocol.RoleGateway && c.shape.gatewayMachineCount > 0 {
		m.physicalName = fmt.Sprint("gateway-machine-", index%c.shape.gatewayMachineCount)
	}
	if (role == protocol.RoleStore || role == protocol.RoleController) && c.shape.storeMachineCount > 0 {
		m.physicalName = fmt.Sprint("store-machine-", index%c.shape.storeMachineCount)
	}
	c.sim.world.Network.ShareInterface(m.name, m.physicalName)
	if c.shape.zoneCount > 0 {
		m.zone = fmt.Sprint("zone-", index%c.shape.zoneCount)
	}
	return m
}

func (m *machine) getAddress() string { return m.name + ":7000" }

func (m *machine) isRunning() bool { return m.node != nil }

func (m *machine) checkReady() error {
	if !m.isRunning() || m.isStopping {
		return errNotRunning
	}
	return m.node.CheckReady()
}

func (m *machine) startProcess() {
	if m.isRunning() {
		return
	}
	c := m.cluster
	c.recordChange()
	c.sim.logger.Info("starting a node", "node", m.name)
	m.startCount++
	m.process = c.sim.world.NewProcess(m.name)
	m.process.DiskLatency, m.process.ComputeLatency = c.shape.diskLatency, c.shape.computeLatency
	m.process.CPUPressure = c.shape.cpuPressure
	if phase, hasPeriod := node.LoopPhases[m.role]; hasPeriod {
		m.process.Period, m.process.Phase = c.shape.loopPeriod, phase
	}
	m.metrics = prometheus.NewRegistry()
	started, err := m.startRole(node.Config{
		ID:               protocol.NodeID(m.name),
		ListenAddress:    m.getAddress(),
		AdvertiseAddress: m.getAddress(),
		Controllers:      c.listAddresses(protocol.RoleController),
		Machine:          m.physicalName,
		DisablesRelaying: c.shape.disablesRelaying,
		Zone:             m.zone,
		Build:            m.build,
		Metrics:          m.metrics,
		Logger:           c.sim.logger.With("node", m.name),
	})
	if err != nil {
		c.sim.recordViolation("start %s: %w", m.name, err)
		return
	}
	m.node = started
}

func (m *machine) startRole(config node.Config) (closableNode, error) {
	shape := &m.cluster.shape
	switch m.role {
	case protocol.RoleController:
		return controller.Start(m.process, controller.Config{
			Config: config, FS: m.disk.mountFileSystem(), DataDir: dataDirectory,
			GatewayTimeout: shape.gatewayTimeout, StoreReplaceDelay: shape.storeReplaceDelay, StartsWithCountedEpochs: !shape.hasClockEpochs,
		})
	case protocol.RoleStore:
		if shape.storeCPUPermille != 0 {
			config.MeasureCPU = func() uint32 { return shape.storeCPUPermille }
		}
		return store.Start(m.process, store.Config{
			Config: config, FS: m.disk.mountFileSystem(), DataDir: dataDirectory, Memory: m.memory,
			CacheBytes: shape.storeCacheBytes, CheckpointBytes: shape.checkpointBytes, LogSegmentBytes: shape.logSegmentBytes,
			PruneInterval: shape.getPruneInterval(),
		})
	case protocol.RoleHost:
		types := []*roomd.Type{whiteboard.Type, proberoom.NewTypeWithClock(0, m.process.Now), costlyroom.NewType(m.process.UseCPU)}
		if shape.hasCopyableRooms {
			types = append(types, proberoom.CopyableType)
		}
		if versions := m.cluster.sim.versions; versions != nil {
			types = append(types, proberoom.NewVersionedType(versions.schema, versions))
		}
		if shape.hasMailboxes {
			types = append(types, proberoom.MailboxType)
		}
		if m.cluster.sim.profile.checksPresence {
			types = append(types, proberoom.PresenceTypes...)
		}
		if m.schemaOptions != nil {
			types = append(types, schemaroom.NewType(*m.schemaOptions))
		}
		application, err := roomd.NewApplication(types...)
		if err != nil {
			return nil, err
		}
		return host.Start(m.process, host.Config{
			Config: config, Application: application, IdleTimeout: shape.idleTimeout, MaxCacheBytes: shape.hostCacheBytes,
			IsCanary: m.isCanary, MaxOutboxBytes: m.cluster.sim.profile.maxOutboxBytes,
		})
	default:
		return gateway.Start(slices.Repeat([]env.Loop{m.process}, shape.gatewayLoopCount), gateway.Config{Config: config})
	}
}

// killProcess ends the process. The page cache survives.
func (m *machine) killProcess() {
	if m.isRunning() {
		m.process.Kill()
		m.closeNode()
	}
}

// powerOff ends the process silently, and loses writes that were not synced.
func (m *machine) powerOff() {
	m.disk.losePower(m.cluster.sim.random)
	m.memory = &continuity.Buffer{}
	if m.isRunning() {
		m.process.PowerOff()
		m.cluster.sim.recordSuspension(history.KindGatewayPause, m)
		m.closeNode()
	}
}

func (m *machine) closeNode() {
	m.cluster.recordChange()
	m.node.Close()
	m.node, m.isStopping = nil, false
}

// restartGracefully acts like SIGTERM under a supervisor.
func (m *machine) restartGracefully() { m.stopGracefully(m.startProcess) }

// stopGracefully calls done once the process has exited, unless another fault ends it first.
func (m *machine) stopGracefully(done func()) {
	if !m.isRunning() || m.isStopping {
		return
	}
	s, process, stopping := m.cluster.sim, m.process, m.node
	m.isStopping = true
	process.Post(func() {
		stopping.Shutdown(func(err error) {
			if err != nil && s.profile.keepsSocketsOpen {
				s.recordViolation("shut down %s: %w", m.name, err)
			}
			s.world.AfterFunc(0, func() {
				if m.process == process {
					m.killProcess()
					done()
				}
			})
		})
	})
}
