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

// These bound the snapshots that backups and the copies of rooms retain, and their share of the disk. Neither can exclude the other.
const (
	maxExports     = 4
	maxCopyExports = 32
)

// exportLimit counts the open snapshots of one kind of reader.
type exportLimit struct{ count, maxCount int }

// changeRetention is how long a cursor of the change feed or of a continuous backup stays usable.
const changeRetention = 7 * 24 * time.Hour

var errOverlappingExport = errors.New("store: an ExportRequest arrived before the previous one was answered")

// exportHandler serves a link that has at most one export.
type exportHandler struct {
	clientHandler
	limit     *exportLimit
	export    *roomstate.Export
	isReading bool
}

func (h *exportHandler) OnMessage(l *link.Link, message protocol.Message) {
	if request, isExport := message.(*protocol.ExportRequest); isExport && h.isOwnCluster(l) {
		h.serveExport(l, request)
	} else {
		h.clientHandler.OnMessage(l, message)
	}
}

// adminHandler serves a link of an administration command.
type adminHandler struct {
	exportHandler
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

func (h *exportHandler) serveExport(l *link.Link, request *protocol.ExportRequest) {
	switch {
	case h.isReading:
		l.Fail(errOverlappingExport)
	case h.export != nil:
		h.export.SkipKeys(request.MinKey)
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

func (h *exportHandler) OnClose(*link.Link, error) {
	if !h.isReading {
		h.closeExport()
	}
}

func (h *exportHandler) openExport(l *link.Link, request *protocol.ExportRequest) {
	h.isReading = true
	h.replicas.ReadBarrier(request.Shard, func(err error) {
		if err == nil && h.limit.count == h.limit.maxCount {
			err = fmt.Errorf("the limit of %d concurrent exports is reached", h.limit.maxCount)
		}
		if err == nil {
			h.export, err = h.takeSnapshot(request)
		}
		if err != nil {
			h.finishRead(l, nil, err)
			return
		}
		h.limit.count++
		h.readExport(l)
	})
}

func (h *exportHandler) takeSnapshot(request *protocol.ExportRequest) (*roomstate.Export, error) {
	if request.Content == protocol.ExportChanges || request.Content == protocol.ExportIncrement {
		return h.rooms.OpenChangeExport(request, h.replicas.GetLogPosition(request.Shard))
	}
	return h.rooms.OpenExport(request)
}

func (h *exportHandler) readExport(l *link.Link) {
	h.isReading = true
	h.export.Read(func(reply *protocol.ExportReply, err error) { h.finishRead(l, reply, err) })
}

func (h *exportHandler) finishRead(l *link.Link, reply *protocol.ExportReply, err error) {
	h.isReading = false
	if err != nil {
		reply = &protocol.ExportReply{Error: err.Error()}
	}
	l.Send(reply)
	if err != nil || reply.IsLast || l.IsClosed() {
		h.closeExport()
	}
}

func (h *exportHandler) closeExport() {
	if h.export != nil {
		h.export.Close()
		h.export = nil
		h.limit.count--
	}
}
