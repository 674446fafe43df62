package backup

import (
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

// recheckInterval follows a check that failed for a reason other than damage.
const recheckInterval = time.Minute

// checkSegmentSizes fails if a listed segment is missing or truncated. Only the file itself proves that:
// the listing, which a server can truncate, just selects the files to open.
func (d *backupDirectory) checkSegmentSizes() error {
	segments := d.listStoredSegments()
	sizes, err := d.files.ListFiles()
	if isTemporaryFailure(err) {
		return nil
	}
	for _, segment := range segments {
		if size, exists := sizes[segment.getName()]; exists && segment.checkSize(size) == nil {
			continue
		}
		file, err := d.files.OpenFile(segment.getName())
		if err == nil {
			err = segment.checkSize(file.Size())
			_ = file.Close()
		}
		if err := d.recordDamage(segment, err); errors.Is(err, errDamagedBackup) {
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

// runScrubs verifies all segments again and again, until one is damaged or ctx ends. It skips no segment that it cannot read.
func (d *backupDirectory) runScrubs(ctx context.Context, onFailure func(error)) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		for segments := d.listStoredSegments(); len(segments) > 0 && ctx.Err() == nil; {
			switch err := d.verifySegment(ctx, segments[0]); {
			case err == nil:
				segments = segments[1:]
			case errors.Is(err, errDamagedBackup):
				return err
			default:
				onFailure(fmt.Errorf("verify %s: %w", segments[0].getName(), err))
				_ = waitFor(ctx, recheckInterval)
			}
		}
		_ = waitFor(ctx, min(max(scrubPauseFactor*time.Since(startTime), d.policy.minScrubPause), d.policy.maxScrubPause))
	}
	return nil
}

// verifySegment reads segment whole, and returns the result of recordDamage, or nil if ctx ends.
func (d *backupDirectory) verifySegment(ctx context.Context, segment segmentInfo) error {
	if ctx.Err() != nil {
		return nil
	}
	files, err := openSegments(d.files, []segmentInfo{segment})
	if err == nil {
		err = files.readVersions(ctx, "", func(time.Time, *protocol.IncrementPart) error { return nil })
		files.closeFiles()
	}
	if ctx.Err() != nil {
		return nil
	}
	return d.recordDamage(segment, err)
}

// verifySegments fails only if one of segments is damaged.
func (d *backupDirectory) verifySegments(ctx context.Context, segments []segmentInfo) error {
	for _, segment := range segments {
		if err := d.verifySegment(ctx, segment); errors.Is(err, errDamagedBackup) {
			return err
		}
	}
	return nil
}

// recheckDamagedSegment keeps a restarted backup from looking healthy until its scrub reaches the segment. It runs before any worker.
func (d *backupDirectory) recheckDamagedSegment() error {
	for _, segment := range d.manifest.Segments {
		if segment.Number == d.manifest.DamagedSegment {
			if err := d.verifySegment(context.Background(), segment); err != nil {
				return err
			}
		}
	}
	d.manifest.DamagedSegment = 0
	return nil
}

// isTemporaryFailure reports that the process lacks a resource, or that a bucket is unavailable.
func isTemporaryFailure(err error) bool {
	causes := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, location.ErrUnavailable}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// recordDamage takes the result of a check of segment. It returns nil if the check passed or a merge has replaced
// the segment, cause if that is a temporary failure, and otherwise errDamagedBackup.
func (d *backupDirectory) recordDamage(segment segmentInfo, cause error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.ContainsFunc(d.manifest.Segments, func(listed segmentInfo) bool { return listed.Number == segment.Number }) {
		return nil
	}
	if cause == nil || isTemporaryFailure(cause) {
		return cause
	}
	d.manifest.DamagedSegment = segment.Number
	return fmt.Errorf("%w: read %s: %w", errDamagedBackup, segment.getName(), cause)
}
