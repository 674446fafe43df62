package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/handover"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const handoverReadinessInterval = 20 * time.Millisecond

// retiringNode is a role whose listener another process can take over.
type retiringNode interface {
	node.Node
	Retire(onExpiry func())
}

// listenerHandover implements --handover-dir, which only a gateway has.
type listenerHandover struct {
	directory string
	// owner is nil without a directory.
	owner          *handover.Owner
	clientLoop     *reactor.Loop
	startAccepting func()
}

// openDirectory gives the node an ID that differs from those of its running predecessors.
func (h *listenerHandover) openDirectory(settings *nodeSettings, logOutput io.Writer) (err error) {
	config := settings.config
	if h.owner, err = handover.Open(h.directory, config.ListenAddress); err != nil {
		return fmt.Errorf("--handover-dir: %w", err)
	}
	if slot := h.owner.GetSlot(); slot > 0 {
		config.ID = protocol.NodeID(fmt.Sprintf("%s.%d", config.ID, slot))
	}
	config.Logger = settings.newLogger(logOutput)
	return settings.resolveID()
}

func (h *listenerHandover) listenForMonitoring(address string) (net.Listener, error) {
	if h.owner == nil {
		return net.Listen("tcp", address)
	}
	return h.owner.Listen(address)
}

// listenForClients returns a listener that accepts nothing before takeOver.
func (h *listenerHandover) listenForClients(address string, accept func(env.Conn) env.ConnHandler) (listener env.Listener, _ error) {
	socket, err := h.owner.Listen(address)
	if err == nil {
		listener, h.startAccepting, err = h.clientLoop.ShareListener(socket, accept)
	}
	return listener, err
}

// takeOver begins to accept clients, and calls startMonitoring, once role is ready or has no predecessor.
// It then serves successors, and calls requestExit with nil when the replaced role must shut down, or with a failure.
func (h *listenerHandover) takeOver(ctx context.Context, role retiringNode, config *node.Config, startMonitoring func(), requestExit func(error)) {
	if !h.waitUntilNeeded(ctx, role) {
		return
	}
	h.clientLoop.Call(h.startAccepting)
	startMonitoring()
	if err := h.owner.Commit(); err != nil {
		requestExit(fmt.Errorf("--handover-dir: %w", err))
		return
	}
	config.Logger.Info("accepting connections", "handover_dir", h.directory)
	if h.owner.ServeSuccessors(func(err error) { config.Logger.Warn("a handover of the listeners failed", "error", err) }) {
		h.clientLoop.Call(func() { role.Retire(func() { requestExit(nil) }) })
		config.Logger.Info("another process has taken over the listeners")
	}
}

// waitUntilNeeded returns false if ctx ends first.
func (h *listenerHandover) waitUntilNeeded(ctx context.Context, role node.Node) bool {
	for callOnLoop(ctx, h.clientLoop, role.CheckReady) != nil {
		select {
		case <-h.owner.GetPredecessorEnd():
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		case <-time.After(handoverReadinessInterval):
		}
	}
	return ctx.Err() == nil
}
