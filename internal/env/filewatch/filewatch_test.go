package filewatch

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func waitForPolls(count int) {
	time.Sleep(time.Duration(count) * pollInterval)
	synctest.Wait()
}

func watchNumber(t *testing.T, logger *slog.Logger) (_ *Watcher, path string, getNumber func() int) {
	path = filepath.Join(t.TempDir(), "number")
	writeFile(t, path, "1")
	watcher := NewWatcher(t.Context(), logger)
	getNumber, err := Watch(watcher, Source[int]{
		Name:  "number",
		Read:  func() ([]File, error) { return ReadFiles(path) },
		Parse: func(files []File) (int, error) { return strconv.Atoi(string(files[0].Content)) },
	})
	require.NoError(t, err)
	return watcher, path, getNumber
}

func TestContentAppliesOnlyAfterItStopsChanging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watcher, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		for _, prefix := range []string{"", "2", "23", "234"} {
			writeFile(t, path, prefix)
			waitForPolls(1)
			require.Equal(t, 1, getNumber())
			require.NoError(t, watcher.GetError())
		}
		waitForPolls(1)
		require.Equal(t, 234, getNumber())
	})
}

func TestInvalidOrMissingFileKeepsPreviousValueAndIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		watcher, path, getNumber := watchNumber(t, slog.New(slog.NewTextHandler(&log, nil)))
		writeFile(t, path, "x")
		waitForPolls(10)
		require.ErrorContains(t, watcher.GetError(), `keeps the previous number: strconv.Atoi: parsing "x"`)
		require.Equal(t, 1, strings.Count(log.String(), "level=WARN"))

		require.NoError(t, os.Remove(path))
		waitForPolls(2)
		require.ErrorContains(t, watcher.GetError(), "no such file")
		require.Equal(t, 1, getNumber())

		writeFile(t, path, "1")
		waitForPolls(2)
		require.NoError(t, watcher.GetError())
	})
}

func TestDirectoryHasTheFilesOfAKubernetesVolume(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "..data"), 0o700))
	_, err := ReadFilesAndDirectories(directory)
	require.ErrorContains(t, err, "has no file")

	var expected []File
	for _, name := range []string{"a", "b"} {
		writeFile(t, filepath.Join(directory, "..data", name), name)
		require.NoError(t, os.Symlink(filepath.Join("..data", name), filepath.Join(directory, name)))
		expected = append(expected, File{filepath.Join(directory, name), []byte(name)})
	}
	files, err := ReadFilesAndDirectories(directory)
	require.NoError(t, err)
	require.Equal(t, expected, files)
}

func TestDirectoryCanReplaceAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "keys")
		writeFile(t, path, "old")
		getFileCount, err := Watch(NewWatcher(t.Context(), slog.New(slog.DiscardHandler)), Source[int]{
			Read:  func() ([]File, error) { return ReadFilesAndDirectories(path) },
			Parse: func(files []File) (int, error) { return len(files), nil },
		})
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700))
		waitForPolls(2)
		require.Equal(t, 1, getFileCount())

		writeFile(t, filepath.Join(path, "1"), "old")
		writeFile(t, filepath.Join(path, "2"), "new")
		waitForPolls(2)
		require.Equal(t, 2, getFileCount())
	})
}
