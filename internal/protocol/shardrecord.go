package protocol

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ShardRecord is what the leader of a shard last said about its voters. Controllers store it.
type ShardRecord struct {
	Shard ShardID
	// Generation, Term and Revision order the records of one shard. Revision counts the leader's changes from 1.
	Generation, Term, Revision uint64
	Voters                     []NodeID
	// MissingVoters are those of Voters that have been unreachable or behind for a while. It is empty below [Format6].
	MissingVoters []NodeID
}

// IsZero reports whether r is no record.
func (r *ShardRecord) IsZero() bool { return r.Revision == 0 }

// IsBehind reports whether other is a later record of the shard.
func (r *ShardRecord) IsBehind(other *ShardRecord) bool {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Term, other.Term), cmp.Compare(r.Revision, other.Revision)) < 0
}

// AreSameRecords reports whether two lists have the same records in the same order.
func AreSameRecords(first, second []ShardRecord) bool {
	return slices.EqualFunc(first, second, func(a, b ShardRecord) bool {
		return a.Shard == b.Shard && !a.IsBehind(&b) && !b.IsBehind(&a)
	})
}

func (r *ShardRecord) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Uint(c, &r.Generation)
	wire.Uint(c, &r.Term)
	wire.Uint(c, &r.Revision)
	wire.ListFunc(c, &r.Voters, wire.String)
	wire.ListFunc(c, &r.MissingVoters, wire.String)
}

// ClusterRecord is what a controller stores about the identity of its cluster.
type ClusterRecord struct {
	// Cluster is zero until the controller has joined one.
	Cluster ClusterID
	// ReplacedClusters are the earlier clusters of these controllers, oldest first. They never follow one of those again.
	ReplacedClusters []ClusterID
}

func (r *ClusterRecord) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &r.Cluster)
	wire.ListFunc(c, &r.ReplacedClusters, wire.Fixed64)
}
