package protocol

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Tombstone is all that remains of a shard's pruned rooms. It refuses at least what their headers refused.
// It is immutable, and nil for a shard that has had no OpSweep.
type Tombstone struct {
	// Revision orders the tombstones of a shard. A later one can replace an earlier one.
	Revision uint64
	// Generation counts the applied OpSweep commands.
	Generation uint64
	// Epoch is at least that of any pruned room, and any task ID that followed a clock epoch. A room that does not exist has it.
	Epoch Epoch
	// PrunedView is like [HostState.PrunedView], for the gateways that Streams no longer lists.
	PrunedView ViewVersion
	// Streams has each gateway's highest stream to a pruned room.
	Streams []StreamState

	// The remaining fields need [Format6]. Only [StoredTombstone] encodes them, because no host uses them.

	// Provenance is what every new room of the shard inherits.
	Provenance Provenance
	// UpgradeGeneration is the first that began with [Format6], or zero. Its search examines all rooms, because earlier ones kept more.
	UpgradeGeneration uint64
	// HasRemnants says that an OpPrune has had a Remnant.
	HasRemnants bool
}

// StoredTombstone is the encoding of a [Tombstone] on a store's disk and in a snapshot.
type StoredTombstone Tombstone

func (t *StoredTombstone) VisitFields(c *wire.Codec) {
	(*Tombstone)(t).VisitFields(c)
	if c.HasMoreIf(t.Provenance != Provenance{} || t.UpgradeGeneration != 0 || t.HasRemnants) {
		wire.Uint(c, &t.Provenance.RecordedEpoch)
		wire.Uint(c, &t.Provenance.ClusterRestoreEpoch)
		wire.Uint(c, &t.UpgradeGeneration)
		wire.Bool(c, &t.HasRemnants)
	}
}

func (t *Tombstone) VisitFields(c *wire.Codec) {
	wire.Uint(c, &t.Revision)
	wire.Uint(c, &t.Generation)
	wire.Uint(c, &t.Epoch)
	wire.Uint(c, &t.PrunedView)
	wire.List(c, &t.Streams)
}

// GetGeneration returns zero if t is nil.
func (t *Tombstone) GetGeneration() uint64 {
	if t == nil {
		return 0
	}
	return t.Generation
}

func (t *Tombstone) newRevision() *Tombstone {
	var next Tombstone
	if t != nil {
		next = *t
	}
	next.Revision++
	next.Streams = slices.Clone(next.Streams)
	return &next
}

// ApplyRaise returns the tombstone after an OpRaiseTombstone.
func (t *Tombstone) ApplyRaise(raise *Command) *Tombstone {
	next := t.newRevision()
	next.Epoch = max(next.Epoch, raise.NextEpoch)
	next.Provenance.ClusterRestoreEpoch = max(next.Provenance.ClusterRestoreEpoch, raise.NextEpoch)
	return next
}

// ApplyPrune returns the tombstone that also represents header, which prune removes.
func (t *Tombstone) ApplyPrune(prune *Command, header *RoomHeader) *Tombstone {
	next := t.newRevision()
	state, _ := header.Metadata.DecodeHostState() // checkPrune has decoded it
	next.Epoch, next.PrunedView = max(next.Epoch, header.Epoch, prune.NextEpoch), max(next.PrunedView, state.PrunedView)
	next.HasRemnants = next.HasRemnants || prune.Remnant != nil
	for _, stream := range header.Streams {
		ended := StreamState{Gateway: stream.Gateway, GatewayView: stream.GatewayView, ID: stream.ID, Ended: true}
		if index := slices.IndexFunc(next.Streams, func(other StreamState) bool { return other.Gateway == stream.Gateway }); index < 0 {
			next.Streams = append(next.Streams, ended)
		} else if next.Streams[index].ID < stream.ID {
			next.Streams[index] = ended
		}
	}
	return next
}

// ApplySweep returns the tombstone of the next generation, without the gateways that the view of sweep has removed.
func (t *Tombstone) ApplySweep(sweep *Command) *Tombstone {
	next := t.newRevision()
	next.Generation++
	if sweep.Format >= Format6 && next.UpgradeGeneration == 0 {
		next.UpgradeGeneration = next.Generation
	}
	streamCount := len(next.Streams)
	next.Streams = slices.DeleteFunc(next.Streams, func(stream StreamState) bool {
		return stream.GatewayView < sweep.View && !slices.Contains(sweep.Gateways, stream.Gateway)
	})
	if len(next.Streams) < streamCount {
		next.PrunedView = max(next.PrunedView, sweep.View)
	}
	return next
}
