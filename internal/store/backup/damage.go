package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// A restore needs every segment, so a backup that finds a damaged one stops instead of adding to it.
// It checks the sizes often, and the content in scrubs and after a failed merge.
//
// The pause after a scrub is scrubPauseFactor times as long as the scrub, within the bounds of the storagePolicy.
const scrubPauseFactor = 100

var errDamagedBackup = errors.New("the backup is damaged; use a new directory")

// checkSegmentSizes fails if a listed segment is missing or truncated.
func (d *backupDirectory) checkSegmentSizes() error {
	segments := d.listStoredSegments()
	sizes, listError := d.files.ListFiles()
	for _, segment := range segments {
		size, exists := sizes[segment.getName()]
		cause := listError
		if cause == nil && !exists {
			cause = syscall.ENOENT
		}
		if err := d.recordDamage(segment, cmp.Or(cause, segment.checkSize(size))); err != nil {
			return err
		}
	}
	return nil
}

// runSizeChecks compares the files with the manifest, until checkSegmentSizes fails or ctx ends.
func (d *backupDirectory) runSizeChecks(ctx context.Context) error {
	for waitFor(ctx, d.policy.sizeCheckInterval) == nil {
		if err := d.checkSegmentSizes(); err != nil {
			return err
		}
		d.collectUnlistedSegments()
	}
	return nil
}

// runScrubs verifies all segments again and again, until one is damaged or ctx ends.
func (d *backupDirectory) runScrubs(ctx context.Context) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		if err := d.verifySegments(ctx, d.listStoredSegments()); err != nil {
			return err
		}
		_ = waitFor(ctx, min(max(scrubPauseFactor*time.Since(startTime), d.policy.minScrubPause), d.policy.maxScrubPause))
	}
	return nil
}

// verifySegments reads each of segments whole, and fails only if one is damaged.
func (d *backupDirectory) verifySegments(ctx context.Context, segments []segmentInfo) error {
	for _, segment := range segments {
		files, err := openSegments(d.files, []segmentInfo{segment})
		if err == nil {
			err = files.readVersions(ctx, "", func(time.Time, *protocol.IncrementPart) error { return nil })
			files.closeFiles()
		}
		if ctx.Err() != nil {
			break
		}
		if err := d.recordDamage(segment, err); err != nil {
			return err
		}
	}
	return nil
}

// recheckDamagedSegment keeps a restarted backup from looking healthy until its scrub reaches the segment. It runs before any worker.
func (d *backupDirectory) recheckDamagedSegment() error {
	damaged := slices.DeleteFunc(slices.Clone(d.manifest.Segments), func(s segmentInfo) bool { return s.Number != d.manifest.DamagedSegment })
	d.manifest.DamagedSegment = 0
	return d.verifySegments(context.Background(), damaged)
}

// recordDamage takes the result of a check of segment. It returns nil if that
// failed only because the process lacks a resource, a bucket is unavailable, or a merge has replaced the segment.
func (d *backupDirectory) recordDamage(segment segmentInfo, cause error) error {
	temporaryCauses := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, location.ErrUnavailable}
	if cause == nil || slices.ContainsFunc(temporaryCauses, func(temporary error) bool { return errors.Is(cause, temporary) }) {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.ContainsFunc(d.manifest.Segments, func(listed segmentInfo) bool { return listed.Number == segment.Number }) {
		return nil
	}
	d.manifest.DamagedSegment = segment.Number
	return fmt.Errorf("%w: read %s: %w", errDamagedBackup, segment.getName(), cause)
}
