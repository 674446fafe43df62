package record

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxReplacedCount bounds [protocol.ClusterRecord.ReplacedClusters].
const maxReplacedCount = 16

// ReplaceCluster returns own without a cluster, and with cluster among the replaced ones.
func ReplaceCluster(own protocol.ClusterRecord, cluster protocol.ClusterID) protocol.ClusterRecord {
	replaced := append(slices.Clip(own.ReplacedClusters), cluster)
	return protocol.ClusterRecord{ReplacedClusters: replaced[max(len(replaced)-maxReplacedCount, 0):]}
}

// ChooseCluster compares a controller's record with those of the other running controllers, of controllerCount in all.
// It returns the record that the controller should have, and the cluster that it should follow, or zero if no record names one.
//
// The controller keeps its cluster unless init has replaced that, or a majority of all controllers has another.
// A controller without one follows the cluster that most others have.
func ChooseCluster(own protocol.ClusterRecord, others []protocol.ClusterRecord, controllerCount int) (protocol.ClusterRecord, protocol.ClusterID) {
	isReplaced := func(cluster protocol.ClusterID) bool {
		return slices.Contains(own.ReplacedClusters, cluster) || slices.ContainsFunc(others, func(other protocol.ClusterRecord) bool {
			return slices.Contains(other.ReplacedClusters, cluster)
		})
	}
	var mostCommon protocol.ClusterID
	counts := map[protocol.ClusterID]int{}
	for _, other := range others {
		if other.Cluster != 0 && !isReplaced(other.Cluster) {
			counts[other.Cluster]++
			if counts[other.Cluster] > counts[mostCommon] {
				mostCommon = other.Cluster
			}
		}
	}
	switch {
	case own.Cluster == 0:
		return own, mostCommon
	case isReplaced(own.Cluster):
		return ReplaceCluster(own, own.Cluster), mostCommon
	case own.Cluster != mostCommon && 2*counts[mostCommon] > controllerCount:
		return protocol.ClusterRecord{ReplacedClusters: own.ReplacedClusters}, mostCommon
	}
	return own, own.Cluster
}
