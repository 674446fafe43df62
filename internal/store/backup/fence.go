package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// An idle owner does not notice that it was replaced, so sockets that only listen would stay attached to it. A command
// succeeds only once every such host has confirmed that it dropped the room. It first tells those that an earlier
// command may have missed, so at any time the room's header needs to name only the last replaced owner.

// fenceEarlierOwners tells the hosts that the room's previous restore or deletion had to tell, in case that failed.
// The header does not say which view listed them, so a status that lacks one must be as recent as the committed view.
func (w *roomWriter) fenceEarlierOwners(ctx context.Context) error {
	if w.header.IsRestoring() { // The header may not name the host yet.
		minView, err := w.readCommittedVersion(ctx)
		if err != nil {
			return err
		}
		return w.retryStep(ctx, func(ctx context.Context) error {
			return w.fenceHosts(ctx, minView, w.header.Epoch, func(admin.NodeStatus) bool { return true })
		})
	}
	record, status := decodeLastRestore(w.header), w.status.Load()
	if record.ReplacedOwner == 0 {
		return nil
	}
	minView := status.View
	if !slices.ContainsFunc(status.Nodes, matchIncarnation(record.ReplacedOwner)) {
		var err error
		if minView, err = w.readCommittedVersion(ctx); err != nil {
			return err
		}
	}
	return w.fenceOwner(ctx, record.ReplacedOwner, minView, record.Epoch)
}

// readCommittedVersion returns the version of the view in the system room, which is not older than the call.
func (c *Client) readCommittedVersion(ctx context.Context) (protocol.ViewVersion, error) {
	var view protocol.View
	if err := c.retryStep(ctx, func(step context.Context) (err error) {
		view, err = c.readCommittedView(step, systemroom.HeaderKey)
		return err
	}); err != nil {
		return 0, fmt.Errorf("read the view's version from the system shard: %w", err)
	}
	return view.Version, nil
}

func matchIncarnation(owner protocol.Incarnation) func(admin.NodeStatus) bool {
	incarnation := owner.String()
	return func(node admin.NodeStatus) bool { return node.Incarnation == incarnation }
}

// fenceOwner makes owner, which joined in minView or earlier, drop the room if it holds it below epoch. A zero owner is no host.
func (w *roomWriter) fenceOwner(ctx context.Context, owner protocol.Incarnation, minView protocol.ViewVersion, epoch protocol.Epoch) error {
	if owner == 0 {
		return nil
	}
	return w.retryStep(ctx, func(ctx context.Context) error {
		return w.fenceHosts(ctx, minView, epoch, matchIncarnation(owner))
	})
}

// fenceHosts treats a host that the status lacks as removed, so it fails if the status is older than minView.
func (w *roomWriter) fenceHosts(ctx context.Context, minView protocol.ViewVersion, epoch protocol.Epoch, isSelected func(admin.NodeStatus) bool) error {
	status := w.status.Load()
	if status.View < minView {
		return fmt.Errorf("no controller reports view %d, which lists its owner", minView)
	}
	for _, node := range status.Nodes {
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
