package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func (call *adminCall) serveConfirmDisks(request admin.ConfirmDisksRequest) {
	stores, err := call.cluster.selectStoresToConfirm(request.Stores)
	result := admin.ConfirmDisksResult{Stores: []protocol.NodeID{}}
	if err != nil || len(stores) == 0 {
		call.sendReply(result, err)
		return
	}
	order := protocol.Order{Kind: protocol.OrderConfirmDisk, IsRecoveryRuledOut: request.IsRecoveryRuledOut}
	var failure error
	unansweredCount := len(stores)
	for _, store := range stores {
		call.config.Logger.Warn("an operator has confirmed that a store's disk is current", "node_id", store.ID)
		result.Stores = append(result.Stores, store.ID)
		store.sendOrder(order, func(_ []byte, err error) {
			if err != nil { // A retry could reach a process that has started on another disk.
				failure = errors.Join(failure, errors.New(err.Error()))
			}
			if unansweredCount--; unansweredCount == 0 {
				call.sendReply(result, failure)
			}
		})
	}
}

// selectStoresToConfirm returns the running stores that have a recovering replica, among ids unless that is empty.
func (c *clusterState) selectStoresToConfirm(ids []protocol.NodeID) ([]*peer, error) {
	for _, id := range ids {
		if !c.directory.isStoreAlive(id) {
			return nil, fmt.Errorf("store %q is not running in cluster %s", id, formatCluster(c.view.Cluster))
		}
	}
	isRecovering := func(replica protocol.ReplicaStatus) bool { return replica.State == protocol.ReplicaRecovering }
	return slicesx.Filter(c.directory.stores, func(p *peer) bool {
		isSelected := len(ids) == 0 || slices.Contains(ids, p.ID)
		return isSelected && p.isAlive() && slices.ContainsFunc(p.store.Replicas, isRecovering)
	}), nil
}
