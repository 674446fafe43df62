package backup

import (
	"context"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

const (
	// maxUnsavedBytes is the size of all buffered segments at which snapshots wait, as in an outage of the bucket.
	maxUnsavedBytes = 64 << 20
	// maxConcurrentRequests bounds the files that one step opens or deletes at a time.
	maxConcurrentRequests = 16
)

// storagePolicy has the settings of a continuous backup that follow from the cost of its storage.
type storagePolicy struct {
	saveInterval, sizeCheckInterval time.Duration
	minScrubPause, maxScrubPause    time.Duration
	// deletionDelay keeps the inputs of a merge for the readers of earlier manifests.
	deletionDelay time.Duration
	// A snapshot of up to maxBufferSize waits in memory for the next save, which stores all of those in one file.
	maxBufferSize int
}

// choosePolicy gives a bucket about one write per second, whatever the number of shards.
func choosePolicy(files location.Directory) storagePolicy {
	if files.IsRemote() {
		return storagePolicy{
			saveInterval: 2 * time.Second, sizeCheckInterval: time.Minute,
			minScrubPause: 24 * time.Hour, maxScrubPause: 7 * 24 * time.Hour,
			deletionDelay: time.Hour, maxBufferSize: 1 << 20,
		}
	}
	return storagePolicy{
		saveInterval: 500 * time.Millisecond, sizeCheckInterval: 500 * time.Millisecond,
		minScrubPause: 10 * time.Second, maxScrubPause: 6 * time.Hour,
	}
}

func (d *backupDirectory) listStoredSegments() []segmentInfo {
	return slices.DeleteFunc(d.copyManifest().Segments, func(s segmentInfo) bool { return s.buffer != nil })
}

func (d *backupDirectory) countBufferedBytes() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, segment := range d.manifest.Segments {
		count += len(segment.buffer)
	}
	return count
}

// storeBufferedSegments replaces the buffered segments of saved by one file, there and in the current manifest.
// They have been reserved since addSegment, so no other merge has them.
func (d *backupDirectory) storeBufferedSegments(saved *manifest) error {
	buffered := slices.DeleteFunc(slices.Clone(saved.Segments), func(s segmentInfo) bool { return s.buffer == nil })
	if len(buffered) == 0 {
		return nil
	}
	output, err := d.writeMergedSegment(context.Background(), &mergePlan{inputs: buffered, manifest: saved})
	if err != nil {
		return err
	}
	d.addSegment(output, func(m *manifest) {
		m.removeSegments(buffered)
		for _, segment := range buffered {
			delete(d.mergingSegments, segment.Number)
		}
	})
	saved.removeSegments(buffered)
	if !output.isEmpty() {
		saved.Segments = append(saved.Segments, output.info)
	}
	saved.LastSegmentNumber = output.info.Number
	return nil
}
