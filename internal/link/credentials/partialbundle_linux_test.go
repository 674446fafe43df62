package credentials

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

func TestHalfWrittenAuthorityBundleIsNotLoaded(t *testing.T) {
	const failure = "the second authority is no longer trusted"
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		path := filepath.Join(directory, AuthorityFile)
		first, second := readFile(t, directory, AuthorityFile), readFile(t, createDirectory(t), AuthorityFile)
		require.NoError(t, os.WriteFile(path, slices.Concat(first, second), 0o600))
		getConfig, err := Watch(filewatch.NewWatcher(t.Context(), slog.New(slog.DiscardHandler)), directory)
		require.NoError(t, err)
		expectedAuthorities := getConfig().RootCAs

		// A writer of the same bundle stalls after the first certificate, with the file still open.
		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(first)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.True(t, expectedAuthorities.Equal(getConfig().RootCAs), failure)
	})
}
