package backup

import (
	"context"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// An idle owner does not notice that it was replaced, so sockets that only listen would stay attached to it. A command
// succeeds only once every such host has confirmed that it dropped the room. It first tells those that an earlier
// command may have missed, so at any time the room's header needs to name only the last replaced owner.

// fenceEarlierOwners tells the hosts that the room's previous restore or deletion had to tell, in case that failed.
func (w *roomWriter) fenceEarlierOwners(ctx context.Context) error {
	if w.header.IsRestoring() { // The header may not name the host yet.
		return w.retryStep(ctx, func(ctx context.Context) error {
			return w.fenceHosts(ctx, w.header.Epoch, func(admin.NodeStatus) bool { return true })
		})
	}
	record := decodeLastRestore(w.header)
	return w.fenceOwner(ctx, record.ReplacedOwner, 0, record.Epoch)
}

// fenceOwner makes owner, which ownerView lists, drop the room if it holds it below epoch. A zero owner is no host.
func (w *roomWriter) fenceOwner(ctx context.Context, owner protocol.Incarnation, ownerView protocol.ViewVersion, epoch protocol.Epoch) error {
	if owner == 0 {
		return nil
	}
	incarnation := owner.String()
	return w.retryStep(ctx, func(ctx context.Context) error {
		if w.status.Load().View < ownerView {
			return fmt.Errorf("no controller reports view %d, which lists its owner", ownerView)
		}
		return w.fenceHosts(ctx, epoch, func(host admin.NodeStatus) bool { return host.Incarnation == incarnation })
	})
}

func (w *roomWriter) fenceHosts(ctx context.Context, epoch protocol.Epoch, isSelected func(admin.NodeStatus) bool) error {
	for _, node := range w.status.Load().Nodes {
		if !isListedHost(node) || !isSelected(node) {
			continue
		}
		fence := &protocol.Fence{Room: w.id, Epoch: epoch}
		if _, err := sendRequest[*protocol.Fence](ctx, w.Client, w.getHostLink(node), fence); err != nil {
			return fmt.Errorf("notify host %s: %w", node.ID, err)
		}
	}
	return nil
}

func (c *Client) getHostLink(host admin.NodeStatus) (l *requestLink) {
	c.runOnLoop(func() {
		l = c.hostLinks[host.Address]
		if l != nil && l.node != host.ID {
			l.link.Fail(fmt.Errorf("host %s has taken its address", host.ID))
		}
		if l == nil || l.err != nil || l.node != host.ID {
			l = c.dialLink(host, protocol.ClassControl)
			c.hostLinks[host.Address] = l
		}
	})
	return l
}
