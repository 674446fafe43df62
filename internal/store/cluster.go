package store

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// clusterState is what the store knows about the other stores and the shards.
type clusterState struct {
	// view is the newest view whose cluster, stores and shards are durable. Replication
	// sees no other, so the directory never holds data of a cluster that it does not name.
	view *protocol.View
	// pendingView is a newer view that waits to be saved.
	pendingView *protocol.View
	// onSaved runs after the next attempt to save a view.
	onSaved []func(error)
	// storeDirectory overrides the addresses in view.
	storeDirectory []protocol.Member
}

func (s *Store) joinCluster() {
	s.agent = membership.StartAgent(s.endpoint, membership.Config{
		Config:                s.config.Config,
		InitialView:           s.cluster.view,
		BuildReport:           s.buildReport,
		OnView:                func(view *membership.View) { s.adoptView(view.View) },
		OnOrder:               s.executeOrder,
		OnAcknowledgedCommits: s.addAcknowledgedCommits,
		OnAttestation:         s.replicas.OnAttestation,
		OnForcedRecoveries:    s.replicas.AddForcedRecoveries,
		OnFaultyStores:        s.replicas.SetFaultyStores,
		OnStoreDirectory: func(stores []protocol.Member) {
			s.cluster.storeDirectory = stores
			s.updateReplicaView()
		},
	})
	s.updateReplicaView()
}

func (s *Store) adoptView(view *protocol.View) {
	c := &s.cluster
	if c.pendingView == nil {
		c.pendingView = view
		s.savePendingView()
	} else if view.Version > c.pendingView.Version {
		c.pendingView = view
	}
}

func (s *Store) savePendingView() {
	view := s.cluster.pendingView
	// View 1 must not stay on disk, because it lets a controller bootstrap emptied stores.
	if saved := s.cluster.view; saved != nil && (saved.Version > 1 || view.Version == 1) && hasSameStorage(saved, view) && hasSameGateways(saved, view) &&
		!hasReleasedRoom(saved, view) {
		s.finishSave(view, nil)
		return
	}
	var err error
	s.loop.Go(func() { err = s.directory.saveView(view) }, func() { s.finishSave(view, err) })
}

func (s *Store) finishSave(view *protocol.View, err error) {
	if s.isClosed() {
		return
	}
	c := &s.cluster
	for _, callback := range c.onSaved {
		callback(err)
	}
	c.onSaved = nil
	if err != nil {
		s.config.Logger.Error("cannot save the view", "view", view.Version, "error", err)
		s.loop.AfterFunc(diskCheckInterval, func() {
			if !s.isClosed() {
				s.savePendingView()
			}
		})
		return
	}
	if c.view == nil && s.config.Memory == nil {
		s.replicas.SetMemory(s.openSharedMemory(view.Cluster))
	}
	c.view = view
	s.updateReplicaView()
	if c.pendingView == view {
		c.pendingView = nil
	} else {
		s.savePendingView()
	}
}

// hasSameStorage reports whether a and b have the same format, stores and shards. Most views
// change only hosts, and saving those would delay the log's syncs during a deploy.
func hasSameStorage(a, b *protocol.View) bool {
	listStores := func(view *protocol.View) []protocol.Member {
		return slices.DeleteFunc(slices.Clone(view.Members), func(member protocol.Member) bool { return member.Role != protocol.RoleStore })
	}
	return a.Format == b.Format && reflect.DeepEqual(a.Shards, b.Shards) && reflect.DeepEqual(listStores(a), listStores(b))
}

// hasSameGateways is a condition of skipping a save, because a forced recovery may have only this view to list the gateways.
func hasSameGateways(a, b *protocol.View) bool {
	return slices.Equal(a.BuildGatewayRoster().IDs, b.BuildGatewayRoster().IDs)
}

// hasReleasedRoom reports whether next has ended the isolation of a room. Its ID must then leave the disk, because erase does not rewrite the view.
func hasReleasedRoom(previous, next *protocol.View) bool {
	return slices.ContainsFunc(previous.IsolatedRooms, func(entry protocol.IsolatedRoom) bool { return next.FindIsolatedRoom(entry.Room) == nil })
}

func (s *Store) updateReplicaView() {
	if s.cluster.view == nil {
		return
	}
	view := *s.cluster.view
	view.Members = slices.Clone(view.Members)
	for _, store := range s.cluster.storeDirectory {
		if index := slices.IndexFunc(view.Members, func(member protocol.Member) bool { return member.ID == store.ID }); index >= 0 {
			view.Members[index].Address = store.Address
		}
	}
	s.replicas.SetView(&view)
	if view.Version == 1 {
		// A crash may have interrupted the bootstrap order. Repeating it is safe, and replication logs a failure.
		s.replicas.Bootstrap(&view, func(error) {})
	}
}

func (s *Store) executeOrder(order *protocol.Order, reply func(body []byte, err error)) {
	switch {
	case order.Kind == protocol.OrderBootstrap && order.View != nil:
		s.bootstrapCluster(order.View, func(err error) { reply(nil, err) })
	case order.Kind == protocol.OrderPrepareRecovery:
		s.prepareRecovery(order, reply)
	case order.Kind == protocol.OrderDecideRecovery:
		s.decideRecovery(order, reply)
	case order.Kind == protocol.OrderCommitRecovery:
		s.commitRecovery(order, reply)
	case order.Kind == protocol.OrderConfirmDisk:
		s.replicas.ConfirmDisk()
		if order.IsRecoveryRuledOut {
			s.replicas.RuleOutRecovery()
		}
		reply(nil, nil)
	case order.Kind == protocol.OrderStopReplicas:
		s.replicas.StopReplacedCluster()
		reply(nil, nil)
	case order.Kind == protocol.OrderEraseStore:
		s.eraseStore(reply)
	default:
		reply(nil, fmt.Errorf("store %q cannot execute an order of kind %d", s.config.ID, order.Kind))
	}
}

func (s *Store) bootstrapCluster(view *protocol.View, done func(error)) {
	if cluster := s.endpoint.Identity().Cluster; cluster != 0 && cluster != view.Cluster {
		done(fmt.Errorf("data directory %s of store %q belongs to cluster %016x, not to %016x",
			s.config.DataDir, s.config.ID, cluster, view.Cluster))
		return
	}
	if err := s.checkCanBootstrap(); err != nil {
		done(err)
		return
	}
	s.endpoint.SetCluster(view.Cluster)
	s.cluster.onSaved = append(s.cluster.onSaved, func(err error) {
		if err != nil {
			done(err)
		} else {
			s.replicas.Bootstrap(view, done)
		}
	})
	s.adoptView(view)
}

// checkCanBootstrap keeps a store that has lost its identity files from serving a new, empty cluster beside its previous data.
func (s *Store) checkCanBootstrap() error {
	if s.cluster.view != nil {
		return nil
	}
	paths, err := s.directory.listQuarantinedFiles()
	if err == nil && len(paths) > 0 {
		err = fmt.Errorf("the damaged files %q may have the last copy of an earlier cluster; move them out of the data directory to create an empty cluster", paths)
	}
	return err
}

func (s *Store) buildReport() protocol.Report {
	report := protocol.Report{WorkDelay: s.replicas.GetSyncTime(), DiskHistory: s.replicas.GetDiskHistory(), Store: &protocol.StoreReport{
		Cluster:       s.endpoint.Identity().Cluster,
		DiskUsedBytes: s.resources.diskUsage.UsedBytes,
		DiskFreeBytes: s.resources.diskUsage.AvailBytes,
		IsDiskFull:    s.isDiskFull(),
		Replicas:      s.replicas.GetStatus(),
	}}
	report.IsUnready = !s.replicas.CanKeepQuorum()
	report.AbsentStores = s.replicas.ListAbsentStores()
	report.LacksReplicaSpace = s.replicas.LacksReplicaSpace()
	report.HasCorruptState = s.rooms.IsUnrepairable()
	report.QuarantinedPaths = s.resources.quarantinedPaths
	report.RolloutRooms = s.countRolloutRooms()
	report.Histories = s.replicas.ListHistories()
	if s.config.MeasureCPU != nil {
		report.StoreCPUPermille = max(s.config.MeasureCPU(), 1)
	}
	return report
}
