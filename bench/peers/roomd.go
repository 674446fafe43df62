package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/mabrook-studio/roomd/internal/devcluster"
	"github.com/mabrook-studio/roomd/internal/loadgen"
)

// startRoomd starts the cluster of "roomd dev", with default settings.
func startRoomd(ctx context.Context, d *deployment) (loadgen.Config, error) {
	return startCluster(ctx, d, func(*devcluster.Config) {})
}

// startRoomdWithOneHost has one application process, as Centrifugo has.
func startRoomdWithOneHost(ctx context.Context, d *deployment) (loadgen.Config, error) {
	return startCluster(ctx, d, func(config *devcluster.Config) { config.HostCount = 1 })
}

func startCluster(ctx context.Context, d *deployment, adjustConfig func(*devcluster.Config)) (loadgen.Config, error) {
	scriptPath := filepath.Join(d.directory, "pinned-roomd")
	script := fmt.Sprintf("#!/bin/sh\nexec taskset --cpu-list %q roomd \"$@\"\n", *serverCPUs)
	if err := os.WriteFile(scriptPath, []byte(script), 0o700); err != nil {
		return loadgen.Config{}, err
	}
	config := devcluster.NewConfig(scriptPath, filepath.Join(d.directory, "data"), d.basePort)
	adjustConfig(&config)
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
