package benchcli

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/mabrook-studio/roomd/internal/devcluster"
)

// target is the cluster under test.
type target struct {
	gatewayURLs []string
	// getManifest returns no nodes for a cluster that is known only by its URLs.
	getManifest func() devcluster.Manifest
	// cluster is nil unless the benchmark started it.
	cluster *devcluster.Cluster
}

// runOnce runs the workload on the cluster that the flags select.
func (b *benchmark) runOnce(ctx context.Context) (*runResult, error) {
	if b.settings.startsCluster() {
		return b.runInTemporaryDirectory(ctx)
	}
	t := &target{gatewayURLs: b.settings.gatewayURLs, getManifest: func() devcluster.Manifest { return devcluster.Manifest{} }}
	if directory := b.settings.dataDirectory; directory != "" {
		manifest, err := devcluster.ReadManifest(directory)
		if err != nil {
			return nil, err
		}
		t.gatewayURLs = manifest.ListGatewayURLs()
		t.getManifest = func() devcluster.Manifest {
			current, _ := devcluster.ReadManifest(directory) // a stopped cluster has no nodes
			return current
		}
	}
	return b.runLoad(ctx, t)
}

// runInTemporaryDirectory keeps the directory only if the run failed.
func (b *benchmark) runInTemporaryDirectory(ctx context.Context) (*runResult, error) {
	directory, err := os.MkdirTemp("", "roomd-bench-")
	if err != nil {
		return nil, err
	}
	b.printProgress("starting a cluster in %s", directory)
	result, err := b.runOnNewCluster(ctx, directory)
	if ctx.Err() == nil && (err != nil || result.getFailure() != nil) {
		b.printProgress("the logs and data of the failed run remain in %s", directory)
		if err == nil {
			err = result.writeFile(filepath.Join(directory, "result.json"))
		}
	} else {
		os.RemoveAll(directory)
	}
	return result, err
}

func (b *benchmark) runOnNewCluster(ctx context.Context, directory string) (*runResult, error) {
	basePort, releasePorts, err := devcluster.ReservePorts()
	if err != nil {
		return nil, err
	}
	defer releasePorts()
	config := b.settings.cluster
	config.DataDirectory, config.BasePort, config.ExtraArgs = directory, basePort, b.settings.listNodeFlags
	config.Logger = slog.New(slog.NewTextHandler(b.progress, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if config.Binary, err = b.prepareBinary(directory); err != nil {
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	return b.runLoad(ctx, &target{gatewayURLs: cluster.GetManifest().ListGatewayURLs(), getManifest: cluster.GetManifest, cluster: cluster})
}

func (b *benchmark) prepareBinary(directory string) (binary string, err error) {
	if binary = b.settings.cluster.Binary; binary == "" {
		binary, err = os.Executable()
	} else {
		binary, err = filepath.Abs(binary)
	}
	if err != nil || b.settings.serverCPUs == "" {
		return binary, err
	}
	return writePinningScript(directory, binary, b.settings.serverCPUs)
}
