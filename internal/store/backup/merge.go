package backup

import (
	"context"
	"time"
)

const (
	// Segments are merged once mergeFactor of them are in one size class. The first class ends at smallSegmentSize, and
	// each further one is mergeFactor times as large. That bounds both their number and how often a version is rewritten.
	mergeFactor      = 16
	smallSegmentSize = 64 << 10
	sizeClassCount   = 4
	maxMergeInputs   = 256
	// maxMergeBacklog is the number of mergeable segments at which snapshots wait. A reader needs all segments at once,
	// so merges that cannot keep up must raise the lag, and not the number of segments.
	maxMergeBacklog = 2048
	// expiriesPerRetention is how often per retention period the oldest versions are replaced by their result.
	expiriesPerRetention = 4
)

// mergePlan is segments that one new segment will replace.
type mergePlan struct {
	inputs []segmentInfo
	// startTime, unless it is zero, becomes that of the backup. inputs then has every version up to it.
	startTime time.Time
	// manifest is from the same moment as inputs, so it has no base that they lack.
	manifest *manifest
	// erasure is nil unless the merge erases rooms.
	erasure *erasurePlan
}

func getSizeClass(size int64) (class int) {
	for ; size >= smallSegmentSize; size /= mergeFactor {
		class++
	}
	return class
}

// awaitMergeBacklog waits until fewer than maxMergeBacklog segments await a merge, and the next save has room for more.
func (d *backupDirectory) awaitMergeBacklog(ctx context.Context) error {
	for d.countMergeableSegments() >= maxMergeBacklog || d.countBufferedBytes() >= maxUnsavedBytes {
		if err := waitFor(ctx, retryInterval); err != nil {
			return err
		}
	}
	return nil
}

func (d *backupDirectory) countMergeableSegments() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, segment := range d.manifest.Segments {
		if getSizeClass(segment.Size) < sizeClassCount {
			count++
		}
	}
	return count
}

// planMerge reserves the segments of a size class, if it has enough.
func (d *backupDirectory) planMerge(class int) *mergePlan {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	plan := new(mergePlan)
	for _, segment := range d.manifest.Segments {
		if getSizeClass(segment.Size) == class && !d.mergingSegments[segment.Number] && len(plan.inputs) < maxMergeInputs {
			plan.inputs = append(plan.inputs, segment)
		}
	}
	if len(plan.inputs) < mergeFactor {
		return nil
	}
	return d.reserveInputs(plan)
}

// planExpiry reserves the segments that have versions older than retention, if that is due and none is being merged.
func (d *backupDirectory) planExpiry(now time.Time, retention time.Duration) *mergePlan {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	plan := &mergePlan{startTime: now.Add(-retention)}
	if plan.startTime.Sub(d.manifest.StartTime) < retention/expiriesPerRetention {
		return nil
	}
	for _, segment := range d.manifest.Segments {
		if segment.StartTime.After(plan.startTime) {
			continue
		}
		if d.mergingSegments[segment.Number] {
			return nil
		}
		plan.inputs = append(plan.inputs, segment)
	}
	return d.reserveInputs(plan)
}

func (d *backupDirectory) reserveInputs(plan *mergePlan) *mergePlan {
	plan.manifest = d.manifest.clone()
	for _, segment := range plan.inputs {
		d.mergingSegments[segment.Number] = true
	}
	return plan
}

func (d *backupDirectory) releaseInputs(plan *mergePlan) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, segment := range plan.inputs {
		delete(d.mergingSegments, segment.Number)
	}
}

// mergeSegments carries out plan. It reads nothing from the cluster.
func (d *backupDirectory) mergeSegments(ctx context.Context, plan *mergePlan) error {
	defer d.releaseInputs(plan)
	output, err := d.writeMergedSegment(ctx, plan)
	if err != nil {
		return err
	}
	d.addSegment(output, func(m *manifest) {
		m.removeSegments(plan.inputs)
		for _, input := range plan.inputs {
			d.deletionTimes[input.getName()] = time.Now().Add(d.policy.deletionDelay)
		}
		if plan.erasure != nil {
			for name := range d.deletionTimes { // The inputs of earlier merges have the erased rooms too.
				d.deletionTimes[name] = time.Time{}
			}
			plan.erasure.updateManifest(m)
		}
		if !plan.startTime.IsZero() {
			m.StartTime = plan.startTime
			m.Steps = m.Steps.forgetBefore(plan.startTime)
			for index := range m.Shards {
				m.Shards[index].forgetBefore(plan.startTime)
			}
		}
	})
	return nil
}

func (d *backupDirectory) writeMergedSegment(ctx context.Context, plan *mergePlan) (*segmentWriter, error) {
	inputs, err := openSegments(d.files, plan.inputs)
	if err != nil {
		return nil, err
	}
	defer inputs.closeFiles()
	output := d.newSegmentWriter()
	// With the zero time, every version is a later one, and is copied.
	versions := replay{manifest: plan.manifest, time: plan.startTime, onState: output.writePart, onLater: output.writePart}
	if plan.erasure != nil {
		plan.erasure.configureReplay(&versions)
	}
	return output, d.finishSegment(output, versions.readSegments(ctx, inputs, ""))
}
