// Package filewatch keeps values, such as certificates and keys, current with the
// files from which they are parsed.
//
// It polls the files' content, which works for every way of replacing them: a write,
// a rename, or the swap of a symbolic link with which Kubernetes updates a volume.
package filewatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// pollInterval is the time between two reads. A change applies at the second read that returns it.
const pollInterval = 500 * time.Millisecond

// File is the content of one file.
type File struct {
	Path    string
	Content []byte
}

// ReadFiles returns the files at paths, in order.
func ReadFiles(paths ...string) (files []File, _ error) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files = append(files, File{path, content})
	}
	return files, nil
}

// ReadFilesAndDirectories is like [ReadFiles], but a directory stands for its files, sorted by name.
// It skips names that start with a dot, which temporary files and the links of Kubernetes have.
func ReadFilesAndDirectories(paths ...string) ([]File, error) {
	var filePaths []string
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			filePaths = append(filePaths, path)
			continue
		}
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, err
		}
		entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), ".") })
		if len(entries) == 0 {
			return nil, fmt.Errorf("directory %s has no file", path)
		}
		for _, entry := range entries {
			filePaths = append(filePaths, filepath.Join(path, entry.Name()))
		}
	}
	return ReadFiles(filePaths...)
}

// Source describes how to load a value.
type Source[T any] struct {
	// Name identifies the value in logs and errors.
	Name  string
	Read  func() ([]File, error)
	Parse func([]File) (T, error)
	// HasNoEndMarker says that the start of a valid file is valid too. A file whose writer has died then shows only by its
	// missing final line break. So if every loaded file has one, a file that is written in place needs one too.
	HasNoEndMarker bool
}

// writeState is what is known about the writers of a file.
type writeState struct {
	// hasWriter says that a writer has, or may have, the file open.
	hasWriter bool
	// isWrittenInPlace says that the file was not renamed into place, which by convention would make it complete.
	isWrittenInPlace bool
}

// Watcher polls the sources of one process. It is safe for concurrent use.
//
// Invariant: a value is only ever replaced by one that was parsed without error from content
// that two consecutive reads returned, and that no writer still had open. For example, if an operator has copied a certificate
// and not yet its key, the previous pair stays in use, and [Watcher.GetError] says why
// until the key arrives.
type Watcher struct {
	done   <-chan struct{}
	logger *slog.Logger
	// getWriters creates the tracker at its first call, because most processes watch no file.
	getWriters func() *writerTracker

	mutex        sync.Mutex
	errorsByName map[string]error
}

// NewWatcher returns a watcher that polls until ctx ends.
func NewWatcher(ctx context.Context, logger *slog.Logger) *Watcher {
	getWriters := sync.OnceValue(func() *writerTracker {
		writers, err := newWriterTracker()
		if err != nil {
			logger.Warn("cannot tell whether a file is still being written; raise fs.inotify.max_user_instances", "error", err)
		}
		context.AfterFunc(ctx, writers.close)
		return writers
	})
	return &Watcher{done: ctx.Done(), logger: logger, getWriters: getWriters, errorsByName: map[string]error{}}
}

// Watch loads source, and returns a function that gets its current value without blocking.
func Watch[T any](w *Watcher, source Source[T]) (getValue func() T, _ error) {
	files, err := source.Read()
	if err != nil {
		return nil, err
	}
	value, err := source.Parse(files)
	if err != nil {
		return nil, err
	}
	p := &poller[T]{watcher: w, source: source, loadedFiles: files, lastFiles: files}
	p.value.Store(&value)
	_ = p.checkWriters() // begins to track them
	go func() {
		for ticks := time.Tick(pollInterval); ; {
			select {
			case <-ticks:
				p.pollFiles()
			case <-w.done:
				return
			}
		}
	}()
	return func() T { return *p.value.Load() }, nil
}

// GetError returns nil if every value matches its files, or else the reasons, sorted by name.
func (w *Watcher) GetError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var reasons []string
	for name, err := range w.errorsByName {
		reasons = append(reasons, fmt.Sprintf("the previous %s: %v", name, err))
	}
	if len(reasons) == 0 {
		return nil
	}
	slices.Sort(reasons)
	return errors.New("keeps " + strings.Join(reasons, "; and "))
}

// recordResult logs an error once, and not at every poll.
func (w *Watcher) recordResult(name string, err error) {
	w.mutex.Lock()
	previous := w.errorsByName[name]
	if err == nil {
		delete(w.errorsByName, name)
	} else {
		w.errorsByName[name] = err
	}
	w.mutex.Unlock()
	if err != nil && previous == nil {
		w.logger.Warn("failed to reload files, so the previous value stays in use", "name", name, "error", err)
	}
}

// poller follows one source. All fields but value belong to its goroutine.
type poller[T any] struct {
	watcher *Watcher
	source  Source[T]
	value   atomic.Pointer[T]
	// loadedFiles is what value was parsed from, and lastFiles is the result of the last read.
	loadedFiles, lastFiles []File
}

func (p *poller[T]) pollFiles() {
	// In the other order, a writer could finish between a read of its partial content and the check.
	writerErr := p.checkWriters()
	files, err := p.source.Read()
	if !areEqual(files, p.lastFiles) {
		p.lastFiles = files
		return // A write may be in progress.
	}
	// Invalid content is parsed at every poll, because a certificate can become valid with time.
	if err == nil && !areEqual(files, p.loadedFiles) {
		if err = writerErr; err == nil {
			err = p.loadFiles(files)
		}
	}
	p.watcher.recordResult(p.source.Name, err)
}

// checkWriters returns an error for the first changed file of the last read that its writer may not have finished.
func (p *poller[T]) checkWriters() (err error) {
	for _, file := range p.lastFiles {
		writers := p.watcher.getWriters()
		writers.trackFile(file.Path)
		if slices.ContainsFunc(p.loadedFiles, file.isEqual) {
			continue
		}
		needsLineBreak := p.source.HasNoEndMarker && !slices.ContainsFunc(p.loadedFiles, File.lacksFinalLineBreak)
		switch state := writers.getWriteState(file.Path); {
		case state.hasWriter:
			err = cmp.Or(err, fmt.Errorf("%s may still be open for writing; end its writer, or rename a complete file to that path", file.Path))
		case needsLineBreak && state.isWrittenInPlace && file.lacksFinalLineBreak():
			err = cmp.Or(err, fmt.Errorf("%s may be truncated, since it lacks the final line break of the files in use; "+
				"add one, or rename a complete file to that path", file.Path))
		}
	}
	return err
}

func (p *poller[T]) loadFiles(files []File) error {
	value, err := p.source.Parse(files)
	if err != nil {
		return err
	}
	p.value.Store(&value)
	p.loadedFiles = files
	p.watcher.logger.Info("reloaded files", "name", p.source.Name, "file_count", len(files))
	return nil
}

func (f File) isEqual(other File) bool {
	return f.Path == other.Path && bytes.Equal(f.Content, other.Content)
}

func (f File) lacksFinalLineBreak() bool { return !bytes.HasSuffix(f.Content, []byte("\n")) }

func areEqual(a, b []File) bool { return slices.EqualFunc(a, b, File.isEqual) }
