package host

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxMaintenanceRate is in rooms per second. It paces the work that can come due in many rooms
	// at once and that no client waits for: alarms, and the close events of a removed gateway.
	maxMaintenanceRate = 2000
	// maxAlarmDelay keeps the deadline of a distant alarm's timer from overflowing.
	maxAlarmDelay = time.Hour
)

// newMaintenanceBacklog returns the rooms that wait for runMaintenance. A wake that it causes is work of its own.
func newMaintenanceBacklog(queue *workqueue.Queue) *workqueue.Backlog[*room] {
	return workqueue.NewBacklog(queue, workqueue.BacklogConfig[*room]{
		Priority: admission.Join,
		GetRate:  func(int) float64 { return maxMaintenanceRate },
		StartItem: func(r *room, work *workqueue.Work) (hasWork bool) {
			if hasWork = r.runMaintenance(); hasWork {
				queue.FinishWork(work)
			}
			return hasWork
		},
	})
}

func (r *room) queueMaintenance() {
	if !r.isMaintenanceQueued {
		r.isMaintenanceQueued = true
		r.host.maintenance.AddItem(r)
	}
}

// checkGateways queues all rooms if view removes a gateway that any of them refers to.
func (h *Host) checkGateways(view *membership.View) {
	gatewayCount := len(h.gatewayViews)
	maps.DeleteFunc(h.gatewayViews, view.IsRemoved)
	if len(h.gatewayViews) < gatewayCount {
		for _, r := range h.rooms.Items {
			r.queueMaintenance()
		}
	}
}

func (r *room) runMaintenance() (hasWork bool) {
	r.isMaintenanceQueued = false
	if r.phase != phaseServing {
		return false
	}
	hasRemovedGateway := r.hasRemovedGateway()
	r.forgetRemovedGateways()
	isAlarmDue := r.queueAlarmIfDue()
	r.runTurns()
	return hasRemovedGateway || isAlarmDue
}

func (h *Host) isGatewayRemoved(state protocol.StreamState) bool {
	return h.agent.View().IsRemoved(state.Gateway, state.GatewayView)
}

func (r *room) hasRemovedGateway() bool {
	return slices.ContainsFunc(r.header.Streams, r.host.isGatewayRemoved) ||
		slices.ContainsFunc(r.streams, func(s *stream) bool { return r.host.isGatewayRemoved(*s.getState()) })
}

// forgetRemovedGateways ends the streams of removed gateways. Once those ends have
// committed, the room is queued again and deletes the gateways' states.
func (r *room) forgetRemovedGateways() {
	h, hasLiveStream := r.host, false
	for _, s := range r.streams {
		if h.isGatewayRemoved(*s.getState()) {
			s.endStream()
			hasLiveStream = true
		}
	}
	if hasLiveStream || !r.hasRemovedGateway() {
		return
	}
	r.editHostState(func(state *protocol.HostState) { state.PrunedView = max(state.PrunedView, h.agent.View().Version) })
	for _, state := range r.header.Streams {
		if h.isGatewayRemoved(state) {
			r.activity.pipeline.DeleteStreamState(state.Gateway)
		}
	}
	r.requestCommit()
}

// getAlarmDelay returns the time until the room's alarm, and whether it has one.
func (r *room) getAlarmDelay() (time.Duration, bool) {
	alarmTime := r.getMetadata().AlarmTime
	if alarmTime == 0 {
		return 0, false
	}
	delay := max(0, time.UnixMilli(alarmTime).Sub(r.host.loop.WallTime()))
	if r.hasProlongedSuspension(delay) || r.hasProlongedAlarm(delay) {
		return 0, true
	}
	return delay, true
}

// maxCheckedAlarmDelay covers the timers with which a room checks its tasks and retries its postponed events.
const maxCheckedAlarmDelay = 2 * time.Minute

// setAlarmTime also stores the alarm's delay, for hasProlongedAlarm.
func (r *room) setAlarmTime(alarmTime int64) {
	r.activity.pipeline.EditMetadata(&r.header).AlarmTime = alarmTime
	var maxDelaySeconds uint8
	delay := time.UnixMilli(alarmTime).Sub(r.host.loop.WallTime())
	if alarmTime != 0 && delay <= maxCheckedAlarmDelay && r.host.storedFormat >= protocol.Format7 {
		maxDelaySeconds = uint8(max(delay, 0)/time.Second) + 1
	}
	if maxDelaySeconds != r.getHostState().MaxAlarmDelaySeconds {
		r.editHostState(func(state *protocol.HostState) { state.MaxAlarmDelaySeconds = maxDelaySeconds })
	}
	r.scheduleAlarm()
}

// hasProlongedAlarm reports whether the alarm was set by a clock that was ahead of this host's. The turn of an
// early alarm corrects the runtime's timers, and calls setAlarmTime, so an application's alarm causes only one such turn.
func (r *room) hasProlongedAlarm(alarmDelay time.Duration) bool {
	maxDelay := time.Duration(r.getHostState().MaxAlarmDelaySeconds) * time.Second
	return maxDelay > 0 && alarmDelay > maxDelay
}

// hasProlongedSuspension reports whether a suspended socket's timer was set by a clock that was ahead of this host's.
// The turn of an early alarm corrects it. That is tried once, because a room that cannot run postpones all of its timers.
func (r *room) hasProlongedSuspension(alarmDelay time.Duration) bool {
	return r.hasSuspendedSockets() && !r.replay.hasLimitedSuspensions &&
		alarmDelay > r.host.config.Application.GetResumeGracePeriod(r.id.Type())
}

func (r *room) scheduleAlarm() {
	if r.alarmTimer != nil {
		r.alarmTimer.Stop()
		r.alarmTimer = nil
	}
	if delay, hasAlarm := r.getAlarmDelay(); hasAlarm {
		r.alarmTimer = r.host.loop.AfterFunc(min(delay, maxAlarmDelay), r.handleAlarmTimer)
	}
}

// checkClockStep schedules the alarms again if the wall clock has stepped, because timers are monotonic.
func (h *Host) checkClockStep() {
	const minClockStep = 250 * time.Millisecond
	offset := time.Duration(h.loop.WallTime().UnixNano() - int64(h.loop.Now()))
	if (offset - h.clockOffset).Abs() < minClockStep {
		return
	}
	h.clockOffset = offset
	for _, r := range h.rooms.Items {
		if r.replay != nil {
			r.replay.hasLimitedSuspensions = false
		}
		if r.alarmTimer != nil {
			r.scheduleAlarm()
		}
	}
}

// handleAlarmTimer paces the alarms that would have to load their room.
func (r *room) handleAlarmTimer() {
	if r.activity == nil || r.activity.instance == nil {
		r.queueMaintenance()
		return
	}
	r.queueAlarmIfDue()
	r.runTurns()
}

func (r *room) queueAlarmIfDue() (isDue bool) {
	if delay, hasAlarm := r.getAlarmDelay(); !hasAlarm || delay > 0 {
		r.scheduleAlarm()
		return false
	}
	if r.replay != nil && r.getMetadata().AlarmTime > r.host.loop.WallTime().UnixMilli() {
		r.replay.hasLimitedSuspensions = true
	}
	r.queueEvent(nil, app.Event{Kind: app.EventAlarm})
	return true
}
