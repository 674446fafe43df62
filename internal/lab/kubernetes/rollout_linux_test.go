package kubernetes

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// shutdownDuration exceeds the time in which a node that does not wait exits after SIGTERM.
	shutdownDuration = 3 * time.Second
	// rolloutStepDuration exceeds the time in which a pod is replaced, probed, and ready for minReadySeconds.
	rolloutStepDuration = 12 * time.Second
	// maxTakeoverDuration bounds the time without an active controller on a loaded machine.
	maxTakeoverDuration = 4 * time.Second
)

func TestIPv4(t *testing.T) {
	d := startDeployment(t, ipv4Network)
	t.Run("replicas span the zones", d.testZones)
	t.Run("application deploy restarts only hosts", d.testApplicationDeploy)
	t.Run("store rollout keeps every quorum", d.testStoreRollout)
	t.Run("controller rollout waits for DNS", d.testControllerRolloutWithStaleDNS)
	t.Run("controller rollout keeps the last controller", d.testControllerRolloutWithoutStandby)
	t.Run("gateway rollout closes no session", d.testGatewayRollout)
	t.Run("controllers record the growth of a shard", d.testGrowthRecord)
	t.Run("whole cluster can stop", d.testClusterShutdown)
}

func TestIPv6(t *testing.T) {
	d := startDeployment(t, ipv6Network)
	t.Run("replicas span the zones", d.testZones)
	t.Run("application deploy restarts only hosts", d.testApplicationDeploy)
}

func (d deployment) testZones(t *testing.T) {
	status, zones := d.getStatus(t), map[protocol.NodeID]string{}
	for _, node := range status.Nodes {
		if node.Role == protocol.RoleStore {
			require.Equal(t, nodeZones[node.Machine], node.Zone, "zone of %s", node.ID)
			zones[node.ID] = node.Zone
		}
	}
	for _, shard := range status.Shards[1:] {
		var shardZones []string
		for _, store := range shard.Stores {
			shardZones = append(shardZones, zones[store])
		}
		require.ElementsMatch(t, []string{"a", "b", "c"}, shardZones, "zones of shard %d", shard.Shard)
	}
}

func (d deployment) testApplicationDeploy(t *testing.T) {
	d.startLoad(t)
	previousPods := d.listPods("")
	listGenerations := func() string {
		return d.runKubectl(t, "get", "statefulset/controller", "statefulset/store", "deployment/gateway", "--output=jsonpath={..metadata.generation}")
	}
	previousGenerations := listGenerations()
	d.deployNewTag(t, "host")
	require.Equal(t, previousGenerations, listGenerations(), "generations of the other roles")
	d.waitForRollout(t, "deployment/host")
	waitUntil(t, func() error { return d.checkPodCount("host", 4) })
	for _, p := range previousPods {
		assert.Equal(t, !strings.HasPrefix(p.name, "host"), p.process.isRunning(), "whether %s still runs", p.name)
	}
}

func (d deployment) testStoreRollout(t *testing.T) {
	d.startLoad(t)
	d.getPod("store-0").process.killAndWait()
	d.requireStalledRollout(t, "statefulset/store", "store-4", shutdownDuration)
	d.restartContainer("store-0")
	d.waitForRollout(t, "statefulset/store")
}

// A new controller has a new address, which other nodes learn only when their DNS records expire.
func (d deployment) testControllerRolloutWithStaleDNS(t *testing.T) {
	d.startLoad(t)
	d.watchActiveController(t)
	d.isDNSFrozen.Store(true)
	defer d.isDNSFrozen.Store(false)
	d.requireStalledRollout(t, "statefulset/controller", "controller-1", rolloutStepDuration)
	d.isDNSFrozen.Store(false)
	d.waitForRollout(t, "statefulset/controller")
}

func (d deployment) testControllerRolloutWithoutStandby(t *testing.T) {
	d.startLoad(t)
	d.watchActiveController(t)
	d.getPod("controller-0").process.killAndWait()
	d.getPod("controller-1").process.killAndWait()
	d.requireStalledRollout(t, "statefulset/controller", "controller-2", shutdownDuration)
	d.restartContainer("controller-0")
	d.waitForRollout(t, "statefulset/controller")
}

// A forced recovery leaves one voter, which adds others only after the controllers have written their volumes.
func (d deployment) testGrowthRecord(t *testing.T) {
	stores := d.getStatus(t).Shards[protocol.SystemShard].Stores
	source := string(stores[0])
	for _, store := range stores[1:] {
		d.getPod(string(store)).process.killAndWait()
	}
	// The command refuses a shard whose leader has not yet noticed the loss of its quorum.
	// A status without a leader does not exclude one, because source can win an election between the two kills.
	var recoveryError error
	waitUntil(t, func() error {
		_, recoveryError = d.tryAdmin("force-recover", "0", "--from", source, "--accept-data-loss")
		if recoveryError != nil && strings.Contains(recoveryError.Error(), "needs no recovery") {
			return recoveryError
		}
		return nil
	})
	require.NoError(t, recoveryError)
	for _, store := range stores[1:] {
		d.restartContainer(string(store))
	}
	for index := range 3 {
		directory := d.getPath("claims", fmt.Sprint("data-controller-", index), "controller")
		waitUntil(t, func() error {
			shards := record.ReadRecord(vfs.Default, directory).Shards
			if len(shards) == 0 || shards[0].Generation == 0 || len(shards[0].Voters) != len(stores) {
				return fmt.Errorf("the record in %s lacks the growth of the recovered shard: %+v", directory, shards)
			}
			return nil
		})
	}
	waitUntil(t, func() error {
		if problems := d.getStatus(t).Problems; len(problems) > 0 {
			return fmt.Errorf("the cluster has problems: %q", problems)
		}
		return nil
	})
}

// The grace period is a year, so nodes that waited for each other would never end.
func (d deployment) testClusterShutdown(t *testing.T) {
	d.runKubectl(t, "scale", "statefulsets", "--all", "--replicas=0")
	waitUntil(t, func() error { return errors.Join(d.checkPodCount("store", 0), d.checkPodCount("controller", 0)) })
}

// requireStalledRollout restarts workload, and requires that the process of neededPod runs for duration.
func (d deployment) requireStalledRollout(t *testing.T, workload, neededPod string, duration time.Duration) {
	t.Helper()
	needed, previousPods := d.getPod(neededPod), d.listPods("")
	d.runKubectl(t, "rollout", "restart", workload)
	waitUntil(t, func() error {
		currentPods := d.listPods("")
		for _, previous := range previousPods {
			if !slices.ContainsFunc(currentPods, func(p *pod) bool { return p.uid == previous.uid && !p.wasSignaled }) {
				return nil
			}
		}
		return fmt.Errorf("the rollout of %s has deleted no pod", workload)
	})
	select {
	case <-needed.process.exited:
		t.Fatalf("the rollout stopped %s while the cluster needed it", neededPod)
	case <-time.After(duration):
	}
}

// watchActiveController fails the test if no controller is active for maxTakeoverDuration.
func (d deployment) watchActiveController(t *testing.T) {
	isActive := func(p *pod) bool {
		metrics, _ := p.fetchPage("monitoring", "/metrics", time.Second) // A pod that does not answer is not active.
		return strings.Contains(metrics, "\nroomd_controller_active 1\n")
	}
	lastActiveTime := time.Now()
	repeatInBackground(t, func() {
		if slices.ContainsFunc(d.listPods("controller"), isActive) {
			lastActiveTime = time.Now()
		}
		require.Less(t, time.Since(lastActiveTime), maxTakeoverDuration, "time without an active controller")
	})
}
