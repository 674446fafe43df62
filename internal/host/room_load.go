package host

import (
	"github.com/mabrook-studio/roomd/internal/host/pageload"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// RequestLoad implements [executor.Owner]. It reads keys for the suspended turn, once all earlier writes to them have committed.
func (r *room) RequestLoad(keys protocol.KeyRange) {
	a := r.activity
	if load := a.loads.RequestKeys(keys); load != nil {
		r.finishLoad(load)
		return
	}
	if a.pipeline.HasPendingWrites() {
		r.requestCommit()
	}
	r.advancePipeline()
}

// submitLoad reads a page, once the host has the memory for it.
func (r *room) submitLoad(load *pageload.Load) {
	if r.hasLoadBudget() {
		r.startLoad(load)
	} else {
		r.awaitLoadBudget(load)
	}
}

// startLoad reads a page. That of a long scan first waits in the host's work queue, in place of the room's wake.
func (r *room) startLoad(load *pageload.Load) {
	a := r.activity
	r.reservePage(load)
	if !a.loads.IsLongScan(load) {
		r.readPage(load, nil)
		return
	}
	r.finishWake()
	var work *workqueue.Work
	work = r.host.work.AddPage(a.getPriority(), int(load.Keys.MaxBytes), func() { r.readPage(load, work) })
}

// readPage sends load to the store, and then finishes work, which may be nil. If the room is dropped meanwhile, work expires.
func (r *room) readPage(load *pageload.Load, work *workqueue.Work) {
	h, a := r.host, r.activity
	if r.phase == phaseDropped || a == nil {
		h.work.FinishWork(work)
		return
	}
	h.metrics.loads.Inc()
	r.submitCommand(protocol.Command{Operation: protocol.OpLoad, Range: load.Keys}, func(result protocol.Result) {
		h.work.FinishWork(work)
		h.work.RecordProgress(a.wake)
		load.Result = &result
		r.finishLoad(load)
	})
}

// finishLoad resumes the turn, if load is both awaited and answered.
func (r *room) finishLoad(load *pageload.Load) {
	switch {
	case !load.CanResumeTurn():
	case load.Result.Status != protocol.StatusOK:
		r.dropFenced()
	default:
		r.chargePage(&load.Result.Page)
		if prefetch := r.activity.loads.FinishLoad(load); prefetch != nil {
			r.submitLoad(prefetch)
		}
		r.resumeTurn(load.Result.Page)
	}
}

// resumeTurn first lets the links flush a prefetch, which would otherwise leave only after the turn had processed page.
func (r *room) resumeTurn(page protocol.Page) {
	if r.activity.loads.GetPrefetchBytes() == 0 {
		r.activity.executor.ResumeLoad(page)
		return
	}
	r.host.loop.Defer(func() {
		if r.phase == phaseServing {
			r.activity.executor.ResumeLoad(page)
		}
	})
}
