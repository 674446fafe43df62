package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// restoreInterval is the mean time between two restores.
const restoreInterval = 500 * time.Millisecond

// RunRestores is like [Run], with messages, copies, migrations and an operator's restores all at once.
func RunRestores(ctx context.Context, seed uint64, trace io.Writer) Result {
	restoreProfiles := slices.Clone(profiles)
	for index := range restoreProfiles {
		p := &restoreProfiles[index]
		p.sendsMessages, p.copiesRooms, p.restoresRooms = true, true, true
	}
	return runSeed(ctx, seed, trace, restoreProfiles)
}

// restoreOperator begins restores that replace no room of a workload. Each raises a shard's tombstone, takes a mailbox under a
// clock epoch, and is aborted. No state is rewound, so the other clients verify that no message, copy or socket suffers.
//
// It sends the commands of package backup itself, because that blocks on goroutines, which virtual time cannot schedule.
type restoreOperator struct {
	sim      *simulation
	loop     env.Loop
	endpoint *link.Endpoint
	stores   *storeclient.Client
	// epochs has the last epoch under which each room was taken.
	epochs       map[protocol.RoomID]protocol.Epoch
	isRestoring  bool
	hasRefenced  bool
	restoreCount int
}

func (o *restoreOperator) isReady() bool { return true }

func (o *restoreOperator) beginLoad() {
	cluster, _ := strconv.ParseUint(o.sim.cluster.status.Cluster, 16, 64) // The cluster is healthy, so it has an ID.
	o.loop, o.epochs = o.sim.world.NewProcess("restores"), map[protocol.RoomID]protocol.Epoch{}
	identity := protocol.Identity{Cluster: protocol.ClusterID(cluster), Node: "admin", Role: protocol.RoleAdmin}
	o.endpoint = link.NewEndpoint(o.loop, identity, nil, slog.New(slog.DiscardHandler))
	o.stores = storeclient.New(o.endpoint)
	o.updateView()
	env.Repeat(o.loop, statusPollInterval, o.updateView)
	o.sim.repeatDuringFaults(restoreInterval, func() { o.loop.Post(o.beginRestore) })
}

func (o *restoreOperator) updateView() {
	status, view := &o.sim.cluster.status, new(protocol.View)
	for _, node := range status.Nodes {
		view.Members = append(view.Members, protocol.Member{ID: node.ID, Role: node.Role, Address: node.Address})
	}
	for _, shard := range status.Shards {
		view.Shards = append(view.Shards, protocol.ShardPlacement{Stores: shard.Stores, PreferredLeader: shard.Leader})
	}
	if len(view.Shards) > 0 {
		o.stores.SetView(view)
	}
}

func (o *restoreOperator) beginRestore() {
	if o.isRestoring {
		return
	}
	o.isRestoring = true
	room, clockEpoch := protocol.RoomID(fmt.Sprint("mailbox/", o.loop.Rand().IntN(4))), protocol.NewClockEpoch(o.loop.WallTime())
	o.stores.Submit(protocol.Command{Operation: protocol.OpRaiseTombstone, Room: room, NextEpoch: clockEpoch}, func(protocol.Result) {
		o.stores.Submit(protocol.Command{Operation: protocol.OpInspect, Room: room}, func(result protocol.Result) {
			if o.isRestoring = result.Header.Exists(); o.isRestoring {
				o.takeAndRelease(room, result.Header.Epoch, result.Header.Epoch.SkipLostHistory(clockEpoch))
			}
		})
	})
}

func (o *restoreOperator) takeAndRelease(room protocol.RoomID, epoch, nextEpoch protocol.Epoch) {
	owner := protocol.NewIncarnation(o.loop.Rand())
	o.stores.Submit(protocol.Command{Operation: protocol.OpRestore, Room: room, Epoch: epoch, Owner: owner, NextEpoch: nextEpoch}, func(result protocol.Result) {
		if o.isRestoring = result.Status == protocol.StatusOK; !o.isRestoring {
			return
		}
		o.epochs[room] = nextEpoch
		o.fenceHosts(room)
		release := protocol.Command{Operation: protocol.OpTransfer, Room: room, Epoch: nextEpoch, CommitSeq: result.Header.CommitSeq, Owner: owner}
		o.stores.Submit(release, func(protocol.Result) {
			o.isRestoring = false
			o.restoreCount++
		})
	})
}

func (o *restoreOperator) fenceHosts(room protocol.RoomID) {
	for _, host := range o.sim.cluster.listMachines(protocol.RoleHost) {
		l := o.endpoint.DialNode(host.getAddress(), protocol.NodeID(host.name), protocol.ClassControl, o)
		l.Send(&protocol.Fence{Room: room, Epoch: o.epochs[room]})
	}
}

func (*restoreOperator) OnMessage(l *link.Link, _ protocol.Message) { l.Close() }

func (*restoreOperator) OnClose(*link.Link, error) {}

// isDone is first called when the cluster has recovered. It then repeats the fences that a fault may have lost.
func (o *restoreOperator) isDone() bool {
	if !o.isRestoring && !o.hasRefenced {
		o.hasRefenced = true
		o.loop.Post(func() {
			for _, room := range slices.Sorted(maps.Keys(o.epochs)) {
				o.fenceHosts(room)
			}
		})
	}
	return o.hasRefenced
}

func (o *restoreOperator) verifyHistory() error {
	o.sim.restoreCount = o.restoreCount
	return nil
}
