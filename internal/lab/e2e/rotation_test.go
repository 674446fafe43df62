package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func writeSecretFile(t *testing.T, directory, name string, content []byte) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
}

// waitForReloads waits until each of nodes has logged at least expectedCount reloads.
func (c *testCluster) waitForReloads(expectedCount int, nodes ...devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		waitUntil(c.t, func() error {
			log := readTextFile(c.t, filepath.Join(c.dataDirectory, "logs", node.ID+".log"))
			if count := strings.Count(log, "reloaded files"); count < expectedCount {
				return fmt.Errorf("%s has %d reloads; expected %d", node.ID, count, expectedCount)
			}
			return nil
		})
	}
}

func TestJWTSecretRotatesWithoutClosingSockets(t *testing.T) {
	t.Parallel()
	directory, nextDirectory, nextSecret := t.TempDir(), t.TempDir(), []byte(rand.Text()+rand.Text())
	writeSecretFile(t, directory, "1", []byte(rand.Text()+rand.Text()))
	writeSecretFile(t, nextDirectory, "2", nextSecret)
	buildTarget := func(secretPath string) string {
		return "echo/own?token=" + strings.TrimSpace(runCommand(t, "token", "--jwt-secret-file", secretPath, "--room=echo/own").requireSuccess())
	}
	oldTarget, newTarget := buildTarget(directory), buildTarget(nextDirectory)
	cluster := startEdgeCluster(t, "--jwt-secret-file", directory)
	earlier := cluster.openSocket(oldTarget, nil)

	writeSecretFile(t, directory, "2", nextSecret[:10])
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.hasProblem(`gateway "gateway-0" keeps the previous JWT secrets`)
	})
	requireEcho(t, cluster.openSocket(oldTarget, nil), "old secret")
	requireCloseFrame(t, cluster.openSocket(newTarget, nil), gorilla.ClosePolicyViolation, "signature is invalid")

	writeSecretFile(t, directory, "2", nextSecret)
	cluster.waitUntilHealthy()
	requireEcho(t, cluster.openSocket(oldTarget, nil), "old secret")
	requireEcho(t, cluster.openSocket(newTarget, nil), "new secret")

	require.NoError(t, os.Remove(filepath.Join(directory, "1")))
	cluster.waitForReloads(2, cluster.gateway)
	requireCloseFrame(t, cluster.openSocket(oldTarget, nil), gorilla.ClosePolicyViolation, "signature is invalid")
	requireEcho(t, cluster.openSocket(newTarget, nil), "new secret")
	requireEcho(t, earlier, "still open")
}

func TestLinkAuthorityRotatesWithoutClosingSockets(t *testing.T) {
	t.Parallel()
	previous, previousAuthority := createCredentials(t)
	next, nextAuthority := createCredentials(t)
	both := slices.Concat(previousAuthority, nextAuthority)
	directory := t.TempDir()
	copyFile := func(source, name string) {
		writeSecretFile(t, directory, name, []byte(readTextFile(t, filepath.Join(source, name))))
	}
	for _, name := range []string{credentials.AuthorityFile, credentials.CertificateFile, credentials.KeyFile} {
		copyFile(previous, name)
	}
	// These two clients trust both authorities, so that only the cluster can refuse their links.
	writeSecretFile(t, previous, credentials.AuthorityFile, both)
	writeSecretFile(t, next, credentials.AuthorityFile, both)
	cluster := startCluster(t, func(config *devcluster.Config) { config.CredentialsDirectory = directory })
	nodes := cluster.GetManifest().Nodes
	load := startLoad(t, cluster.GetManifest())
	runStatus := func(clientDirectory string) commandResult {
		return cluster.runAdmin("status", "--timeout=2s", "--credentials-dir", clientDirectory)
	}
	runStatus(next).requireFailure("certificate")

	writeSecretFile(t, directory, credentials.AuthorityFile, both)
	cluster.waitForReloads(1, nodes...)
	runStatus(previous).requireSuccess()
	runStatus(next).requireSuccess()

	copyFile(next, credentials.CertificateFile)
	waitUntil(t, func() error {
		var status clusterStatus
		cluster.queryAdmin(&status, "status", "--credentials-dir", previous)
		for _, node := range nodes {
			if !status.hasProblem(fmt.Sprintf("%q keeps the previous link credentials", node.ID)) {
				return fmt.Errorf("no problem names %s: %q", node.ID, status.Problems)
			}
		}
		return nil
	})
	copyFile(next, credentials.KeyFile)
	cluster.waitForReloads(2, nodes...)
	cluster.waitUntilHealthy()

	writeSecretFile(t, directory, credentials.AuthorityFile, nextAuthority)
	cluster.waitForReloads(3, nodes...)
	runStatus(previous).requireFailure("certificate")

	// The new hosts have never had the previous credentials. They dial the other nodes, and the gateways dial them.
	require.NoError(t, cluster.DeployHosts(newContext(t), devcluster.Deployment{}))
	load.stopAndVerify()
}

func TestLinksCloseWhenTheirAuthorityIsRemoved(t *testing.T) {
	const failure = "the gateway of the removed authority is still active"
	previous, _ := createCredentials(t)
	next, _ := createCredentials(t)
	directory := t.TempDir()
	installCredentials := func(source string) {
		for _, name := range []string{credentials.AuthorityFile, credentials.CertificateFile, credentials.KeyFile} {
			writeSecretFile(t, directory, name, []byte(readTextFile(t, filepath.Join(source, name))))
		}
	}
	installCredentials(previous)
	cluster := startCluster(t, func(config *devcluster.Config) { config.CredentialsDirectory = directory },
		withFlags(flagsByRole{protocol.RoleGateway: "--credentials-dir " + previous}))

	installCredentials(next)
	cluster.waitForReloads(1, slicesx.Filter(cluster.GetManifest().Nodes, func(node devcluster.Node) bool { return node.Role != protocol.RoleGateway })...)
	time.Sleep(3 * time.Second)
	require.NotEqual(t, "active", cluster.getStatus().findNode("gateway-0").State, failure)
}
