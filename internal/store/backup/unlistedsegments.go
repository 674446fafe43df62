package backup

import (
	"context"
	"strconv"
	"strings"
	"time"
)

// A superseded writer can upload a segment before its next save fails. No manifest lists that file, but it has rooms' data.
//
// Invariant: such a file is deleted only after a save that follows the listing, which proves that no later writer has
// uploaded it. For example, if this writer is the superseded one, it finds its successor's segments, and its save fails.

// listSegmentFiles returns the number of each segment file, by name.
func (d *backupDirectory) listSegmentFiles() (map[string]uint64, error) {
	sizes, err := d.files.ListFiles()
	numbers := map[string]uint64{}
	for name := range sizes {
		if digits, isSegment := strings.CutSuffix(name, segmentSuffix); isSegment {
			numbers[name], _ = strconv.ParseUint(digits, 10, 63)
		}
	}
	return numbers, err
}

// expireUnlistedSegments makes the next save delete every segment file that the manifest does not list.
func (d *backupDirectory) expireUnlistedSegments(ctx context.Context) error {
	if !d.files.IsRemote() { // The lock excludes other writers.
		return nil
	}
	numbers, err := d.listSegmentFiles()
	for err == nil && !d.scheduleDeletions(numbers) {
		err = waitFor(ctx, retryInterval)
	}
	return err
}

// collectUnlistedSegments finds what a superseded writer has uploaded after an erasure. It leaves open segments,
// and a failed listing, to the next call.
func (d *backupDirectory) collectUnlistedSegments() {
	if !d.files.IsRemote() {
		return
	}
	if numbers, err := d.listSegmentFiles(); err == nil {
		d.scheduleDeletions(numbers)
	}
}

// scheduleDeletions removes from numbers all but the open segments, which may yet be listed, and reports whether none is left.
// The inputs of a merge keep their deletion time.
func (d *backupDirectory) scheduleDeletions(numbers map[string]uint64) (isComplete bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, segment := range d.manifest.Segments {
		if segment.buffer == nil {
			delete(numbers, segment.getName())
		}
	}
	for name, number := range numbers {
		if !d.openSegments[number] {
			d.manifest.LastSegmentNumber = max(d.manifest.LastSegmentNumber, number)
			if _, isScheduled := d.deletionTimes[name]; !isScheduled {
				d.deletionTimes[name] = time.Time{}
			}
			delete(numbers, name)
		}
	}
	return len(numbers) == 0
}
