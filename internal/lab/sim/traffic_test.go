package sim

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// sparseWorkload gives each link of 30 hosts and 12 gateways the traffic that 450,000 studio rooms
// give each link of 300 hosts and 120 gateways. With 44 hosts, it is that of 180 gateways. With
// 4 hosts, it is that of 42,000 rooms on 24 hosts and 18 gateways.
const sparseWorkload = `
duration: 1m
classes:
  - rooms: 4500
    sockets: {min: 1, median: 3, mean: 4.5, max: 500}
    edit_rate: %d
    idle_share: 0.8
    activity: {median: 1, mean: 3, max: 100}
    edit_size: 250
    cursors_per_edit: %d
    subprotocol_share: 0.5
    session_duration: 5m
`

// BenchmarkLinkWrites prints the writes per second of virtual time, by roles and
// by the type of the last message in each write. Run it with -v -benchtime 1x.
func BenchmarkLinkWrites(b *testing.B) {
	b.Run("membership", func(b *testing.B) {
		startCountedCluster(b, shape{storeCount: 36, shardCount: 144, hostCount: 300, gatewayCount: 120}).reportWrites(b)
	})
	b.Run("unused-links", func(b *testing.B) {
		startCountedCluster(b, shape{storeCount: 4, shardCount: 4, hostCount: 30, gatewayCount: 12}).reportWrites(b)
	})
	b.Run("180-gateways", func(b *testing.B) { measureWorkloads(b, 44) })
	b.Run("full-fleet", func(b *testing.B) { measureWorkloads(b, 30) })
	b.Run("reference-fleet", func(b *testing.B) { measureWorkloads(b, 4) })
}

func measureWorkloads(b *testing.B, hostCount int) {
	for _, variant := range []struct {
		name                     string
		editRate, cursorsPerEdit int
		hasRoomAffinity          bool
	}{{"joins", 0, 0, false}, {"edits", 250, 0, false}, {"cursors", 250, 4, false}, {"affinity", 250, 4, true}} {
		b.Run(variant.name, func(b *testing.B) {
			c := startCountedCluster(b, shape{storeCount: 4, shardCount: 4, hostCount: hostCount, gatewayCount: 12})
			generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
				Workload: must(workload.Parse(fmt.Appendf(nil, sparseWorkload, variant.editRate, variant.cursorsPerEdit))),
				Gateways: c.listGatewayURLs(), HasRoomAffinity: variant.hasRoomAffinity,
			}))
			require.True(b, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			generator.BeginLoad(0)
			c.reportWrites(b)
		})
	}
}

var cursorPattern = regexp.MustCompile(`"cursor","socket":"[0-9a-f]+-`)

// logCost sums the commands that hosts give the stores to log.
type logCost struct{ commandCount, size, presenceCount int }

// countedCluster counts the writes on the links of a cluster without faults.
type countedCluster struct {
	*simulation
	checkOptions  history.Options
	writeCounts   map[string]int
	log           logCost
	lastCommitter *simenv.Process
}

func startCountedCluster(t testing.TB, size shape) *countedCluster {
	return startSeededCluster(t, size, *FirstSeed)
}

func startSeededCluster(t testing.TB, size shape, seed uint64) *countedCluster {
	if size.storeCount+size.hostCount+size.gatewayCount > maxSmallNodeCount {
		skipLargeScenario(t)
	}
	world := simenv.NewWorld(seed)
	size.networkLatency = cmp.Or(size.networkLatency, world.Network.Latency)
	world.Network.Latency = size.networkLatency
	c := &countedCluster{
		simulation:  &simulation{world: world, random: newRandom(seed), logger: newLogger(world, GetTraceOutput(t))},
		writeCounts: map[string]int{},
	}
	world.Network.Tap = func(dialer, listener *simenv.Process) (toListener, toDialer func([]byte)) {
		if dialer.Machine() == "clients" || dialer.Machine() == "operator" {
			return nil, nil
		}
		return c.newTap(dialer, listener), c.newTap(listener, dialer)
	}
	size.controllerCount, size.gatewayLoopCount, size.logSegmentBytes = 3, max(size.gatewayLoopCount, 1), 64<<10 // vfs.MemFS copies a whole segment at each sync
	size.diskLatency = simenv.Latency{Min: time.Millisecond, Max: 3 * time.Millisecond}
	c.cluster = &cluster{sim: c.simulation, shape: size}
	c.cluster.addMachines(protocol.RoleController, size.controllerCount)
	c.cluster.addMachines(protocol.RoleStore, size.storeCount)
	c.cluster.addMachines(protocol.RoleHost, size.hostCount)
	c.cluster.addMachines(protocol.RoleGateway, size.gatewayCount)
	c.cluster.operator = &admin.Client{Loop: world.NewProcess("operator"), Controllers: c.cluster.listAddresses(protocol.RoleController)}
	c.cluster.startMachines()
	registerCleanup(t, c.cluster.killMachines)
	world.RunFor(5 * time.Second)
	require.True(t, c.cluster.isHealthy(), c.cluster.describeProblems())
	return c
}

// registerCleanup replaces t.Cleanup for a function that references a world. Package testing retains the cleanup
// functions of a parallel test until the binary exits, so this one drops its reference after the call.
func registerCleanup(t testing.TB, cleanup func()) {
	t.Cleanup(func() {
		cleanup()
		cleanup = nil
	})
}

// newTap returns a tap that stops counting once the test has set Network.Tap to nil.
func (c *countedCluster) newTap(sender, receiver *simenv.Process) func([]byte) {
	var decoder link.Decoder
	senderRole, _, _ := strings.Cut(sender.Machine(), "-")
	receiverRole, _, _ := strings.Cut(receiver.Machine(), "-")
	isStopped := false
	return func(data []byte) {
		if isStopped = isStopped || c.world.Network.Tap == nil; isStopped {
			return
		}
		var last protocol.Message
		_ = decoder.Feed(data, func(message protocol.Message) bool {
			if message.Type() != protocol.TypeProbe && message.Type() != protocol.TypeConfirmation {
				last = message
			}
			if request, ok := message.(*protocol.StoreRequest); ok && senderRole == "host" && !request.Command.Operation.IsRead() {
				c.lastCommitter = sender
				c.log.commandCount++
				c.log.size += len(new(wire.Codec).Append(nil, &request.Command))
				c.log.presenceCount += len(cursorPattern.FindAllIndex(request.Command.Batch.Outbox.Data, -1))
			}
			return true
		})
		// The network splits writes, so a part with only a probe or a confirmation is no write of its own.
		if last != nil {
			c.writeCounts[fmt.Sprintf("%s to %s: %T", senderRole, receiverRole, last)]++
		}
	}
}

func (c *countedCluster) reportWrites(b *testing.B) {
	const secondCount = 10
	c.world.RunFor(2 * secondCount * time.Second)
	clear(c.writeCounts)
	c.log = logCost{}
	c.world.RunFor(secondCount * time.Second)
	totalCount, dataCount := 0, 0
	for _, key := range slices.SortedFunc(maps.Keys(c.writeCounts), func(a, b string) int {
		return cmp.Or(c.writeCounts[b]-c.writeCounts[a], cmp.Compare(a, b))
	}) {
		totalCount += c.writeCounts[key]
		if !strings.Contains(key, "Heartbeat") { // those depend on the number of nodes, which is not to scale
			dataCount += c.writeCounts[key]
		}
		_, _ = fmt.Fprintf(b.Output(), "%6d %s\n", c.writeCounts[key]/secondCount, key)
	}
	b.ReportMetric(float64(totalCount)/secondCount, "writes/s")
	b.ReportMetric(float64(dataCount)/secondCount, "data-writes/s")
	b.ReportMetric(float64(c.log.commandCount)/secondCount, "commands/s")
	b.ReportMetric(float64(c.log.size)/secondCount, "log-B/s")
	b.ReportMetric(float64(c.log.presenceCount)/secondCount, "logged-cursors/s")
}
