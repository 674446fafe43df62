package filewatch

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// replacementEvents end the writes to a name. A file that is renamed into place is complete by convention.
	replacementEvents = unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_MOVED_TO
	watchedEvents     = unix.IN_CREATE | unix.IN_OPEN | unix.IN_MODIFY | unix.IN_CLOSE | replacementEvents | unix.IN_EXCL_UNLINK

	// unobservedWriteTimeout is how long a file counts as being written after its last change, if its writer may have
	// opened it unobserved. A complete file has no further event either, so the wait must end.
	unobservedWriteTimeout = time.Minute
)

// writerTracker knows which files are being written. It is safe for concurrent use.
//
// The start of a secret or of a bundle is a valid file, so only its writer knows whether it is complete.
// Suppose that "ssh vault cat secret > secret" stalls after 40 of 64 bytes. The shell has not closed the file,
// so getWriteState reports a writer for as long as the stall lasts.
//
// If the kernel does not answer [probeWriters], the tracker relies on the events of inotify. It watches each file's directory, which
// shows a new file from its first byte, and the file itself, which shows a writer that uses another path, as with a bind mount.
//
// Events are missing if the queue has overflowed, or if a watched directory was replaced. Each file there then counts as
// being written until a writer closes it, or for unobservedWriteTimeout. That does not apply to a directory that is renamed
// into place, nor to a symbolic link that leads to another directory, as in an update of a Kubernetes volume.
type writerTracker struct {
	mutex      sync.Mutex
	fd         int // negative once closed
	fileStates map[watchedFile]fileState
	// overwrittenFiles may have been written under their current names, instead of being renamed into place.
	overwrittenFiles map[watchedFile]bool
	// directoryWatches has the last watch of each directory, by its path without symbolic links.
	directoryWatches map[string]int
	// resolvedDirectories has the directory that last held each tracked path, by that path and by its parent.
	resolvedDirectories map[string]string
	// renamedDirectories got their names by a rename.
	renamedDirectories map[watchedFile]bool
	// unobservedFiles may have a writer that fileStates lacks. Each has the time of its last possible change.
	unobservedFiles map[watchedFile]time.Time
}

// fileState is what the events of a file show since a writer last closed it. It counts no opens, because inotify merges successive equal events.
type fileState uint8

const (
	// fileClosed has no writer. A modification, such as a new timestamp, has no close to wait for.
	fileClosed fileState = iota
	// fileCreated is still open in its creator, unless it is a hard link.
	fileCreated
	// fileOpened has been opened, and no close has followed.
	fileOpened
	// fileRead has been opened, and a reader has then closed it. A writer's open may have been merged with that reader's.
	fileRead
	// fileModified has a writer.
	fileModified
)

// watchedFile is a name in a watched directory, or with an empty name, a watched file.
type watchedFile struct {
	watch int
	name  string
}

func newWriterTracker() (*writerTracker, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	tracker := &writerTracker{
		fd: fd, fileStates: map[watchedFile]fileState{}, directoryWatches: map[string]int{}, unobservedFiles: map[watchedFile]time.Time{},
		resolvedDirectories: map[string]string{}, renamedDirectories: map[watchedFile]bool{}, overwrittenFiles: map[watchedFile]bool{},
	}
	return tracker, os.NewSyscallError("inotify_init1", err)
}

// trackFile makes the events of path, and of the other files in its directory, count from now on. Call it at every poll.
func (t *writerTracker) trackFile(path string) { t.inferWriteState(path) }

func (t *writerTracker) getWriteState(path string) writeState {
	state := t.inferWriteState(path)
	if hasWriter, isKnown := probeWriters(path); isKnown {
		state.hasWriter = hasWriter
	}
	return state
}

// inferWriteState watches trackedPath, and returns what its events show.
func (t *writerTracker) inferWriteState(trackedPath string) (state writeState) {
	path, err := filepath.EvalSymlinks(trackedPath)
	if err != nil {
		return state // The next read reports it.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A repeated call returns the same watch, and a failed one -1, which has no events.
	directory := filepath.Dir(path)
	directoryWatch, _ := unix.InotifyAddWatch(t.fd, directory, watchedEvents)
	fileWatch, _ := unix.InotifyAddWatch(t.fd, path, watchedEvents)
	parentWatch, _ := unix.InotifyAddWatch(t.fd, filepath.Dir(directory), replacementEvents|unix.IN_MASK_ADD)
	isReplaced := t.recordDirectory(trackedPath, directory) && t.directoryWatches[directory] != directoryWatch
	t.directoryWatches[directory] = directoryWatch
	t.readEvents()
	if isReplaced && !t.renamedDirectories[watchedFile{parentWatch, filepath.Base(directory)}] {
		t.markUnobserved(directory, directoryWatch)
	}
	maps.DeleteFunc(t.unobservedFiles, func(_ watchedFile, changeTime time.Time) bool {
		return time.Since(changeTime) >= unobservedWriteTimeout
	})
	for _, file := range []watchedFile{{directoryWatch, filepath.Base(path)}, {fileWatch, ""}} {
		_, isUnobserved := t.unobservedFiles[file]
		state.hasWriter = state.hasWriter || isUnobserved || t.fileStates[file] == fileModified
		state.isWrittenInPlace = state.isWrittenInPlace || t.overwrittenFiles[file]
	}
	return state
}

// recordDirectory notes that trackedPath resolves into directory, and reports whether it, or the last of its siblings, did so before.
func (t *writerTracker) recordDirectory(trackedPath, directory string) (isUnchanged bool) {
	for _, path := range []string{trackedPath, filepath.Dir(trackedPath)} {
		isUnchanged = isUnchanged || t.resolvedDirectories[path] == directory
		t.resolvedDirectories[path] = directory
	}
	return isUnchanged
}

// markUnobserved adds the files of directory, which has watch, to unobservedFiles.
func (t *writerTracker) markUnobserved(directory string, watch int) {
	entries, _ := os.ReadDir(directory) // The directory may be gone.
	for _, entry := range entries {
		file := watchedFile{watch, entry.Name()}
		t.unobservedFiles[file], t.overwrittenFiles[file] = time.Now(), true
	}
}

func (t *writerTracker) readEvents() {
	var buffer [4 << 10]byte
	for {
		size, err := unix.Read(t.fd, buffer[:])
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return
		}
		for data := buffer[:size]; len(data) > 0; {
			var event unix.InotifyEvent
			_, _ = binary.Decode(data, binary.NativeEndian, &event) // The kernel returns whole events.
			end := unix.SizeofInotifyEvent + int(event.Len)
			t.applyEvent(watchedFile{int(event.Wd), unix.ByteSliceToString(data[unix.SizeofInotifyEvent:end])}, event.Mask)
			data = data[end:]
		}
	}
}

func (t *writerTracker) applyEvent(file watchedFile, mask uint32) {
	if mask&unix.IN_ISDIR != 0 && mask&unix.IN_MOVED_TO != 0 {
		t.renamedDirectories[file] = true
	} else if mask&replacementEvents != 0 {
		delete(t.renamedDirectories, file)
	}
	if mask&(unix.IN_CLOSE_WRITE|replacementEvents) != 0 {
		delete(t.unobservedFiles, file)
	} else if _, isUnobserved := t.unobservedFiles[file]; isUnobserved && mask&unix.IN_MODIFY != 0 {
		t.unobservedFiles[file] = time.Now()
	}
	switch state := t.fileStates[file]; {
	case mask&unix.IN_CREATE != 0:
		t.fileStates[file] = fileCreated
	case mask&unix.IN_OPEN != 0 && (state == fileClosed || state == fileRead):
		t.fileStates[file] = fileOpened
	case mask&unix.IN_CLOSE_NOWRITE != 0 && state == fileOpened:
		t.fileStates[file] = fileRead
	case mask&unix.IN_MODIFY != 0 && state == fileRead:
		t.unobservedFiles[file], t.overwrittenFiles[file] = time.Now(), true
	case mask&unix.IN_MODIFY != 0 && state != fileClosed:
		t.fileStates[file] = fileModified
	case mask&unix.IN_CLOSE_WRITE != 0:
		delete(t.fileStates, file)
		if state != fileOpened { // touch opens a file for writing, and modifies nothing.
			t.overwrittenFiles[file] = true
		}
	case mask&replacementEvents != 0:
		delete(t.fileStates, file)
		delete(t.overwrittenFiles, file)
	case mask&unix.IN_IGNORED != 0: // The watched file or directory is gone.
		maps.DeleteFunc(t.fileStates, func(other watchedFile, _ fileState) bool { return other.watch == file.watch })
		maps.DeleteFunc(t.overwrittenFiles, func(other watchedFile, _ bool) bool { return other.watch == file.watch })
	case mask&unix.IN_Q_OVERFLOW != 0: // A lost close must not block a file forever.
		clear(t.fileStates)
		clear(t.renamedDirectories)
		for directory, watch := range t.directoryWatches {
			t.markUnobserved(directory, watch)
		}
	}
}

func (t *writerTracker) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = unix.Close(t.fd)
	t.fd = -1
}
