// Package backup copies rooms between a live cluster and a file, or the directory of a continuous
// backup (continuous.go). It also reports which rooms have changed (changes.go).
//
// A backup reads one snapshot per shard from the shard's leader, and involves no host.
// A restore owns each room as a host would: it takes a new epoch, commits the keys and
// releases the room. Unlike a host it can never be replaced by one, so a room is
// unavailable for as long as it is incomplete. It keeps its previous content until then (undo.go).
//
// This is a client and not a role. Its methods block, and must not run on the loop.
package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

const (
	statusInterval = 500 * time.Millisecond
	retryInterval  = 100 * time.Millisecond
	// maxBurst is the longest idle time whose share of Config.MaxRate can be used later.
	maxBurst = 10 * time.Millisecond
)

// Config configures a [Client].
type Config struct {
	Admin *admin.Client
	// Timeout bounds each step, including its retries. Zero means no limit.
	Timeout time.Duration
	// MaxRate bounds the bytes of keys and values per second. Zero means no limit.
	MaxRate int
	// OnProgress gets the number of finished rooms after each one. Calls are not concurrent.
	OnProgress func(roomCount int)
}

// Client is connected to one cluster, and runs one backup or restore at a time.
type Client struct {
	config Config
	status atomic.Pointer[admin.Status]
	// statusReading is from the arrival of status.
	statusReading atomic.Pointer[clockReading]
	// reportedCluster is the last cluster that a controller has named. status keeps the one to which the client connected.
	reportedCluster atomic.Pointer[string]
	// nextTransferTime, which rateMutex guards, is when MaxRate allows the next part.
	rateMutex        sync.Mutex
	nextTransferTime time.Time
	stopPolling      context.CancelFunc
	polling          sync.WaitGroup

	// These fields belong to the loop.
	endpoint  *link.Endpoint
	stores    *storeclient.Client
	hostLinks map[string]*requestLink // by address
}

// Connect asks the controllers for the cluster's nodes, and repeats that until Close.
func Connect(ctx context.Context, config Config) (*Client, error) {
	c := &Client{config: config, hostLinks: map[string]*requestLink{}}
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	cluster, err := strconv.ParseUint(status.Cluster, 16, 64)
	if err != nil {
		return nil, fmt.Errorf("the status has an invalid cluster ID: %w", err)
	}
	identity := protocol.Identity{Cluster: protocol.ClusterID(cluster), Node: "admin", Role: protocol.RoleAdmin}
	c.runOnLoop(func() {
		c.endpoint = link.NewEndpoint(config.Admin.Loop, identity, config.Admin.LinkTLS, slog.New(slog.DiscardHandler))
		c.stores = storeclient.New(c.endpoint)
	})
	c.adoptStatus(status)
	ctx, c.stopPolling = context.WithCancel(context.WithoutCancel(ctx))
	c.polling.Go(func() { c.pollStatus(ctx) })
	return c, nil
}

// Close closes the client's links.
func (c *Client) Close() {
	c.stopPolling()
	c.polling.Wait()
	c.runOnLoop(func() {
		c.stores.Close()
		c.endpoint.Close()
	})
}

func (c *Client) runOnLoop(work func()) {
	finished := make(chan struct{})
	c.config.Admin.Loop.Post(func() {
		work()
		close(finished)
	})
	<-finished
}

func (c *Client) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.config.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

func (c *Client) fetchStatus(ctx context.Context) (*admin.Status, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	status, err := admin.Call(ctx, c.config.Admin, admin.GetClusterStatus, struct{}{})
	return &status, err
}

// pollStatus ignores failures, because the last status may still be accurate.
func (c *Client) pollStatus(ctx context.Context) {
	for waitFor(ctx, statusInterval) == nil {
		if status, err := c.fetchStatus(ctx); err == nil {
			c.adoptStatus(status)
		}
	}
}

// errReplacedCluster is wrapped by the error of a read that no retry can complete.
var errReplacedCluster = fmt.Errorf("the cluster was replaced, so %w", ErrExpiredCursor)

func (c *Client) checkCluster() error {
	if connected, reported := c.status.Load().Cluster, *c.reportedCluster.Load(); reported != connected {
		return fmt.Errorf("%w: the controllers had cluster %s, and now have cluster %s", errReplacedCluster, connected, reported)
	}
	return nil
}

func (c *Client) adoptStatus(status *admin.Status) {
	c.reportedCluster.Store(&status.Cluster)
	if connected := c.status.Load(); connected != nil && connected.Cluster != status.Cluster {
		return
	}
	// A store that only asks to join has no replica. It can have a member's ID, as one of a replaced cluster does.
	status.Nodes = slicesx.Filter(status.Nodes, func(node admin.NodeStatus) bool {
		return node.Role != protocol.RoleStore || node.State != admin.NodeJoining
	})
	reading := readLocalClocks()
	reading.clusterTime = status.Time
	c.statusReading.Store(&reading)
	view, hostAddresses := &protocol.View{}, map[string]bool{}
	for _, node := range status.Nodes {
		if isListedHost(node) {
			hostAddresses[node.Address] = true
		}
		view.Members = append(view.Members, protocol.Member{ID: node.ID, Role: node.Role, Address: node.Address})
	}
	for _, shard := range status.Shards {
		view.Shards = append(view.Shards, protocol.ShardPlacement{Stores: shard.Stores, PreferredLeader: shard.Leader})
	}
	c.status.Store(status)
	c.runOnLoop(func() {
		c.stores.SetView(view)
		for address, l := range c.hostLinks {
			if !hostAddresses[address] { // a stopped host would hold its requests until the link's timeout
				l.link.Fail(errors.New("the host was removed from the cluster"))
			}
		}
	})
}

func isListedHost(node admin.NodeStatus) bool {
	return node.Role == protocol.RoleHost && node.State != admin.NodeRemoved
}

// retryStep calls step until it succeeds or the timeout has passed.
func (c *Client) retryStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	err := step(ctx)
	for err != nil && waitFor(ctx, retryInterval) == nil {
		// An attempt that the timeout interrupted does not say why the earlier ones failed.
		if retryError := step(ctx); retryError == nil || ctx.Err() == nil {
			err = retryError
		}
	}
	return err
}

// limitRate waits until MaxRate allows part.
func (c *Client) limitRate(ctx context.Context, part *protocol.RoomPart) error {
	return c.limitBytes(ctx, measurePart(part))
}

func (c *Client) limitBytes(ctx context.Context, size int) error {
	if c.config.MaxRate == 0 {
		return context.Cause(ctx)
	}
	c.rateMutex.Lock()
	now := time.Now()
	delay := max(c.nextTransferTime.Sub(now), -maxBurst)
	c.nextTransferTime = now.Add(delay + time.Duration(size)*time.Second/time.Duration(c.config.MaxRate))
	c.rateMutex.Unlock()
	return waitFor(ctx, delay)
}

func waitFor(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
