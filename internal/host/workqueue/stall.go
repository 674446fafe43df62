package workqueue

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
)

// stallEvidence is what one period has shown about the work that holds slots. It only rises within a period.
type stallEvidence uint8

const (
	// nothingAdvanced means that all work in progress may be waiting for an unavailable shard.
	nothingAdvanced stallEvidence = iota
	// advancedSlowly means that the stores answer, so admitting more would only lengthen their queue.
	advancedSlowly
	// finishedWithinPeriod means that newer work has overtaken all that began in earlier periods.
	finishedWithinPeriod
)

// stallDetector tells work that waits for an unavailable shard from work that waits in a slow queue.
type stallDetector struct {
	periodStart env.Instant
	evidence    stallEvidence
}

func (d *stallDetector) recordProgress() { d.evidence = max(d.evidence, advancedSlowly) }

func (d *stallDetector) recordCompletion(startTime env.Instant) {
	d.recordProgress()
	if startTime >= d.periodStart {
		d.evidence = finishedWithinPeriod
	}
}

func (d *stallDetector) isStalled(startTime env.Instant) bool {
	return d.evidence == nothingAdvanced || d.evidence == finishedWithinPeriod && startTime < d.periodStart
}

// RecordProgress notes that work, which may be nil, has advanced without finishing.
func (q *Queue) RecordProgress(work *Work) {
	if work.holdsSlot() {
		q.stalls.recordProgress()
	}
}

// ExpireStalledWork must be called periodically. It frees the slots of work that has been overtaken or that
// blocks all progress, so that an unavailable shard does not stop the rooms of the others.
func (q *Queue) ExpireStalledWork() {
	expired := q.tickets.ExpireTickets(func(ticket *admission.Ticket[*Work]) bool {
		work := ticket.Work
		return work.mayBeStalled != nil && q.stalls.isStalled(ticket.GetAdmissionTime()) && work.mayBeStalled()
	})
	q.stalls = stallDetector{periodStart: q.loop.Now()}
	if len(expired) > 0 {
		q.job.Schedule()
	}
}
