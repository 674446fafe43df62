package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

func TestDevStartsAProgramThatWritesToStandardOutput(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "program")
	// A child writes the script, because a concurrent fork of this process could keep it open for writing.
	command := exec.CommandContext(t.Context(), "sh", "-c", `printf '#!/bin/sh\necho starting\nexec "%s" "$@"\n' "$1" >"$2" && chmod +x "$2"`, "sh", binaryPath, path)
	require.NoError(t, command.Run())
	cluster := startCluster(t, func(config *devcluster.Config) { config.Binary = path })
	require.NotEmpty(t, cluster.GetManifest().GetClusterID())
	cluster.runAdmin("status").requireSuccess()
}
