package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble compacts on goroutines of its own, so the number and names of its files
// differ between runs of a seed. Faults that draw random numbers per file or per
// operation are therefore confined to the log, which only the loop writes.
const (
	dataDirectory  = "/data"
	logDirectory   = dataDirectory + "/raft-log"
	stateDirectory = dataDirectory + "/room-state"
	sectorSize     = 512
	diskSize       = 100 << 30
)

// disk is a file system that knows which writes were synced.
type disk struct {
	files *vfs.MemFS
	// backup is an earlier state of files, or nil.
	backup *vfs.MemFS
	isFull atomic.Bool
}

func newDisk(size shape) *disk {
	if size.hasNoDiskFaults {
		return &disk{files: vfs.NewMem()}
	}
	return &disk{files: vfs.NewCrashableMem()}
}

// mountFileSystem returns the file system for a new process.
func (d *disk) mountFileSystem() vfs.FS {
	d.setFull(d.isFull.Load())
	return errorfs.Wrap(extendingFS{d.files}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isLogWrite := operation.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(operation.Path, logDirectory)
		isRecordWrite := operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, recordPath)
		if d.isFull.Load() && (isLogWrite || isRecordWrite) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (d *disk) setFull(isFull bool) {
	d.isFull.Store(isFull)
	usage := vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: diskSize}
	if isFull {
		usage.AvailBytes, usage.UsedBytes = 0, diskSize
	}
	d.files.TestingSetDiskUsage(usage)
}

func (d *disk) cloneSyncedState() *vfs.MemFS { return d.files.CrashClone(vfs.CrashCloneCfg{}) }

func (d *disk) takeBackup() { d.backup = d.cloneSyncedState() }

func (d *disk) eraseFiles() { d.files = vfs.NewCrashableMem() }

func (d *disk) restoreBackup() {
	d.files = d.backup
	d.takeBackup()
}

// losePower keeps what was synced, and a random subset of the log's other sectors.
func (d *disk) losePower(random *rand.Rand) {
	cached, keptShare := d.files, chooseRandom(random, 0, 0.5, 1)
	d.files = d.cloneSyncedState()
	for _, path := range d.listFiles(logDirectory) {
		content, _ := cached.UnsafeGetFileDataBuffer(path) // nil after a rename that was not synced
		for offset := 0; offset < len(content); offset += sectorSize {
			if random.Float64() < keptShare {
				d.overwriteBytes(path, offset, content[offset:min(offset+sectorSize, len(content))])
			}
		}
	}
}

func (d *disk) flipLogBit(random *rand.Rand) {
	if paths := d.listFiles(logDirectory); len(paths) > 0 {
		d.flipBit(chooseRandom(random, paths...), random.Float64())
	}
}

// damageTables flips a bit in the footer of every table, so that any read fails.
func (d *disk) damageTables() {
	for _, path := range d.listFiles(stateDirectory) {
		if strings.HasSuffix(path, ".sst") {
			d.flipBit(path, 1)
		}
	}
}

// flipBit changes the byte at the given fraction of the file's length.
func (d *disk) flipBit(path string, fraction float64) {
	if content := must(d.files.UnsafeGetFileDataBuffer(path)); len(content) > 0 {
		offset := int(fraction * float64(len(content)-1))
		d.overwriteBytes(path, offset, []byte{content[offset] ^ 1<<(offset%8)})
	}
}

func (d *disk) listFiles(directory string) []string {
	paths, _ := d.files.List(directory) // an empty disk has no directory
	for index, name := range paths {
		paths[index] = d.files.PathJoin(directory, name)
	}
	slices.Sort(paths)
	return paths
}

func (d *disk) overwriteBytes(path string, offset int, data []byte) {
	file := must(d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must(file.WriteAt(data, int64(offset)))
	must(file, file.Sync())
	must(file, file.Close())
}

// must is for operations that fail only if the simulator itself is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
