package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startRoomd starts the cluster of "roomd dev", with default settings.
func startRoomd(ctx context.Context, d *deployment) (loadgen.Config, error) {
	return startCluster(ctx, d, "roomd")
}

// startBaseline is like startRoomd, with another build.
func startBaseline(ctx context.Context, d *deployment) (loadgen.Config, error) {
	return startCluster(ctx, d, *baselinePath)
}

// startScript is like startRoomd, with the whiteboard in TypeScript.
func startScript(ctx context.Context, d *deployment) (loadgen.Config, error) {
	path, err := filepath.Abs("examples/typescript/whiteboard.ts")
	if err != nil {
		return loadgen.Config{}, err
	}
	return startCluster(ctx, d, "roomd", "--script", path)
}

func startCluster(ctx context.Context, d *deployment, executable string, hostFlags ...string) (loadgen.Config, error) {
	scriptPath := filepath.Join(d.directory, "pinned-roomd")
	script := fmt.Sprintf("#!/bin/sh\nexec taskset --cpu-list %q %q \"$@\"\n", *serverCPUs, executable)
	if err := os.WriteFile(scriptPath, []byte(script), 0o700); err != nil {
		return loadgen.Config{}, err
	}
	config := devcluster.NewConfig(scriptPath, filepath.Join(d.directory, "data"), d.basePort)
	config.ExtraArgs = func(node devcluster.Node) []string {
		if node.Role == protocol.RoleHost {
			return hostFlags
		}
		return nil
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return loadgen.Config{}, err
	}
	d.cleanups = append(d.cleanups, cluster.Stop)
	for _, node := range cluster.GetManifest().Nodes {
		d.pids = append(d.pids, node.PID)
	}
	return loadgen.Config{Gateways: cluster.GetManifest().ListGatewayURLs()}, nil
}
