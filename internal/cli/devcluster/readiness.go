package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
)

const readinessPollInterval = 20 * time.Millisecond

// confirmationDelay lets every store start and answer its peers, so that most starts need no confirmation.
const confirmationDelay = 2 * time.Second

// readinessClient keeps no connections, because nodes restart, and uses no proxy.
var readinessClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (c *Cluster) waitUntilServing(ctx context.Context, processes []*process) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return c.runInit(groupContext) })
	failures := make([]error, len(processes))
	for index, p := range processes {
		group.Go(func() error {
			failures[index] = p.waitUntilReady(groupContext)
			return failures[index]
		})
	}
	err := group.Wait()
	if err != nil && ctx.Err() != nil {
		// No node failed first, so any of them may be the one that the others wait for.
		return fmt.Errorf("the cluster did not start: %w", errors.Join(append([]error{context.Cause(ctx)}, failures...)...))
	}
	return err
}

// runInit runs "roomd init", which has no effect on an initialized cluster, and records the cluster's ID.
func (c *Cluster) runInit(ctx context.Context) error {
	args := append([]string{
		c.config.Binary, "init", "--timeout", "0",
		"--stores", strconv.Itoa(c.config.StoreCount),
	}, c.GetManifest().buildConnectionArgs()...)
	if c.config.ShardCount != 0 {
		args = append(args, "--shards", strconv.Itoa(c.config.ShardCount))
	}
	p, err := startProcess(Node{ID: "init", Args: args, LogFile: filepath.Join(c.config.DataDirectory, logDirectoryName, "init.log")})
	if err != nil {
		return err
	}
	defer endProcesses(context.Background(), []*process{p}, syscall.SIGKILL)
	if err := p.waitForSuccess(ctx); err != nil {
		return err
	}
	// The output of init is not parsed, because the application's main may write to it too.
	return c.GetManifest().CallControllers(func(client *admin.Client) error {
		if err := c.recordID(ctx, client); err != nil {
			return err
		}
		return confirmDisks(ctx, client)
	})
}

// confirmDisks resumes the shards that wait for an operator, as after a stop while one store was down.
// All disks are in one directory, so none is older than the others. It returns once no shard is unavailable.
func confirmDisks(ctx context.Context, client *admin.Client) error {
	isUnavailable := func(shard admin.ShardStatus) bool { return shard.State == admin.ShardUnavailable }
	needsConfirmation := func(shard admin.ShardStatus) bool {
		return strings.Contains(strings.Join(shard.WaitReasons, ""), admin.ConfirmDisks.Name)
	}
	confirmationTime := time.Now().Add(confirmationDelay)
	for ; ; time.Sleep(readinessPollInterval) {
		status, err := admin.Call(ctx, client, admin.GetStatus, struct{}{})
		if err == nil && time.Now().After(confirmationTime) && slices.ContainsFunc(status.Shards, lacksRecordedCommit) {
			return errRecordsAhead
		}
		if err == nil && time.Now().After(confirmationTime) && slices.ContainsFunc(status.Shards, needsConfirmation) {
			_, err = admin.Call(ctx, client, admin.ConfirmDisks, admin.ConfirmDisksRequest{IsRecoveryRuledOut: true})
		}
		if err != nil || !slices.ContainsFunc(status.Shards, isUnavailable) {
			return err
		}
	}
}

// recordID retries, because a standby can answer before it knows of the cluster.
func (c *Cluster) recordID(ctx context.Context, client *admin.Client) error {
	for {
		status, err := admin.Call(ctx, client, admin.GetStatus, struct{}{})
		if err != nil {
			return fmt.Errorf("read the cluster's ID: %w", err)
		}
		if status.Cluster != "" {
			c.mutex.Lock()
			c.id = status.Cluster
			c.mutex.Unlock()
			return nil
		}
		time.Sleep(readinessPollInterval)
	}
}

// CheckReady returns nil if every node is running and ready, or else the first one's reason.
func (c *Cluster) CheckReady(ctx context.Context) error {
	for _, node := range c.GetManifest().Nodes {
		p, err := c.updateMember(node.ID, func(*member) error { return nil })
		if err != nil {
			return err
		}
		if p.hasExited() {
			return p.describeExit()
		}
		if err := p.checkReady(ctx); err != nil {
			return fmt.Errorf("%s is not ready: %w", node.ID, err)
		}
	}
	return nil
}

func (p *process) waitUntilReady(ctx context.Context) error {
	reason := errors.New("no response from /readyz")
	for {
		err := p.checkReady(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			reason = err
		}
		select {
		case <-p.exited:
			return p.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; see %s", p.node.ID, reason, p.node.LogFile)
		case <-time.After(readinessPollInterval):
		}
	}
}

func (p *process) checkReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.node.MonitoringAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(response.Body)
	return errors.New(string(bytes.TrimSpace(reason)))
}
