package benchcli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/faultfile"
	"github.com/mabrook-studio/roomd/internal/host/movetrace"
	"github.com/mabrook-studio/roomd/internal/lab/costlyroom"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// target is the cluster under test.
type target struct {
	gatewayURLs []string
	// authorityPEM is nil unless the benchmark created the gateways' certificate.
	authorityPEM []byte
	// getManifest returns no nodes for a cluster that is known only by its URLs.
	getManifest func() devcluster.Manifest
	// cluster is nil unless the benchmark started it.
	cluster *devcluster.Cluster
	// The hosts of that cluster write moveTracePath and its stores follow faultFilePath, if they are set.
	moveTracePath, faultFilePath string
	// deployBinaries has the executables that successive deploys install.
	deployBinaries [2]string
}

// runOnce runs the workload on the cluster that the flags select.
func (b *benchmark) runOnce(ctx context.Context) (*runResult, error) {
	if b.settings.startsCluster() {
		return b.runInTemporaryDirectory(ctx)
	}
	t := &target{gatewayURLs: b.settings.gatewayURLs, getManifest: func() devcluster.Manifest { return devcluster.Manifest{} }}
	if directory := b.settings.dataDirectory; directory != "" {
		manifest, err := devcluster.ReadManifest(directory)
		if err == nil {
			err = verifyCluster(ctx, manifest)
		}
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

// verifyCluster fails unless the addresses of manifest reach the cluster that it describes.
func verifyCluster(ctx context.Context, manifest devcluster.Manifest) error {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return manifest.CallControllers(func(client *admin.Client) error {
		_, err := admin.Call(ctx, client, admin.GetStatus, struct{}{})
		return err
	})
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
	if config.Binary, err = b.prepareBinary(config.Binary, directory); err != nil {
		return nil, err
	}
	deployBinary, err := b.prepareBinary(cmp.Or(b.settings.deployBinary, b.settings.cluster.Binary), filepath.Join(directory, "deploy"))
	if err != nil {
		return nil, err
	}
	t := &target{deployBinaries: [2]string{deployBinary, config.Binary}}
	t.moveTracePath = filepath.Join(directory, "moves.jsonl")
	addRoleArgs(&config, protocol.RoleHost, "--"+movetrace.Flag, t.moveTracePath)
	if slices.ContainsFunc(b.workload.Schedule, func(e workload.Event) bool { return e.Action == workload.ActionSlowDisk }) {
		t.faultFilePath = filepath.Join(directory, "faults.json")
		addRoleArgs(&config, protocol.RoleStore, "--"+faultfile.Flag, t.faultFilePath)
	}
	// The workload decides which clients offer compression. A --binary of release 0.6.0 would refuse the flag.
	if err := os.Setenv("ROOMD_COMPRESSION", "true"); err != nil {
		return nil, err
	}
	if b.settings.usesTLS {
		if t.authorityPEM, err = enableTLS(&config); err != nil {
			return nil, err
		}
	}
	if err := os.Setenv(costlyroom.Variable, "1"); err != nil { // the nodes inherit it
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	t.cluster, t.getManifest = cluster, cluster.GetManifest
	for _, url := range cluster.GetManifest().ListGatewayURLs() {
		if b.settings.usesTLS {
			url = strings.Replace(url, "ws://", "wss://", 1)
		}
		t.gatewayURLs = append(t.gatewayURLs, url)
	}
	result, err := b.runLoad(ctx, t)
	if err != nil || t.moveTracePath == "" {
		return result, err
	}
	pauses, err := movetrace.ReadPauses(t.moveTracePath)
	result.Moves = measureMoves(pauses, result.Load, result.hostFaultTimes)
	if count := len(result.Load.EditSpans); int64(count) < result.Load.SumIntervals(0, result.Load.Duration).MoveEdits.GetCount() {
		result.Warnings = append(result.Warnings, fmt.Sprintf(`"met a move" considers only %d of the edits near a move`, count))
	}
	for index := range result.Events {
		result.Events[index].countMoves(pauses, result.measurementStart)
	}
	result.Load.EditSpans = nil
	return result, err
}

func addRoleArgs(config *devcluster.Config, role protocol.Role, args ...string) {
	listOtherArgs := config.ExtraArgs
	config.ExtraArgs = func(node devcluster.Node) []string {
		if node.Role != role {
			return listOtherArgs(node)
		}
		return slices.Concat(listOtherArgs(node), args)
	}
}

// enableTLS creates certificates for links and gateways, and returns the gateways' certificate, which is self-signed.
func enableTLS(config *devcluster.Config) (certificatePEM []byte, err error) {
	directory := filepath.Join(config.DataDirectory, "credentials")
	if err := credentials.Create(directory, 365*24*time.Hour); err != nil {
		return nil, err
	}
	certificatePath, keyPath := filepath.Join(directory, "gateway.crt"), filepath.Join(directory, "gateway.key")
	config.CredentialsDirectory = directory
	addRoleArgs(config, protocol.RoleGateway, "--tls-cert-file", certificatePath, "--tls-key-file", keyPath)
	if _, err := credentials.CreateLoopbackServer(certificatePath, keyPath); err != nil {
		return nil, err
	}
	return os.ReadFile(certificatePath)
}

// prepareBinary returns an executable that runs binary, or this program if that is empty. It may create directory.
func (b *benchmark) prepareBinary(binary, directory string) (_ string, err error) {
	if binary == "" {
		binary, err = os.Executable()
	} else {
		binary, err = filepath.Abs(binary)
	}
	if err != nil || b.settings.serverCPUs == "" {
		return binary, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	return writePinningScript(directory, binary, b.settings.serverCPUs)
}
