package e2e

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func createCredentials(t *testing.T) (directory string, authority []byte) {
	directory = filepath.Join(t.TempDir(), "credentials")
	runCommand(t, "credentials", directory).requireSuccess()
	authority, err := os.ReadFile(filepath.Join(directory, credentials.AuthorityFile))
	require.NoError(t, err)
	return directory, authority
}

func TestLinkTLSAdmitsOnlyTheClustersCredentials(t *testing.T) {
	t.Parallel()
	own, ownAuthority := createCredentials(t)
	cluster := startCluster(t, func(config *devcluster.Config) { config.CredentialsDirectory = own })
	load := startLoad(t, cluster.GetManifest())
	require.NoError(t, cluster.DeployHosts(newContext(t), devcluster.Deployment{}))

	// The foreign side trusts the cluster, so that only the cluster can refuse the link.
	foreign, foreignAuthority := createCredentials(t)
	require.NoError(t, os.WriteFile(filepath.Join(foreign, credentials.AuthorityFile), slices.Concat(foreignAuthority, ownAuthority), 0o600))
	controller := cluster.GetManifest().ListControllerAddresses()[0]
	foreignHost := startProcess(t, filepath.Join(t.TempDir(), "foreign.log"), binaryPath, "host", "--id=foreign",
		"--listen", devcluster.GetAddress(reservePorts(t), protocol.RoleHost, 0), "--controllers", controller, "--credentials-dir", foreign)
	runCommand(t, "status", "--timeout=2s", "--controllers", controller, "--credentials-dir", foreign).requireFailure("certificate")
	runCommand(t, "status", "--timeout=2s", "--controllers", controller).requireFailure("use TLS")
	foreignHost.waitForOutput("certificate")
	require.Zero(t, cluster.getStatus().findNode("foreign"))
	load.stopAndVerify()
}

// dataObserver is an [io.Writer] that never fails.
type dataObserver func([]byte)

func (observe dataObserver) Write(data []byte) (int, error) {
	observe(data)
	return len(data), nil
}

// startProxy forwards connections to target, and returns its own address. Data for target waits until observe has returned.
func startProxy(t *testing.T, target string, observe dataObserver) string {
	return startDuplexProxy(t, target, observe, func([]byte) {})
}

// startDuplexProxy is like startProxy. Data from target waits until observeReply has returned.
func startDuplexProxy(t *testing.T, target string, observe, observeReply dataObserver) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(destination net.Conn, source io.Reader) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go forward(server, io.TeeReader(client, observe))
			go forward(client, io.TeeReader(server, observeReply))
		}
	}()
	return listener.Addr().String()
}

func TestNodesDialAdvertisedAddresses(t *testing.T) {
	t.Parallel()
	var dialedNodes sync.Map
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.AdvertiseAddress = func(node devcluster.Node) string {
			return startProxy(t, node.Address, func([]byte) { dialedNodes.Store(node.ID, true) })
		}
	})
	startLoad(t, cluster.GetManifest()).stopAndVerify()
	for _, id := range []string{"controller-0", "controller-1", "store-0", "store-1", "store-2", cluster.inspectRoom(getLoadRoom(0)).Owner} {
		_, wasDialed := dialedNodes.Load(id)
		require.True(t, wasDialed, id)
	}
}

// The hosts keep their heartbeats, which use connections that they have dialed. The test is not
// parallel, because a delay of those heartbeats by 250 ms would end the gateways' wait.
func TestStalledLinksToLiveHostsCloseNoSocket(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var stall sync.RWMutex
	waitForStall := func([]byte) {
		stall.RLock()
		defer stall.RUnlock()
	}
	cluster := startCluster(t, withFlags(flagsByRole{protocol.RoleGateway: "--loops 2"}), func(config *devcluster.Config) {
		config.AdvertiseAddress = func(node devcluster.Node) string {
			if node.Role != protocol.RoleHost {
				return node.Address
			}
			return startDuplexProxy(t, node.Address, waitForStall, waitForStall)
		}
	})
	load := startLoad(t, cluster.GetManifest())
	stall.Lock()
	time.Sleep(protocol.HandoffDeadline + time.Second)
	stall.Unlock()
	load.stopAndVerify()
}
