package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Every time in a continuous backup is on its timeline, which follows the wall clock of the backup's machine,
// except that it does not step. A wrong clock therefore neither expires states nor dates them in the future.
// The manifest lists the steps, with which a reader converts between the two.
const (
	// maxForwardStep is the part of a forward step that the timeline follows. The machine may have been suspended
	// instead, and maxStateAge is enough to make that a gap.
	maxForwardStep = maxStateAge
	// maxBackwardStep is the largest backward step that the timeline follows. recordSnapshot keeps versions in order across it.
	maxBackwardStep = 500 * time.Millisecond
)

// clockStep says that from StartTime on, the timeline is Offset ahead of the wall clock.
type clockStep struct {
	StartTime time.Time     `json:"start_time"`
	Offset    time.Duration `json:"offset"`
}

// clockSteps is in order. Before the first step, the offset is zero. Elements never change, since copies of a manifest share them.
type clockSteps []clockStep

func (s clockSteps) getLastOffset() time.Duration {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Offset
}

func (s clockSteps) convertToWallTime(t time.Time) time.Time {
	for len(s) > 0 && s[len(s)-1].StartTime.After(t) {
		s = s[:len(s)-1]
	}
	return t.Add(-s.getLastOffset())
}

// convertToTimeline returns the last moment at which the wall clock showed wallTime. It fails if the clock skipped that.
func (s clockSteps) convertToTimeline(wallTime time.Time) (time.Time, error) {
	var skipError error
	for count := len(s); count >= 0; count-- {
		t := wallTime.Add(s[:count].getLastOffset())
		switch {
		case count > 0 && t.Before(s[count-1].StartTime):
		case count < len(s) && t.After(s[count].StartTime):
			skipError = cmp.Or(skipError, fmt.Errorf("the backup's clock skipped %s, in a step to %s", FormatTime(wallTime), FormatTime(s.convertToWallTime(s[count].StartTime))))
		default:
			return t, nil
		}
	}
	return time.Time{}, skipError
}

// forgetBefore drops the steps that only a time before startTime would need.
func (s clockSteps) forgetBefore(startTime time.Time) clockSteps {
	for len(s) > 1 && !s[1].StartTime.After(startTime) {
		s = s[1:]
	}
	return s
}

// clockReading has the values of three clocks at one moment.
type clockReading struct {
	wallTime  time.Time
	monotonic time.Duration
	// clusterTime is that of a controller. It tells a restarted backup how long it was down, and is zero if it is unknown.
	clusterTime time.Time
}

// processStartTime is the origin of clockReading.monotonic.
var processStartTime = time.Now()

// readLocalClocks omits the monotonic reading from wallTime, so that times compare the same before and after they are stored.
func readLocalClocks() clockReading {
	now := time.Now()
	return clockReading{wallTime: now.UTC().Round(0), monotonic: now.Sub(processStartTime)}
}

// readClocks extrapolates the time of the last status.
func (c *Client) readClocks() clockReading {
	now, atStatus := readLocalClocks(), c.statusReading.Load()
	if !atStatus.clusterTime.IsZero() {
		now.clusterTime = atStatus.clusterTime.Add(now.monotonic - atStatus.monotonic)
	}
	return now
}

// timeline is the stored part of a backup's clock.
type timeline struct {
	// LastTime is the latest reading of the timeline, and LastClusterTime the clusterTime of that moment.
	LastTime        time.Time  `json:"last_time,omitzero"`
	LastClusterTime time.Time  `json:"last_cluster_time,omitzero"`
	Steps           clockSteps `json:"clock_steps,omitempty"`
}

// advanceTo sets LastTime to the moment of now. It records a step if the wall clock has not advanced by about elapsed.
func (t *timeline) advanceTo(now clockReading, elapsed time.Duration) {
	expected := t.LastTime.Add(elapsed)
	t.LastTime, t.LastClusterTime = now.wallTime.Add(t.Steps.getLastOffset()), now.clusterTime
	switch step := t.LastTime.Sub(expected); {
	case step > maxForwardStep:
		t.LastTime = expected.Add(maxForwardStep)
	case step < -maxBackwardStep:
		t.LastTime = expected
	default:
		return
	}
	t.Steps = append(slices.Clip(t.Steps), clockStep{StartTime: t.LastTime, Offset: t.LastTime.Sub(now.wallTime)})
}

// resumeTimeline advances the timeline across the time in which no backup ran. No monotonic
// clock has measured that, so it takes the lower of the results of the two wall clocks.
func (m *manifest) resumeTimeline(now clockReading) {
	if m.LastTime.IsZero() { // An earlier release wrote the manifest.
		m.LastTime = slices.MaxFunc([]time.Time{m.StartTime, m.findLastVersionTime()}, time.Time.Compare)
	}
	downtimes := []time.Duration{now.wallTime.Add(m.Steps.getLastOffset()).Sub(m.LastTime)}
	if !now.clusterTime.IsZero() && !m.LastClusterTime.IsZero() {
		downtimes = append(downtimes, now.clusterTime.Sub(m.LastClusterTime))
	}
	downtime := slices.Min(downtimes)
	if downtimes[0] < -maxBackwardStep {
		downtime = maxStateAge // Only the controller's clock remains, which alone must not expire anything.
	}
	m.advanceTo(now, max(downtime, 0))
}

// readTimeline returns the current time on the timeline.
func (d *backupDirectory) readTimeline() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.readClocks()
	d.manifest.advanceTo(now, now.monotonic-d.lastMonotonic)
	d.lastMonotonic = now.monotonic
	return d.manifest.LastTime
}
