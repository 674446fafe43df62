package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuildIDIsThatOfTheRunningExecutable(t *testing.T) {
	const variable = "ROOMD_TEST_EXPECTED_BUILD"
	path, err := os.Executable()
	require.NoError(t, err)
	if expected := os.Getenv(variable); expected != "" {
		require.NoError(t, os.WriteFile(path+".new", []byte("another build"), 0o600))
		require.NoError(t, os.Rename(path+".new", path))
		build, err := computeBuildID()
		require.NoError(t, err)
		require.Equal(t, expected, build)
		return
	}
	build, err := computeBuildID()
	require.NoError(t, err)
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", path, copyPath).Run())
	t.Setenv(variable, build)
	output, err := exec.CommandContext(t.Context(), copyPath, "-test.run=^"+t.Name()+"$").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
