package record

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// formatVersion is that of the file. No other node reads the file, so it is independent of [protocol.Format].
const formatVersion = 1

// Record is the content of the file. All fields but ClusterRecord are empty while that names no cluster.
type Record struct {
	protocol.ClusterRecord
	// Recoveries are the completed forced recoveries.
	Recoveries protocol.ForcedRecoveries
	// GatewayRoster is that of the latest view that the controller has known of.
	GatewayRoster protocol.GatewayRoster
	witness.DurableState
	// Acknowledged has the latest commits that a host has reported.
	Acknowledged protocol.AcknowledgedCommits
}

// versionedRecord is the encoding of a [Record]. Every format keeps formatVersion first.
type versionedRecord struct {
	formatVersion uint32
	Record
}

func (r *versionedRecord) VisitFields(c *wire.Codec) {
	if wire.Uint(c, &r.formatVersion); r.formatVersion != formatVersion {
		return
	}
	r.ClusterRecord.VisitFields(c)
	protocol.VisitRecoveries(c, &r.Recoveries)
	r.GatewayRoster.VisitFields(c)
	wire.List(c, &r.Shards)
	r.Commits.VisitFields(c)
	r.Acknowledged.VisitFields(c)
	if c.HasMore() { // Release 0.6.0 ignores it.
		r.ReplicatedCommits.VisitFields(c)
	}
}

// hasSameMembership compares everything except the commits and the roster's view.
func (r *Record) hasSameMembership(other *Record) bool {
	return r.Cluster == other.Cluster &&
		slices.Equal(r.ReplacedClusters, other.ReplacedClusters) &&
		slices.Equal(r.Recoveries, other.Recoveries) &&
		slices.Equal(r.GatewayRoster.IDs, other.GatewayRoster.IDs) &&
		protocol.AreSameRecords(r.Shards, other.Shards)
}

func (r *Record) hasSameCommits(other *Record) bool {
	return r.GatewayRoster.View == other.GatewayRoster.View &&
		slices.Equal(r.Commits, other.Commits) && slices.Equal(r.ReplicatedCommits, other.ReplicatedCommits) &&
		slices.Equal(r.Acknowledged.Entries, other.Acknowledged.Entries)
}

// clone shares only Recoveries, GatewayRoster and the lists of voters, which are immutable.
func (r *Record) clone() Record {
	cloned := *r
	cloned.ReplacedClusters = slices.Clone(r.ReplacedClusters)
	cloned.DurableState = r.Clone()
	cloned.Acknowledged.Entries = slices.Clone(r.Acknowledged.Entries)
	return cloned
}
