package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/store"
)

// findControllerDirectory returns the default of a controller's --data-dir. Clusters that run on one machine
// at the same time differ in their addresses, and projects that take turns on one port in their working directories.
func findControllerDirectory(config *node.Config) (string, error) {
	stateDirectory := store.FindStateDirectory()
	if stateDirectory == "" {
		return "", newUsageError("--data-dir is required, because neither $XDG_STATE_HOME nor $HOME is set")
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return "", fmt.Errorf("the default of --data-dir depends on the working directory: %w", err)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", workingDirectory, config.AdvertiseAddress))
	return filepath.Join(stateDirectory, fmt.Sprintf("%s-%.8x", config.ID, digest)), nil
}
