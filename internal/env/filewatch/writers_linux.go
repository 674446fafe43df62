package filewatch

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// completionEvents end the write to a name. A file that is renamed into place is complete by convention.
	completionEvents = unix.IN_CLOSE_WRITE | unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_MOVED_TO
	watchedEvents    = unix.IN_MODIFY | completionEvents | unix.IN_EXCL_UNLINK
)

// writerTracker knows from inotify which files have been modified and not closed since. It is safe for concurrent use.
//
// The start of a secret or of a bundle is a valid file, so only its writer knows whether it is complete.
// Suppose that "ssh vault cat secret > secret" stalls after 40 of 64 bytes. The shell has not closed the file,
// so isBeingWritten reports it for as long as the stall lasts.
//
// It watches each file's directory, which shows a new file from its first byte, and the file
// itself, which shows a writer that uses another path, as with a bind mount.
type writerTracker struct {
	mutex     sync.Mutex
	fd        int // negative once closed
	openFiles map[watchedFile]bool
}

// watchedFile is a name in a watched directory, or with an empty name, a watched file.
type watchedFile struct {
	watch int
	name  string
}

func newWriterTracker() (*writerTracker, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	return &writerTracker{fd: fd, openFiles: map[watchedFile]bool{}}, os.NewSyscallError("inotify_init1", err)
}

// isBeingWritten covers the writes since the first call for path, or for another file in its directory.
func (t *writerTracker) isBeingWritten(path string) bool {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return false // The next read reports it.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A repeated call returns the same watch, and a failed one -1, which has no events.
	directoryWatch, _ := unix.InotifyAddWatch(t.fd, filepath.Dir(path), watchedEvents)
	fileWatch, _ := unix.InotifyAddWatch(t.fd, path, watchedEvents)
	t.readEvents()
	return t.openFiles[watchedFile{directoryWatch, filepath.Base(path)}] || t.openFiles[watchedFile{fileWatch, ""}]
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
	switch {
	case mask&unix.IN_MODIFY != 0:
		t.openFiles[file] = true
	case mask&completionEvents != 0:
		delete(t.openFiles, file)
	case mask&unix.IN_IGNORED != 0: // The watched file or directory is gone.
		maps.DeleteFunc(t.openFiles, func(other watchedFile, _ bool) bool { return other.watch == file.watch })
	case mask&unix.IN_Q_OVERFLOW != 0: // A lost close must not block a file forever.
		clear(t.openFiles)
	}
}

func (t *writerTracker) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = unix.Close(t.fd)
	t.fd = -1
}
