package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// backupDirectory is a continuous backup that is open for writing.
type backupDirectory struct {
	path       string
	lock       io.Closer
	readClocks func() clockReading

	mutex sync.Mutex
	// manifest is ahead of the stored one until the next saveManifest.
	manifest *manifest
	// replacedSegments are deleted once the stored manifest no longer lists them.
	replacedSegments []segmentInfo
	// mergingSegments has the numbers of the inputs of the merges in progress.
	mergingSegments map[uint64]bool
	// lastMonotonic is from the same clockReading as the manifest's LastTime.
	lastMonotonic time.Duration
}

// openBackupDirectory creates a backup in path, or continues the one that is there.
func openBackupDirectory(path, cluster string, shardCount int, readClocks func() clockReading) (*backupDirectory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	names, err := vfs.Default.List(path)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, manifestName) && slices.ContainsFunc(names, func(name string) bool {
		return name != lockName && name != temporaryManifestName && name != "lost+found"
	}) {
		return nil, errors.New("the directory is neither empty nor a continuous backup")
	}
	d := &backupDirectory{path: path, readClocks: readClocks, mergingSegments: map[uint64]bool{}}
	if d.lock, err = vfs.Default.Lock(filepath.Join(path, lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock the directory, to which another backup may be writing: %w", err)
	}
	if err := d.loadManifest(cluster, shardCount); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (d *backupDirectory) loadManifest(cluster string, shardCount int) (err error) {
	now := d.readClocks()
	d.lastMonotonic = now.monotonic
	d.manifest, err = readManifest(d.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.manifest = &manifest{Cluster: cluster, StartTime: now.wallTime, Shards: make([]shardProgress, shardCount), Reader: rand.Uint64()}
		d.manifest.resumeTimeline(now)
		return errors.Join(d.manifest.writeTo(d.path), syncDirectory(filepath.Dir(filepath.Clean(d.path))))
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

func (d *backupDirectory) deleteUnlistedSegments() error {
	isListed := map[string]bool{}
	for _, segment := range d.manifest.Segments {
		isListed[segment.getName()] = true
	}
	names, err := vfs.Default.List(d.path)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) && !isListed[name] {
			err = errors.Join(err, os.Remove(filepath.Join(d.path, name)))
		}
	}
	return err
}

func (d *backupDirectory) newSegmentWriter() *segmentWriter {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.manifest.LastSegmentNumber++
	return &segmentWriter{directory: d.path, info: segmentInfo{Number: d.manifest.LastSegmentNumber}}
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
	if !segment.isEmpty() {
		d.manifest.Segments = append(d.manifest.Segments, segment.info)
	}
	update(d.manifest)
}

// saveManifest returns the manifest that it has made durable. Calls must not be concurrent.
func (d *backupDirectory) saveManifest() (*manifest, error) {
	d.mutex.Lock()
	saved, replaced := d.manifest.clone(), d.replacedSegments
	d.mutex.Unlock()
	if err := saved.writeTo(d.path); err != nil {
		return nil, err
	}
	for _, segment := range replaced {
		_ = os.Remove(filepath.Join(d.path, segment.getName())) // the next start deletes unlisted segments
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.replacedSegments = d.replacedSegments[len(replaced):]
	return saved, nil
}
