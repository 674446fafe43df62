// Package controller implements the role that maintains the cluster's view.
//
// Several controllers run. Each stores only a small [record.Record], as evidence against old disks. Every node heartbeats to all of
// them, so each has a current failure detector and learns from the stores where
// the system shard is. The controller that owns [protocol.SystemRoom] is active.
// It commits each view to that room before it publishes it, so the store fences a
// stale controller exactly as it fences a stale host.
//
// The active controller is a reconciler. On each tick it compares the view with
// what the nodes report, and commits the differences as one delta. Everything that
// must survive a takeover is in the view, and its work grows with the number of
// nodes and shards, never with rooms or sockets.
//
//	session -> clusterState -> draft -> system room -> nodes
//
// The Controller does the I/O, clusterState holds what the nodes have reported, and a draft
// derives the next view from that, with the policies in diagnosis, shardlayout and loadbalance.
// An election decides when to take over, and adminServer answers operators.
package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// tickInterval is also the shortest time between two views.
const tickInterval = diagnosis.TickInterval

// Config configures a controller. Zero values mean the defaults.
type Config struct {
	node.Config
	// FS holds DataDir. Nil means the operating system's file system.
	FS vfs.FS
	// DataDir has the controller's record. It is created if it is missing.
	DataDir string
	// HostTimeout is the heartbeat age at which a host is removed. It grows to at
	// most twice this value while heartbeats or the controller itself run late, or nodes look for relays.
	HostTimeout time.Duration
	// GatewayTimeout is the heartbeat age at which a gateway is removed.
	GatewayTimeout time.Duration
	// StoreReplaceDelay is the heartbeat age at which a store's replicas are replaced.
	StoreReplaceDelay time.Duration
	// DisableLoadShedding stops the controller from moving rooms to balance load.
	DisableLoadShedding bool
	// StartsWithCountedEpochs gives a new cluster the epochs of one that an earlier release has created. Only the simulator sets it.
	StartsWithCountedEpochs bool
}

// DefaultConfig returns the default tuning values.
func DefaultConfig() Config {
	return Config{HostTimeout: diagnosis.DefaultHostTimeout, GatewayTimeout: 30 * time.Second, StoreReplaceDelay: time.Minute}
}

func (c *Config) applyDefaults() error {
	defaults := DefaultConfig()
	c.HostTimeout = cmp.Or(c.HostTimeout, defaults.HostTimeout)
	c.GatewayTimeout = cmp.Or(c.GatewayTimeout, defaults.GatewayTimeout)
	c.StoreReplaceDelay = cmp.Or(c.StoreReplaceDelay, defaults.StoreReplaceDelay)
	if c.FS == nil {
		c.FS = vfs.Default
	}
	checkTimeout := func(name string, timeout time.Duration) error {
		if timeout < diagnosis.SuspicionTimeout {
			return fmt.Errorf("%s is %v, below the minimum of %v", name, timeout, diagnosis.SuspicionTimeout)
		}
		return nil
	}
	return errors.Join(
		checkTimeout("HostTimeout", c.HostTimeout),
		checkTimeout("GatewayTimeout", c.GatewayTimeout),
		checkTimeout("StoreReplaceDelay", c.StoreReplaceDelay),
	)
}

// Controller is a running controller. It must be used only on its loop.
type Controller struct {
	loop     env.Loop
	config   Config
	endpoint *link.Endpoint
	// agentConfig lists only the other controllers.
	agentConfig node.Config
	// agent shows the other controllers that this one is alive, and receives their views.
	agent      *membership.Agent
	store      *storeclient.Client
	witness    *witness.Witness
	recordFile *record.File
	metrics    *metrics
	ticker     env.Timer
	lastTick   env.Instant
	isClosed   bool
	stopState  node.StopState

	cluster    *clusterState
	election   election
	systemRoom systemroom.Client
	admin      adminServer
}

var _ node.Node = (*Controller)(nil)

// Start starts a controller, as a standby.
func Start(loop env.Loop, config Config) (*Controller, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	identity := protocol.Identity{Node: config.ID, Role: protocol.RoleController, Incarnation: protocol.NewIncarnation(loop.Rand())}
	c := &Controller{
		loop:     loop,
		config:   config,
		endpoint: link.NewEndpoint(loop, identity, config.LinkTLS, config.Logger),
		lastTick: loop.Now(),
		cluster:  newClusterState(&config),
	}
	if _, err := c.endpoint.Listen(config.ListenAddress, c.acceptLink); err != nil {
		c.endpoint.Close()
		return nil, err
	}
	if err := c.loadRecord(); err != nil {
		c.endpoint.Close()
		return nil, err
	}
	c.store = storeclient.New(c.endpoint)
	c.metrics = newMetrics(config.Metrics)
	c.systemRoom = systemroom.Client{Loop: loop, Store: c.store, Owner: identity.Incarnation}
	c.admin = adminServer{
		loop: loop, config: &c.config, cluster: c.cluster, election: &c.election,
		store: c.store, endpoint: c.endpoint, getStatus: c.GetStatus, retireCluster: c.retireCluster,
	}

	agentConfig := membership.Config{Config: config.Config, OnView: c.learnControllerView}
	agentConfig.BuildReport = c.buildReport
	agentConfig.MayJoinCluster = c.cluster.mayFollowController
	agentConfig.Controllers = slices.DeleteFunc(slices.Clone(config.Controllers), func(address string) bool {
		return address == config.AdvertiseAddress
	})
	c.agentConfig = agentConfig.Config
	c.agent = membership.StartAgent(c.endpoint, agentConfig)
	c.ticker = env.Repeat(loop, tickInterval, c.onTick)
	return c, nil
}

// IsActive reports whether the controller owns the system room, as far as it knows.
func (c *Controller) IsActive() bool { return c.election.isActive() }

// Shutdown implements [node.Node]. Closing the links makes the nodes ask a standby to take over.
func (c *Controller) Shutdown(done func(error)) {
	c.Close()
	c.loop.Defer(func() { done(nil) })
}

// Close releases the controller's resources at once.
func (c *Controller) Close() {
	c.isClosed, c.election.term = true, nil
	c.ticker.Stop()
	c.agent.Close()
	c.store.Close()
	c.endpoint.Close()
	c.recordFile.Close()
	for _, p := range c.cluster.peers.all {
		p.exit.resetProbe()
	}
}

func (c *Controller) acceptLink(l *link.Link) link.Handler {
	switch l.Peer().Role {
	case protocol.RoleAdmin:
		return c.admin.acceptLink(l)
	case protocol.RoleMonitor:
		return c.cluster.evidence.AcceptLink(c.loop, l.Peer().Node)
	default:
		return &session{controller: c, link: l}
	}
}

func (c *Controller) onTick() {
	now := c.loop.Now()
	c.cluster.peers.removeStalePeers(now)
	c.cluster.observer.IsBeingRerouted = now.Sub(c.endpoint.GetLastRelayedHandshake()) < c.config.HostTimeout
	c.cluster.recordTick(now, now.Sub(c.lastTick)-tickInterval)
	c.lastTick = now
	if c.cluster.updateDirectory() && c.cluster.view != nil {
		c.store.SetView(c.cluster.buildStoreRoutes())
	}
	c.updateClusterChoice()
	c.cluster.updateGatewayRoster()
	c.saveRecord()
	for _, store := range c.cluster.directory.stores {
		store.session.sendDirectory(&c.cluster.directory)
	}
	for _, p := range c.cluster.peers.all {
		p.probeIfDisconnected(c.endpoint)
	}
	if source := c.cluster.findNewerViewSource(); source != nil && !source.session.isViewRequested {
		source.session.isViewRequested = true
		source.session.link.Send(&protocol.ViewRequest{})
	}
	if t := c.election.term; t == nil {
		c.considerTakeover()
	} else {
		t.ConfirmEpoch(func() { c.endTerm(t, "the system room has another owner") })
		c.reconcileView(t)
	}
	if c.config.Metrics != nil && c.cluster.view != nil && now.Sub(c.metrics.lastUpdate) >= gaugeInterval {
		c.metrics.lastUpdate = now
		c.metrics.setGauges(c.GetStatus())
	}
}

// learnView adopts a view that another controller created, if it is newer.
func (c *Controller) learnView(view *membership.View) {
	if view.Version <= c.cluster.getVersion() || c.cluster.isForeignCluster(view.Cluster) {
		return
	}
	if c.cluster.view == nil {
		c.discardUnmaintainedEvidence(view.Cluster)
	}
	c.endTerm(c.election.term, "another controller has published a view")
	c.setView(view)
}

func (c *Controller) setView(view *membership.View) {
	c.cluster.view = view
	if c.cluster.isClusterConfirmed {
		c.endpoint.SetView(view.View, &c.agentConfig)
	}
	c.cluster.peers.setView(view, c.loop.Now())
	c.store.SetView(c.cluster.buildStoreRoutes())
}
