package filewatch

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// denyLeases makes the process act as a user that does not own the files.
func denyLeases(t *testing.T) {
	original := probeWriters
	probeWriters = func(string) (bool, bool) { return false, false }
	t.Cleanup(func() { probeWriters = original })
}

func runAsEachUser(t *testing.T, runTest func(*testing.T)) {
	t.Run("owner", func(t *testing.T) { synctest.Test(t, runTest) })
	t.Run("other user", func(t *testing.T) {
		denyLeases(t)
		synctest.Test(t, runTest)
	})
}

func TestContentAppliesOnlyAfterItsWriterHasClosedTheFile(t *testing.T) {
	for name, getWrittenPath := range map[string]func(t *testing.T, path string) string{
		"in place": func(_ *testing.T, path string) string { return path },
		"after a removal, as by install": func(t *testing.T, path string) string {
			require.NoError(t, os.Remove(path))
			return path
		},
		"through another directory": func(t *testing.T, path string) string {
			otherPath := filepath.Join(t.TempDir(), "link")
			require.NoError(t, os.Link(path, otherPath))
			return otherPath
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAsEachUser(t, func(t *testing.T) {
				watcher, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
				file, err := os.Create(getWrittenPath(t, path))
				require.NoError(t, err)
				_, err = file.WriteString("23")
				require.NoError(t, err)
				waitForPolls(1000)
				require.Equal(t, 1, getNumber())
				require.ErrorContains(t, watcher.GetError(), path+" may still be open for writing")

				_, err = file.WriteString("4")
				require.NoError(t, err)
				require.NoError(t, file.Close())
				waitForPolls(2)
				require.Equal(t, 234, getNumber())
				require.NoError(t, watcher.GetError())
			})
		})
	}
}

func TestRenameReplacesAFileWhoseWriterHangs(t *testing.T) {
	runAsEachUser(t, func(t *testing.T) {
		_, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		waitForPolls(2)
		writeFile(t, path+".new", "2")
		require.NoError(t, os.Rename(path+".new", path))
		_, err = file.WriteString("3")
		require.NoError(t, err)
		waitForPolls(2)
		require.Equal(t, 2, getNumber())
	})
}

func TestUpdatesOfAKubernetesVolumeApply(t *testing.T) {
	runAsEachUser(t, func(t *testing.T) {
		_, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		t.Chdir(filepath.Dir(path))
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Symlink("..data/number", path))
		for index, content := range []string{"2", "3", "4"} {
			previous, _ := os.Readlink("..data")
			require.NoError(t, os.Mkdir(".."+content, 0o700))
			writeFile(t, ".."+content+"/number", content)
			require.NoError(t, os.Symlink(".."+content, "..data_tmp"))
			require.NoError(t, os.Rename("..data_tmp", "..data"))
			require.NoError(t, os.RemoveAll(previous))
			waitForPolls(2)
			require.Equal(t, 2+index, getNumber())
		}
	})
}

func TestModificationWithoutAnOpenFileDelaysNoReload(t *testing.T) {
	for name, modifyFile := range map[string]func(path string) error{
		"timestamp": func(path string) error { return os.Chtimes(path, time.Time{}, time.Now()) },
		"truncate":  func(path string) error { return os.Truncate(path, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			runAsEachUser(t, func(t *testing.T) {
				watcher, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
				writeFile(t, path, "2")
				require.NoError(t, modifyFile(path))
				waitForPolls(2)
				require.NoError(t, watcher.GetError())
				require.Equal(t, 2, getNumber())
			})
		})
	}
}

// replaceDirectory removes the directory of path, and creates it again.
func replaceDirectory(t *testing.T, path string) {
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
}

func TestPartialFileInANewDirectoryIsNotLoaded(t *testing.T) {
	runAsEachUser(t, func(t *testing.T) {
		_, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		replaceDirectory(t, path)
		file, err := os.Create(path)
		require.NoError(t, err)
		for _, digit := range []string{"2", "3", "4"} {
			_, err = file.WriteString(digit)
			require.NoError(t, err)
			waitForPolls(int(unobservedWriteTimeout/pollInterval) - 2)
			require.Equal(t, 1, getNumber(), "the partial file was loaded")
		}
		require.NoError(t, file.Close())
		waitForPolls(1)
		require.Equal(t, 234, getNumber())
	})
}

func TestCompleteFileOfAnotherUserInANewDirectoryIsLoadedAfterTheTimeout(t *testing.T) {
	denyLeases(t)
	synctest.Test(t, func(t *testing.T) {
		watcher, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		replaceDirectory(t, path)
		writeFile(t, path, "2")
		waitForPolls(4)
		require.ErrorContains(t, watcher.GetError(), path+" may still be open for writing")
		waitForPolls(int(unobservedWriteTimeout / pollInterval))
		require.Equal(t, 2, getNumber())
		require.NoError(t, watcher.GetError())
	})
}

// installDirectory writes a file to stagingDirectory, and renames that to the directory of path.
func installDirectory(t *testing.T, stagingDirectory, path, content string) {
	writeFile(t, filepath.Join(stagingDirectory, filepath.Base(path)), content)
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	require.NoError(t, os.Rename(stagingDirectory, filepath.Dir(path)))
}

func TestDirectoryThatIsRenamedIntoPlaceAppliesWithoutDelay(t *testing.T) {
	runAsEachUser(t, func(t *testing.T) {
		_, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		for index, content := range []string{"2", "3"} {
			installDirectory(t, t.TempDir(), path, content)
			waitForPolls(2)
			require.Equal(t, 2+index, getNumber())
		}

		replaceDirectory(t, path)
		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteString("4")
		require.NoError(t, err)
		waitForPolls(10)
		require.Equal(t, 3, getNumber(), "the rename of an earlier directory must not count")
	})
}

func TestLinkThatAlternatesBetweenTwoRecreatedDirectoriesAppliesWithoutDelay(t *testing.T) {
	runAsEachUser(t, func(t *testing.T) {
		_, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		link, directories := filepath.Dir(path), []string{t.TempDir(), t.TempDir()}
		require.NoError(t, os.RemoveAll(link))
		for index, content := range []string{"2", "3", "4", "5"} {
			target := filepath.Join(directories[index%2], filepath.Base(path))
			replaceDirectory(t, target)
			writeFile(t, target, content)
			require.NoError(t, os.Symlink(filepath.Dir(target), link+".new"))
			require.NoError(t, os.Rename(link+".new", link))
			waitForPolls(2)
			require.Equal(t, 2+index, getNumber())
		}
	})
}

func TestPartialFileIsNotLoadedAfterAnOverflowOfTheEventQueue(t *testing.T) {
	denyLeases(t)
	synctest.Test(t, func(t *testing.T) {
		watcher, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
		file, err := os.Create(path)
		require.NoError(t, err)
		_, err = file.WriteString("23")
		require.NoError(t, err)
		waitForPolls(2)
		writers := watcher.getWriters()
		writers.mutex.Lock()
		writers.applyEvent(watchedFile{watch: -1}, unix.IN_Q_OVERFLOW)
		writers.mutex.Unlock()
		waitForPolls(10)
		require.Equal(t, 1, getNumber(), "the partial file was loaded")
		require.NoError(t, file.Close())
		waitForPolls(1)
		require.Equal(t, 23, getNumber())
	})
}

// inotify merges the writer's open with that of the next reader, unless the events are read in between.
func TestPartialFileIsNotLoadedIfItsOpenIsMergedWithThatOfAReader(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		runAsEachUser(t, func(t *testing.T) {
			_, path, getNumber := watchNumber(t, slog.New(slog.DiscardHandler))
			if isRemoved {
				require.NoError(t, os.Remove(path))
				waitForPolls(3)
			}
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
			require.NoError(t, err)
			_, err = os.ReadFile(path)
			require.NoError(t, err)
			waitForPolls(3)
			_, err = file.WriteString("23")
			require.NoError(t, err)
			waitForPolls(100)
			require.Equal(t, 1, getNumber(), "the partial file was loaded")
			require.NoError(t, file.Close())
			waitForPolls(2)
			require.Equal(t, 23, getNumber())
		})
	}
}
