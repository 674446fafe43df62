package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/node"
)

func TestDefaultControllerDirectoryDependsOnTheAddressAndTheWorkingDirectory(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", "/state")
	findDirectory := func(address string) string {
		directory, err := findControllerDirectory(&node.Config{ID: "first", AdvertiseAddress: address})
		require.NoError(t, err)
		return directory
	}
	directory := findDirectory("127.0.0.1:1")
	require.Regexp(t, `^/state/roomd/first-[0-9a-f]{16}$`, directory)
	require.Equal(t, directory, findDirectory("127.0.0.1:1"))
	require.NotEqual(t, directory, findDirectory("127.0.0.1:2"))
	t.Chdir(t.TempDir())
	require.NotEqual(t, directory, findDirectory("127.0.0.1:1"))

	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", "")
	_, err := findControllerDirectory(&node.Config{})
	require.ErrorContains(t, err, "--data-dir is required")
}
