package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Format is a version of all the data that one node stores and another reads, such as log
// entries, snapshots, outbox segments and the runtime's keys of a room.
//
// A build reads every format up to its LatestFormat, and writes nothing newer than [View.Format].
// Any member can therefore take over from any other during an upgrade. To change a stored
// encoding, add a constant, raise LatestFormat to it, and write the old encoding while the view's format is lower.
type Format uint32

const (
	// FormatInitial is the format of releases 0.1.0 and 0.2.0.
	FormatInitial Format = 1
	// FormatTombstones adds OpPrune, OpSweep and the [Tombstone].
	FormatTombstones Format = 2
	// FormatRevocations adds the revocations of a Yjs document, which every host must enforce.
	FormatRevocations Format = 3
	// FormatRollouts adds [View.Rollout] and [Member.IsCanary], which every node that places rooms must observe.
	FormatRollouts Format = 4
	// FormatEpochPrefixes lets a forced recovery raise [Epoch.GetPrefix], which no host may take for a restore.
	FormatEpochPrefixes Format = 5
	// Format6 is the format of release 0.6.0. docs/storage.md lists what it adds.
	Format6 Format = 6
	// Format7 is the format of release 0.7.0. docs/storage.md lists what it adds.
	Format7 Format = 7

	// MinPeerFormat is the LatestFormat of release 0.5.0, the oldest whose nodes can link to this build.
	// Stored data can have any earlier format.
	MinPeerFormat = FormatEpochPrefixes
	// LatestFormat is the newest format that this build reads.
	LatestFormat = Format7
)

// VisitTrailingField visits f at the end of a top-level value. It stays zero if the encoder omitted it.
func (f *Format) VisitTrailingField(c *wire.Codec) {
	if c.HasMore() {
		wire.Uint(c, f)
	}
}
