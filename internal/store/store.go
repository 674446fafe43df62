// Package store is the role that keeps ownership records and room state.
//
// Package replication orders the log entries of each shard, and package roomstate
// applies them. This package connects the two to the cluster: it queues and batches
// the clients' commands, answers reads, asks hosts to activate the rooms that no
// client would wake, prunes empty rooms, and stops accepting writes before disk or memory run out.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backuptable"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
	"github.com/mabrook-studio/roomd/internal/store/replication"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// keptDatabaseReplacementDelay lets the other voters learn that the last change of configuration is committed.
// It exceeds the election timeout, so a leader that cannot tell a quorum steps down first. It also
// gives the scrubs of stores that started together time to report their own corruption.
const keptDatabaseReplacementDelay = 5 * time.Second

// Store is a running store. It must be used only on its loop.
type Store struct {
	loop    env.Loop
	config  Config
	metrics *metrics

	directory *dataDirectory
	rooms     *roomstate.Machine
	endpoint  *link.Endpoint
	replicas  *replication.Node
	agent     *membership.Agent

	cluster   clusterState
	resources resourceState
	growth    growthRecord
	// leaders has the shards that this store leads.
	leaders      map[protocol.ShardID]*leader
	proposer     proposer
	largeCommits largeCommits
	loader       loader
	activator    activator
	pruner       pruner
	announcer    announcer
	// backupExports and copyExports count the snapshots that commands and hosts are reading.
	backupExports, copyExports exportLimit
	backups                    *backuptable.Table
	// keptDatabaseDeadline is when a kept corrupt database may be replaced. It is zero while a shard depends on it.
	keptDatabaseDeadline env.Instant
	// These messages are reused for every command.
	receivedRequest protocol.StoreRequest
	reply           protocol.StoreReply

	// closers release the resources above, in reverse order.
	closers        []func()
	isShuttingDown bool
}

// Start opens the data directory and starts to serve. A store that has been part of
// a cluster finds its peers and serves without a controller, except in shards of which a whole quorum has restarted.
func Start(loop env.Loop, config Config) (*Store, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.setDefaults()
	s := &Store{loop: loop, config: config, metrics: newMetrics(config.Metrics), leaders: map[protocol.ShardID]*leader{}}
	s.proposer.store, s.loader.store, s.pruner.store = s, s, s
	s.announcer.store = s
	s.largeCommits.initialize(s)
	s.backupExports.maxCount, s.copyExports.maxCount = maxExports, maxCopyExports
	s.activator = activator{store: s, hostLinks: map[protocol.Incarnation]*link.Link{}}
	if err := s.openResources(); err != nil {
		s.Close()
		return nil, err
	}
	s.joinCluster()
	s.measureDisk()
	s.closers = append(s.closers,
		s.agent.Close,
		env.Repeat(loop, diskCheckInterval, s.measureDisk).Stop,
		env.Repeat(loop, config.CheckpointInterval, s.checkpointIfDirty).Stop,
		env.Repeat(loop, activationInterval, s.activator.refillBudget).Stop,
		env.Repeat(loop, activationInterval, s.pruner.startStep).Stop,
		s.startPurges(),
	)
	return s, nil
}

// CheckReady implements [node.Node].
func (s *Store) CheckReady() error {
	err := s.checkServing()
	if paths := s.resources.quarantinedPaths; err != nil && len(paths) > 0 {
		return fmt.Errorf("%w; the store lacks disk space, and keeps the damaged files %q; deleting them is safe "+
			"if every shard has a leader and two current, intact replicas, which \"roomd status\" checks", err, paths)
	}
	return err
}

func (s *Store) checkServing() error {
	switch {
	case s.isShuttingDown:
		return errors.New("shutting down")
	case s.cluster.view == nil:
		return errors.Join(errors.New("not part of a cluster yet"), s.agent.CheckReady())
	case s.isDiskFull():
		return fmt.Errorf("the disk of %s has only %d free bytes", s.config.DataDir, s.resources.diskUsage.AvailBytes)
	}
	return s.replicas.CheckReady()
}

// Shutdown implements [node.Node]. It hands over the store's leaderships first.
func (s *Store) Shutdown(done func(error)) {
	s.isShuttingDown = true
	s.replicas.HandOverLeaderships(func() {
		s.agent.Leave(func() {
			s.Close()
			done(nil)
		})
	})
}

// Close frees the store's resources at once, without a handover.
func (s *Store) Close() {
	for _, closeResource := range slices.Backward(s.closers) {
		closeResource()
	}
	s.closers = nil
}

func (s *Store) isClosed() bool { return s.closers == nil }

func (s *Store) openResources() (err error) {
	if s.directory, s.cluster.view, err = openDataDirectory(&s.config); err != nil {
		return fmt.Errorf("data directory %s: %w", s.config.DataDir, err)
	}
	s.backups = backuptable.Open(backuptable.Config{
		Loop: s.loop, FS: s.config.FS, Directory: s.config.DataDir, Logger: s.config.Logger, Retention: changeRetention,
	})
	self := protocol.Identity{Node: s.config.ID, Role: protocol.RoleStore, Incarnation: protocol.NewIncarnation(s.loop.Rand())}
	s.endpoint = link.NewEndpoint(s.loop, self, s.config.LinkTLS, s.config.Logger)
	s.closers = append(s.closers, s.directory.close, s.endpoint.Close)
	listener, err := s.endpoint.Listen(s.config.ListenAddress, s.acceptLink)
	if err != nil {
		return err
	}
	s.config.AdvertiseAddress = cmp.Or(s.config.AdvertiseAddress, listener.Addr())
	if s.config.Memory == nil && s.cluster.view != nil {
		s.config.Memory = s.openSharedMemory(s.cluster.view.Cluster)
	}
	if err := s.loadGrowthRecord(); err != nil {
		return err
	}
	return s.openReplicas()
}

func (s *Store) openSharedMemory(cluster protocol.ClusterID) continuity.Memory {
	file, err := continuity.OpenSharedMemory(cluster, s.config.ID)
	if err != nil {
		s.config.Logger.Info("the store has no shared memory; after a restart, it will need all its peers", "error", err)
		return nil
	}
	s.closers = append(s.closers, func() { _ = file.Close() })
	return file
}

func (s *Store) openReplicas() (err error) {
	var positions []replication.Position
	s.rooms, positions, err = roomstate.Open(roomstate.Config{
		Loop:             s.loop,
		FS:               s.config.FS,
		Directory:        s.directory.getPath(roomsDirectory),
		Logger:           s.config.Logger,
		CacheBytes:       s.config.CacheBytes,
		SavePrunedFormat: s.directory.savePrunedFormat,
		GetFormat:        s.getFormat,
		GetAppliedIndex:  replication.Position.GetAppliedIndex,
		ChangeRetention:  changeRetention,
		OnDamage:         func(shard protocol.ShardID, cause error) { s.replicas.ReportCorruption(shard, cause) },
		IsOnlyCopy:       s.hasOnlyCopy,
		OnUnrepairable:   s.publishCorruption,
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.rooms.Close)

	s.replicas, err = replication.Open(replication.Config{
		Endpoint:         s.endpoint,
		AdvertiseAddress: s.config.AdvertiseAddress,
		FS:               s.config.FS,
		Directory:        s.directory.getPath(logDirectory),
		Memory:           s.config.Memory,
		Witnesses:        s.config.Controllers,
		OnGrowth:         s.setGrowthRecord,
		KnownCommits:     s.growth.commits,
		StateMachine:     stateMachine{s.rooms, s},
		VerifyState:      s.verifyState,
		Positions:        positions,
		Logger:           s.config.Logger,
		Metrics:          s.config.Metrics,
		SegmentSize:      s.config.LogSegmentBytes,
		CheckpointBytes:  s.config.CheckpointBytes,
	})
	if err == nil {
		s.closers = append(s.closers, s.replicas.Close)
	}
	return err
}

// getFormat returns zero while the store has no view.
func (s *Store) getFormat() protocol.Format {
	if s.cluster.view == nil {
		return 0
	}
	return s.cluster.view.Format
}

// hasOnlyCopy reports whether a corrupt database must be kept. It is kept when its corruption is
// found, and until every replica in it has been redundant for keptDatabaseReplacementDelay.
func (s *Store) hasOnlyCopy() bool {
	if !s.rooms.IsUnrepairable() || !s.replicas.AreAllReplicasRedundant() {
		s.keptDatabaseDeadline = 0
		return true
	}
	if s.keptDatabaseDeadline == 0 {
		s.keptDatabaseDeadline = s.loop.Now().Add(keptDatabaseReplacementDelay)
	}
	return s.loop.Now() < s.keptDatabaseDeadline
}

// verifyState repeats a pass that has failed for another reason than corruption.
func (s *Store) verifyState(done func()) {
	s.rooms.VerifyTables(func(isIntact bool) {
		if isIntact || s.rooms.IsUnrepairable() {
			done()
		} else {
			s.loop.AfterFunc(time.Second, func() {
				if !s.isClosed() {
					s.verifyState(done)
				}
			})
		}
	})
}

// publishCorruption tells the metrics and the peers whether the store keeps a corrupt database.
func (s *Store) publishCorruption() {
	isCorrupt := s.rooms.IsUnrepairable()
	s.replicas.SetStateCorrupt(isCorrupt)
	if isCorrupt {
		s.metrics.unrepairableDamage.Set(1)
	} else {
		s.metrics.unrepairableDamage.Set(0)
	}
}

func (s *Store) acceptLink(l *link.Link) link.Handler {
	switch role := l.Peer().Role; {
	case role == protocol.RoleHost && l.Class() == protocol.ClassBulk:
		l.RelaxKeepalives()
		return &exportHandler{clientHandler: clientHandler{s}, limit: &s.copyExports}
	case role == protocol.RoleHost || role == protocol.RoleController:
		l.RelaxKeepalives()
		if l.Class() == protocol.ClassData {
			s.announcer.links.Add(l)
		}
		return clientHandler{s}
	case role == protocol.RoleAdmin && s.isOwnCluster(l):
		return &adminHandler{exportHandler: exportHandler{clientHandler: clientHandler{s}, limit: &s.backupExports}}
	case role == protocol.RoleStore && s.isOwnCluster(l):
		return s.replicas.AcceptLink(l)
	default:
		return nil
	}
}

// isOwnCluster is stricter than the handshake, which accepts an end that has no cluster yet.
func (s *Store) isOwnCluster(l *link.Link) bool {
	return s.cluster.view != nil && l.Peer().Cluster == s.cluster.view.Cluster
}

// stateMachine adds the store's reactions to the room state.
type stateMachine struct {
	*roomstate.Machine
	store *Store
}

func (m stateMachine) Apply(shard protocol.ShardID, index uint64, data []byte, proposal replication.Proposal) {
	if round, isLocal := proposal.(*round); isLocal {
		m.Machine.Apply(shard, index, data, round.answerNext)
		round.finishWithStatus(protocol.StatusNotLeader) // requests remain only if the shard is damaged
	} else {
		m.Machine.Apply(shard, index, data, nil)
	}
	m.store.checkMemory()
}

func (m stateMachine) Checkpoint(positions []replication.Position, done func(error)) {
	s := m.store
	startTime := s.loop.Now()
	s.resources.isCheckpointRequested = true
	m.Machine.Checkpoint(positions, func(err error) {
		s.metrics.checkpointDuration.Observe(s.loop.Now().Sub(startTime).Seconds())
		done(err)
		s.resources.isCheckpointRequested = err != nil // replication retries on its own
		s.checkMemory()
	})
}

func (m stateMachine) OnLeadershipChange(shard protocol.ShardID, isLeader bool) {
	s := m.store
	if previous := s.leaders[shard]; previous != nil {
		delete(s.leaders, shard)
		previous.refuseQueued()
	}
	if isLeader {
		s.leaders[shard] = newLeader(s, shard)
		s.announcer.announceLeadership(shard)
	}
	s.metrics.ledShards.Set(float64(len(s.leaders)))
}
