// Package devcluster runs a cluster on the loopback interface, one process per
// node, for "roomd dev", benchmarks and multi-process tests.
//
// A node depends on nothing but its command line, which the manifest records, so
// other programs can kill and restart nodes with or without the launcher.
package devcluster

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	logDirectoryName = "logs"
	// gatewayStopTimeout is how long Stop lets the gateways send Close frames.
	gatewayStopTimeout = time.Second
)

// Cluster is a set of running nodes. Its methods are safe for concurrent use.
type Cluster struct {
	config   Config
	lockFile *os.File
	stopOnce sync.Once

	mutex   sync.Mutex
	members []*member
	// id is set once the cluster is initialized.
	id string
	// idLocks has the lock of each cluster ID that a store's data directory names.
	idLocks map[protocol.ClusterID]io.Closer
	// isServing is set once the manifest exists, which then follows every change.
	isServing bool
	isStopped bool
}

// Start starts a cluster, initializes it if its data directory is new, and
// returns when every node is ready. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := makeAbsolute(&config.Binary, &config.DataDirectory, &config.CredentialsDirectory); err != nil {
		return nil, err
	}
	lockFile, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: config, lockFile: lockFile, idLocks: map[protocol.ClusterID]io.Closer{}}
	err = c.startNodes(ctx)
	if errors.Is(err, errRecordsAhead) || errors.Is(err, errRecordsForeign) {
		config.Logger.Warn("starting with empty controllers, and the data that the stores have", "reason", err)
		err = c.restartWithoutRecords(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func makeAbsolute(paths ...*string) error {
	for _, path := range paths {
		if *path == "" {
			continue
		}
		absolute, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = absolute
	}
	return nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	processes, err := c.launchInitialMembers()
	if err != nil {
		return err
	}
	if err := c.waitUntilServing(ctx, processes); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.lockClusterIDs(); err != nil { // A new cluster had no ID at its launch.
		return err
	}
	c.isServing = true
	return c.publishManifest()
}

func (c *Cluster) launchInitialMembers() ([]*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, role := range Roles {
		for range c.config.getNodeCount(role) {
			if _, err := c.addMember(role); err != nil {
				return nil, err
			}
		}
	}
	if err := c.prepareDataDirectory(); err != nil {
		return nil, err
	}
	c.removeManifest() // A launcher that was killed leaves one.
	var processes []*process
	for _, m := range c.members {
		m.Args = c.buildArgs(c.config.Binary, m.Node)
		if err := c.launchMember(m); err != nil {
			return nil, err
		}
		processes = append(processes, m.process)
	}
	return processes, nil
}

// GetManifest returns the current nodes.
func (c *Cluster) GetManifest() Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buildManifest()
}

func (c *Cluster) buildManifest() Manifest {
	manifest := Manifest{CredentialsDirectory: c.config.CredentialsDirectory}
	for _, m := range c.members {
		node := m.Node
		if node.Role == protocol.RoleController {
			node.Cluster = c.id
		}
		manifest.Nodes = append(manifest.Nodes, node)
	}
	return manifest
}

func (c *Cluster) publishManifest() error {
	if !c.isServing || c.isStopped {
		return nil
	}
	return c.buildManifest().writeFile(c.config.DataDirectory)
}

func (c *Cluster) removeManifest() { os.Remove(filepath.Join(c.config.DataDirectory, ManifestName)) }

// Stop ends every node, waits for the processes and removes the manifest. Only
// the gateways shut down gracefully: the other roles have no node to hand over
// to, and everything that they acknowledged is on disk.
func (c *Cluster) Stop() { c.stopOnce.Do(c.stopMembers) }

func (c *Cluster) stopMembers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped = true
	if c.isServing {
		c.removeManifest()
	}
	var all, gateways []*process
	for _, m := range c.members {
		if m.process == nil {
			continue
		}
		all = append(all, m.process)
		if m.Role == protocol.RoleGateway {
			gateways = append(gateways, m.process)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), gatewayStopTimeout)
	defer cancel()
	endProcesses(ctx, gateways, syscall.SIGTERM)
	endProcesses(context.Background(), all, syscall.SIGKILL)
	_ = c.discardStoreEvidence() // The next start repeats it.
	for _, lock := range c.idLocks {
		lock.Close()
	}
	// Closing alone would leave the lock to a child between its fork and its exec.
	_ = syscall.Flock(int(c.lockFile.Fd()), syscall.LOCK_UN)
	c.lockFile.Close()
}

// endProcesses signals all of processes, and then waits until they have exited or ctx ends.
func endProcesses(ctx context.Context, processes []*process, signal syscall.Signal) {
	for _, p := range processes {
		p.sendSignal(signal)
	}
	for _, p := range processes {
		_ = p.waitForExit(ctx)
	}
}
