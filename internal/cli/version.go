package cli

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"
)

// getVersion returns the version of the main module, which is the application's.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// getExecutablePath returns a path that, on Linux, names this build even after a deploy has replaced its file.
func getExecutablePath() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

// computeBuildID hashes the executable, because two builds can have the same version.
func computeBuildID() (string, error) {
	path, err := getExecutablePath()
	if err != nil {
		return "", err
	}
	executable, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer executable.Close()
	hash := xxhash.New()
	if _, err := io.Copy(hash, executable); err != nil {
		return "", err
	}
	return formatBuildID(hash.Sum64()), nil
}

func formatBuildID(hash uint64) string { return fmt.Sprintf("%08x", hash>>32) }

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version and the build ID", Args: requireArgs}
	output := addOutputFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		build, err := computeBuildID()
		if err != nil {
			return err
		}
		result := map[string]string{"version": getVersion(), "build": build, "go": runtime.Version()}
		return output.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "%s %s, build %s, %s\n", command.Root().Name(), getVersion(), build, runtime.Version())
		})
	}
	return command
}
