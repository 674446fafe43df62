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

	// LatestFormat is the newest format that this build reads.
	LatestFormat = Format6
)

// VisitTrailingField visits f at the end of a top-level value. It stays zero if the encoder omitted it.
func (f *Format) VisitTrailingField(c *wire.Codec) {
	if c.HasMore() {
		wire.Uint(c, f)
	}
}

// IsTruncated reports whether v, a view of a cluster that has reached clusterFormat, has passed through a build that
// knows no [Format]. Such a build drops the format, the rollout and the other trailing fields, and keeps the version.
// It cannot commit a view from [FormatEpochPrefixes] on, but a standby controller still offers its copy.
func (v *View) IsTruncated(clusterFormat Format) bool {
	return v.Format == 0 && v.Version > 1 && clusterFormat >= FormatEpochPrefixes
}

// GetReadableFormat returns the newest format that the sender of m reads. Builds that
// state none had one format for each version of the link protocol.
func (m *Registration) GetReadableFormat(protocolVersion uint32) Format {
	if m.LatestFormat == 0 {
		return min(Format(protocolVersion), FormatTombstones)
	}
	return m.LatestFormat
}
