package store

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// maxExports bounds the snapshots that backups retain, and their share of the disk.
const maxExports = 4

// changeRetention is how long a cursor of the change feed or of a continuous backup stays usable.
const changeRetention = 7 * 24 * time.Hour

var errOverlappingExport = errors.New("store: an ExportRequest arrived before the previous one was answered")

// adminHandler serves a link of an administration command, which has at most one export.
type adminHandler struct {
	clientHandler
	export    *roomstate.Export
	isReading bool
	// outdatedWarning logs the first refusal of serveCommand.
	outdatedWarning sync.Once
}

func (h *adminHandler) OnMessage(l *link.Link, message protocol.Message) {
	switch request := message.(type) {
	case *protocol.ExportRequest:
		h.serveExport(l, request)
	case *protocol.EraseRequest:
		h.serveErasure(l, request)
	case *protocol.StoreRequest:
		h.serveCommand(l, request)
	default:
		h.clientHandler.OnMessage(l, message)
	}
}

// serveCommand lets no command of an earlier format take a room. It would choose the epoch by an outdated rule,
// and drop the fields of the header that it does not know. It knows no final refusal, so it retries until its timeout.
func (h *adminHandler) serveCommand(l *link.Link, request *protocol.StoreRequest) {
	view := h.cluster.view
	if request.Command.Operation != protocol.OpRestore || view == nil || l.GetPeerFormat() >= view.Format {
		h.handleRequest(l, request)
		return
	}
	h.outdatedWarning.Do(func() {
		h.config.Logger.Warn("refusing a restore, an import or a deletion by a command of an earlier release; repeat it with this release",
			"room", request.Command.Room, "command_format", l.GetPeerFormat(), "cluster_format", view.Format)
	})
	l.Send(&protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: protocol.StatusBusy}})
}

func (h *adminHandler) serveExport(l *link.Link, request *protocol.ExportRequest) {
	switch {
	case h.isReading:
		l.Fail(errOverlappingExport)
	case h.export != nil:
		h.readExport(l)
	case len(request.RenewedLeases) > 0:
		h.backups.RecordRenewal(request)
		for _, position := range request.RenewedLeases {
			h.rooms.RenewHistoryLease(request.Reader, position, h.leaders[position.Shard] != nil)
		}
		l.Send(&protocol.ExportReply{IsLast: true})
	default:
		h.openExport(l, request)
	}
}

func (h *adminHandler) OnClose(*link.Link, error) {
	if !h.isReading {
		h.closeExport()
	}
}

func (h *adminHandler) openExport(l *link.Link, request *protocol.ExportRequest) {
	h.isReading = true
	h.replicas.ReadBarrier(request.Shard, func(err error) {
		if err == nil && h.exportCount == maxExports {
			err = fmt.Errorf("the limit of %d concurrent exports is reached", maxExports)
		}
		if err == nil {
			h.export, err = h.takeSnapshot(request)
		}
		if err != nil {
			h.finishRead(l, nil, err)
			return
		}
		h.exportCount++
		h.readExport(l)
	})
}

func (h *adminHandler) takeSnapshot(request *protocol.ExportRequest) (*roomstate.Export, error) {
	if request.Content == protocol.ExportChanges || request.Content == protocol.ExportIncrement {
		return h.rooms.OpenChangeExport(request, h.replicas.GetLogPosition(request.Shard))
	}
	return h.rooms.OpenExport(request)
}

func (h *adminHandler) readExport(l *link.Link) {
	h.isReading = true
	h.export.Read(func(reply *protocol.ExportReply, err error) { h.finishRead(l, reply, err) })
}

func (h *adminHandler) finishRead(l *link.Link, reply *protocol.ExportReply, err error) {
	h.isReading = false
	if err != nil {
		reply = &protocol.ExportReply{Error: err.Error()}
	}
	l.Send(reply)
	if err != nil || reply.IsLast || l.IsClosed() {
		h.closeExport()
	}
}

func (h *adminHandler) closeExport() {
	if h.export != nil {
		h.export.Close()
		h.export = nil
		h.exportCount--
	}
}
