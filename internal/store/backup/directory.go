package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// backupDirectory is a continuous backup that is open for writing.
type backupDirectory struct {
	files      location.Directory
	policy     storagePolicy
	lock       io.Closer
	readClocks func() clockReading

	mutex sync.Mutex
	// manifest is ahead of the stored one until the next saveManifest.
	manifest *manifest
	// deletionTimes has the files that the manifest does not list. The first save after its time deletes each.
	deletionTimes map[string]time.Time
	// mergingSegments has the numbers of the inputs of the merges in progress, and of the buffered segments.
	mergingSegments map[uint64]bool
	// openSegments has the numbers of the segments that have been started, and have neither failed nor been added.
	openSegments map[uint64]bool
	// lastMonotonic is from the same clockReading as the manifest's LastTime.
	lastMonotonic time.Duration
}

// openBackupDirectory creates a backup in files, or continues the one that is there.
func openBackupDirectory(files location.Directory, cluster string, shardCount int, readClocks func() clockReading) (*backupDirectory, error) {
	sizes, err := files.ListFiles()
	if err != nil {
		return nil, err
	}
	if _, isBackup := sizes[location.ManifestName]; !isBackup && len(sizes) > 0 {
		return nil, errors.New("the directory is neither empty nor a continuous backup")
	}
	d := &backupDirectory{
		files: files, policy: choosePolicy(files), readClocks: readClocks,
		deletionTimes: map[string]time.Time{}, mergingSegments: map[uint64]bool{}, openSegments: map[uint64]bool{},
	}
	if d.lock, err = files.Lock(); err != nil {
		return nil, err
	}
	if err := d.loadManifest(cluster, shardCount); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (d *backupDirectory) loadManifest(cluster string, shardCount int) (err error) {
	now := d.readClocks()
	d.lastMonotonic = now.monotonic
	d.manifest, err = readManifest(d.files)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.manifest = &manifest{Cluster: cluster, StartTime: now.wallTime, Shards: make([]shardProgress, shardCount), Reader: rand.Uint64()}
		d.manifest.resumeTimeline(now)
		return d.manifest.writeTo(d.files)
	case err != nil:
		return err
	case d.manifest.Cluster != cluster || len(d.manifest.Shards) != shardCount:
		return fmt.Errorf("the directory has a backup of cluster %s, and this is cluster %s; use a new directory", d.manifest.Cluster, cluster)
	}
	d.manifest.Reader = cmp.Or(d.manifest.Reader, rand.Uint64())
	d.manifest.resumeTimeline(now)
	if err := cmp.Or(d.checkSegmentSizes(), d.recheckDamagedSegment()); err != nil {
		return err
	}
	return d.deleteUnlistedSegments()
}

// deleteUnlistedSegments removes what an earlier writer has left. In a bucket, that writer may still run and be about to
// list those segments, so a new manifest first supersedes it. That manifest also keeps later writers from their numbers.
func (d *backupDirectory) deleteUnlistedSegments() error {
	numbers, err := d.listSegmentFiles()
	if err != nil {
		return err
	}
	for _, segment := range d.manifest.Segments {
		delete(numbers, segment.getName())
	}
	var names []string
	for name, number := range numbers {
		d.manifest.LastSegmentNumber = max(d.manifest.LastSegmentNumber, number)
		names = append(names, name)
	}
	if d.files.IsRemote() { // A local disk may be too full for this.
		if err := d.manifest.writeTo(d.files); err != nil {
			return err
		}
	}
	return d.deleteFiles(names)
}

func (d *backupDirectory) deleteFiles(names []string) error {
	workers, ctx := errgroup.WithContext(context.Background())
	workers.SetLimit(maxConcurrentRequests)
	for _, name := range names {
		workers.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			return d.files.RemoveFile(name)
		})
	}
	return workers.Wait()
}

func (d *backupDirectory) newSegmentWriter() *segmentWriter {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.manifest.LastSegmentNumber++
	info := segmentInfo{Number: d.manifest.LastSegmentNumber}
	d.openSegments[info.Number] = true
	return &segmentWriter{output: segmentOutput{files: d.files, name: info.getName()}, info: info}
}

// finishSegment calls finishFile. A commit that failed may still have created the file, so that is deleted later.
func (d *backupDirectory) finishSegment(segment *segmentWriter, cause error) error {
	err := segment.finishFile(cause)
	if err == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.openSegments, segment.info.Number)
	if !segment.isEmpty() {
		d.deletionTimes[segment.info.getName()] = time.Time{}
	}
	return err
}

func (d *backupDirectory) copyManifest() *manifest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.manifest.clone()
}

// addSegment lists the finished segment, unless it is empty. update changes the manifest atomically with that.
func (d *backupDirectory) addSegment(segment *segmentWriter, update func(*manifest)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.openSegments, segment.info.Number)
	if !segment.isEmpty() {
		d.manifest.Segments = append(d.manifest.Segments, segment.info)
	}
	if segment.info.buffer != nil {
		d.mergingSegments[segment.info.Number] = true
	}
	update(d.manifest)
}

// saveManifest returns the manifest that it has made durable. Calls must not be concurrent.
func (d *backupDirectory) saveManifest() (*manifest, error) {
	d.mutex.Lock()
	saved, now := d.manifest.clone(), time.Now()
	var dueNames []string
	for name, deletionTime := range d.deletionTimes {
		if !deletionTime.After(now) {
			dueNames = append(dueNames, name)
		}
	}
	d.mutex.Unlock()
	if err := d.storeBufferedSegments(saved); err != nil {
		return nil, err
	}
	if err := saved.writeTo(d.files); err != nil {
		return nil, err
	}
	if err := d.deleteFiles(dueNames); err != nil { // erase takes a successful save as proof of these deletions.
		return nil, fmt.Errorf("delete replaced segments: %w", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range dueNames {
		delete(d.deletionTimes, name)
	}
	return saved, nil
}
