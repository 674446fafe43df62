package controller

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/buildhealth"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// slowCohortTimeout is how long a cohort must be slow before its rollout is aborted. Its first turns compete with its moves.
const slowCohortTimeout = 3 * time.Second

// rolloutGuard aborts a running rollout whose cohort is clearly worse than the other rooms. The hosts
// hold the measurements and report them to every controller, so a takeover restarts only slowCohortTimeout.
type rolloutGuard struct {
	// slowSince is zero while the cohort is not slow.
	slowSince env.Instant
}

// checkRollout must follow the admissions of d, and precede its edits, so that an operator cannot finish a failing rollout.
func (g *rolloutGuard) checkRollout(d *draft, now env.Instant, wallTime time.Time) {
	rollout := d.getRollout()
	if rollout == nil || rollout.State != protocol.RolloutRunning {
		g.slowSince = 0
		return
	}
	if reason := g.findAbortReason(d, rollout, now); reason != "" {
		d.config.Logger.Warn("aborting the rollout", "build", rollout.Build, "reason", reason)
		_ = d.abortRollout(reason, wallTime) // it cannot fail for a running rollout
	}
}

func (g *rolloutGuard) findAbortReason(d *draft, rollout *protocol.Rollout, now env.Instant) string {
	// A host that joins with another schema ends the rollout in the view that admits it.
	if len(d.changed) > 0 {
		raisesSchema, err := d.checkSchemas(rollout.Build)
		if err != nil {
			return err.Error()
		}
		if raisesSchema && !rollout.RaisesSchema {
			return fmt.Sprintf("a regular host has joined with a lower schema than build %s", rollout.Build)
		}
	}
	if rollout.DisablesAutomaticAbort {
		g.slowSince = 0
		return ""
	}
	cohort, baseline := summarizeTurns(filterByBuild(d.listHosts(true), rollout.Build)), summarizeTurns(d.listHosts(false))
	if reason := buildhealth.CompareFailures(cohort, baseline); reason != "" {
		return reason
	}
	reason := buildhealth.CompareTurnTimes(cohort, baseline)
	switch {
	case reason == "":
		g.slowSince = 0
	case g.slowSince == 0:
		g.slowSince = now
	case now.Sub(g.slowSince) >= slowCohortTimeout:
		return reason
	}
	return ""
}

func summarizeTurns(hosts []*peer) *buildhealth.Summary {
	var summary buildhealth.Summary
	for _, host := range hosts {
		summary.AddHost(host.turnHealth)
	}
	return &summary
}
