package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/faultfile"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	shardCount     = 4
	gatewayTimeout = 5 * time.Second

	pollInterval = 50 * time.Millisecond
	// recoveryTimeout bounds every wait for something that must happen once no fault is active.
	recoveryTimeout = time.Minute
	// reportDelay is the time within which a change shows in the controller's status.
	reportDelay = 600 * time.Millisecond
)

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: ).*`)

// roleArgs shorten the timers of hibernation, checkpoints and gateway removal, so that a short run meets them.
var roleArgs = map[protocol.Role][]string{
	protocol.RoleHost:       {"--idle-timeout", "1s"},
	protocol.RoleStore:      {"--checkpoint-interval", "2s"},
	protocol.RoleController: {"--gateway-timeout", gatewayTimeout.String()},
}

// cluster is a local cluster in which every link passes through a proxy, and every node has a fault file.
type cluster struct {
	*devcluster.Cluster
	directory string
	nodes     []devcluster.Node
	network   *network
	operator  *admin.Client
	proxies   map[string]*proxy
	// cleanups run in reverse order.
	cleanups []func()
}

// startProcesses must be followed by runCleanups, even if it fails. The operator's calls run on loop.
func (c *cluster) startProcesses(ctx context.Context, binary string, loop env.Loop) error {
	var basePort, proxyBasePort int
	for _, port := range []*int{&basePort, &proxyBasePort} {
		reserved, release, err := devcluster.ReservePorts()
		if err != nil {
			return err
		}
		*port, c.cleanups = reserved, append(c.cleanups, release)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	config := devcluster.NewConfig(binary, c.directory, basePort)
	config.ShardCount = shardCount
	config.ExtraArgs = func(node devcluster.Node) []string {
		return append([]string{"--" + faultfile.Flag, c.getFaultFilePath(node)}, roleArgs[node.Role]...)
	}
	var proxyError error
	config.AdvertiseAddress = func(node devcluster.Node) string {
		p := &proxy{network: c.network, node: node, address: fmt.Sprintf("127.0.0.1:%d", proxyBasePort+len(c.proxies))}
		if err := p.startListening(); err != nil {
			proxyError = err
			cancel()
		} else {
			c.proxies[node.ID], c.cleanups = p, append(c.cleanups, p.stopListening)
		}
		return p.address
	}
	var err error
	if c.Cluster, err = devcluster.Start(ctx, config); err != nil {
		return cmp.Or(proxyError, err)
	}
	c.cleanups = append(c.cleanups, c.Stop)
	manifest := c.GetManifest()
	c.nodes, c.operator = manifest.Nodes, &admin.Client{Loop: loop, Controllers: manifest.ListControllerAddresses()}
	return nil
}

func (c *cluster) runCleanups() {
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
}

func (c *cluster) findNode(id string) devcluster.Node {
	return c.nodes[slices.IndexFunc(c.nodes, func(node devcluster.Node) bool { return node.ID == id })]
}

// killNode also makes the proxy refuse connections, because the failure detector acts on a refusal.
func (c *cluster) killNode(node devcluster.Node) error {
	c.proxies[node.ID].stopListening()
	return c.KillNode(node.ID)
}

func (c *cluster) startNode(ctx context.Context, node devcluster.Node) error {
	if err := c.proxies[node.ID].startListening(); err != nil {
		return err
	}
	return c.StartNode(ctx, node.ID, "")
}

// checkLogs finds the crashes that a planned restart would otherwise hide, and data races.
func (c *cluster) checkLogs() error {
	var failures []error
	for _, node := range c.nodes {
		content, err := os.ReadFile(node.LogFile)
		if line := crashPattern.Find(content); line != nil {
			err = fmt.Errorf("%s reports %q", node.LogFile, line)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (c *cluster) getFaultFilePath(node devcluster.Node) string {
	return filepath.Join(c.directory, node.ID+".faults.json")
}

// waitUntilHealthy returns the time since which the cluster has been healthy. It
// watches for reportDelay, because a single status may predate the last fault.
func (c *cluster) waitUntilHealthy(ctx context.Context) (healthySince time.Time, err error) {
	healthySince = time.Now()
	problem := errors.New("the status is not current yet")
	err = waitUntil(ctx, func(ctx context.Context) error {
		if err := c.checkHealth(ctx); err != nil {
			healthySince, problem = time.Now(), err
		}
		if time.Since(healthySince) < reportDelay {
			return problem
		}
		return nil
	})
	return healthySince, err
}

func (c *cluster) checkHealth(ctx context.Context) error {
	if err := c.CheckReady(ctx); err != nil {
		return err
	}
	switch status, err := admin.Call(ctx, c.operator, admin.GetStatus, struct{}{}); {
	case err != nil:
		return err
	case len(status.Problems) > 0:
		return errors.New(strings.Join(status.Problems, "; "))
	case !status.IsActive:
		return errors.New("no controller is active")
	}
	return nil
}

func fetchPage(ctx context.Context, url string) (status int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// waitUntil polls check until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("timed out after %v", recoveryTimeout))
	defer cancel()
	var reason error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if !sleepFor(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), reason)
		}
	}
}

// sleepFor reports whether duration elapsed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
