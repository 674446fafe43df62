package gateway

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// executeOrder serves [protocol.OrderCloseSockets]. It has no state: the administration
// command paces a rebalance, which therefore ends when that command does.
func (g *Gateway) executeOrder(order *protocol.Order, reply func(body []byte, err error)) {
	if order.Kind == protocol.OrderConfirmRecovery {
		g.confirmRecovery(order.Recovery, reply)
		return
	}
	if order.Kind != protocol.OrderCloseSockets {
		reply(nil, fmt.Errorf("gateway %q does not support orders of kind %d", g.config.ID, order.Kind))
		return
	}
	result := protocol.ClosedSockets{LastSocket: protocol.SocketID(g.lastID.Load())}
	firstLoop := g.workers[0].loop
	// The first worker gets the largest share, so it varies.
	start := firstLoop.Rand().IntN(len(g.workers))
	var visitWorkers func(workers []*worker)
	visitWorkers = func(workers []*worker) {
		if len(workers) == 0 {
			firstLoop.Post(func() { reply(json.Marshal(result)) })
			return
		}
		workers[0].loop.Post(func() {
			share := (int(order.SocketCount) - result.Count + len(workers) - 1) / len(workers)
			result.Count += workers[0].closeSocketsThrough(order.LastSocket, share)
			visitWorkers(workers[1:])
		})
	}
	visitWorkers(slices.Concat(g.workers[start:], g.workers[:start]))
}

// closeSocketsThrough transfers or closes up to maxCount sockets with an ID of at most lastSocket, as a
// drain does, and returns their number. IDs increase, so a client that returns is not closed again.
func (w *worker) closeSocketsThrough(lastSocket protocol.SocketID, maxCount int) int {
	var selected []*socket
	for _, s := range w.sockets.sockets {
		if len(selected) >= maxCount {
			break
		}
		if s.id <= lastSocket && s.state == socketOpen && !s.isDraining() && !s.isTransferRequested() {
			selected = append(selected, s)
		}
	}
	for _, s := range selected {
		s.transferOrDrain(closeRebalancing)
	}
	return len(selected)
}
