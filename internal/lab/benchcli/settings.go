package benchcli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// benchSettings has the flags of "bench".
type benchSettings struct {
	workloadName, className string
	isOnlyClass             bool
	editRate                float64
	roomCount               int
	seed                    uint64
	duration, warmup        time.Duration
	hasRollingDeploy        bool
	spareHostCount          int
	maxP99                  time.Duration

	dataDirectory         string
	gatewayURLs           []string
	unaffectedGatewayURLs []string
	hasRoomAffinity       bool

	cluster                   devcluster.Config
	nodeFlags                 map[protocol.Role]*[]string
	serverCPUs, generatorCPUs string
	deployBinary              string
	usesTLS                   bool

	loopCount, processCount        int
	generatorIndex, generatorCount int
	startUnixTime                  int64

	checkOptions  history.Options
	settleTimeout time.Duration
	historyPath   string
	output        outputSettings
}

func (s *benchSettings) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&s.workloadName, "workload", "small-rooms", "a workload file, or one of "+strings.Join(workload.ListBuiltinNames(), ", "))
	flags.Float64Var(&s.editRate, "rate", 0, "override the edits per second of the class")
	flags.IntVar(&s.roomCount, "rooms", 0, "override the room count of the class")
	flags.StringVar(&s.className, "class", "", "the class of rooms that --rate, --rooms and --max-p99 apply to (default: the first)")
	flags.BoolVar(&s.isOnlyClass, "only-class", false, "omit the other classes")
	flags.DurationVar(&s.duration, "duration", 0, "override the duration of the measurement")
	flags.DurationVar(&s.warmup, "warmup", 0, "override the duration of the warmup")
	flags.Uint64Var(&s.seed, "seed", 0, "override the seed")
	flags.BoolVar(&s.hasRollingDeploy, "rolling-deploy", false, "replace every host, starting a quarter into the measurement")
	flags.IntVar(&s.spareHostCount, "spare-hosts", 0, "hosts that --rolling-deploy starts before it stops any")
	flags.DurationVar(&s.maxP99, "max-p99", 0, "search for the highest rate whose p99 delivery latency is within this limit")

	flags.StringVar(&s.dataDirectory, "data-dir", "", `use the running cluster of "roomd dev" in this directory`)
	flags.StringSliceVar(&s.gatewayURLs, "gateways", nil, "use the running cluster with these gateway `URLs`")
	flags.StringSliceVar(&s.unaffectedGatewayURLs, "unaffected-gateways", nil, "gateway `URLs` that a planned fault leaves reachable; --result has separate figures for their sockets")
	flags.BoolVar(&s.hasRoomAffinity, "room-affinity", false, "connect all sockets of a room to one gateway, instead of to random ones")

	s.cluster = devcluster.NewConfig("", "", 0)
	flags.IntVar(&s.cluster.StoreCount, "store-count", s.cluster.StoreCount, "stores of the temporary cluster")
	flags.IntVar(&s.cluster.HostCount, "host-count", s.cluster.HostCount, "hosts of the temporary cluster")
	flags.IntVar(&s.cluster.GatewayCount, "gateway-count", s.cluster.GatewayCount, "gateways of the temporary cluster")
	flags.IntVar(&s.cluster.ControllerCount, "controller-count", s.cluster.ControllerCount, "controllers of the temporary cluster")
	flags.IntVar(&s.cluster.ShardCount, "shard-count", 0, `shards of the temporary cluster (default: that of "roomd init")`)
	flags.StringVar(&s.cluster.Binary, "server-binary", "", "the executable of the temporary cluster (default: this one)")
	flags.StringVar(&s.deployBinary, "deploy-binary", "", "the executable that a deploy installs; repeated deploys alternate with --server-binary")
	flags.BoolVar(&s.usesTLS, "tls", false, "encrypt the client connections and the links of the temporary cluster")
	s.nodeFlags = map[protocol.Role]*[]string{}
	for _, role := range serverRoles {
		s.nodeFlags[role] = flags.StringArray(string(role)+"-flag", nil, fmt.Sprintf("a `flag` for each %s of the temporary cluster", role))
	}
	flags.StringVar(&s.serverCPUs, "server-cpus", "", "pin the temporary cluster to this CPU `list`, such as 0-3 (needs taskset)")
	flags.StringVar(&s.generatorCPUs, "generator-cpus", "", "pin the generator to this CPU `list` (needs taskset)")

	flags.IntVar(&s.loopCount, "loops", 0, fmt.Sprintf("event loops of the generator (default: 3/4 of its CPUs, at most %d)", maxDefaultLoopCount))
	flags.IntVar(&s.processCount, "processes", 1, "split the workload between this many generator processes on this machine")
	flags.IntVar(&s.generatorCount, "count", 1, "split the workload between this many generators")
	flags.IntVar(&s.generatorIndex, "index", 0, "the number of this generator, from 0")
	flags.Int64Var(&s.startUnixTime, "start-at", 0, "start the load at this Unix time in `seconds`, the same for every generator")

	addCheckFlags(flags, &s.checkOptions)
	flags.DurationVar(&s.settleTimeout, "settle-timeout", 0, "how long a silent room waits for missing frames after the load (default: --max-pause + 1s)")
	flags.StringVar(&s.historyPath, "history", "", "record every frame in this `file`, for \"roomd check\"")
	s.output.addFlags(flags)

	for _, name := range []string{
		"store-count", "host-count", "gateway-count", "controller-count", "shard-count", "server-binary", "server-cpus",
		"store-flag", "host-flag", "gateway-flag", "controller-flag", "tls", "deploy-binary",
	} {
		command.MarkFlagsMutuallyExclusive("data-dir", "gateways", name)
	}
	for _, name := range []string{"count", "start-at", "history"} {
		command.MarkFlagsMutuallyExclusive("processes", name)
	}
	command.MarkFlagsMutuallyExclusive("max-p99", "history")
	command.MarkFlagsMutuallyExclusive("max-p99", "start-at")
}

// loadWorkload returns the workload with the overrides that flags has.
func (s *benchSettings) loadWorkload(flags *pflag.FlagSet) (*workload.Workload, error) {
	load, err := workload.Load(s.workloadName)
	if err != nil {
		return nil, err
	}
	class := load.FindClass(s.className)
	if class == nil {
		return nil, fmt.Errorf("--class is %q, but workload %s has no such class", s.className, s.workloadName)
	}
	applyOverride(flags, "rate", &class.EditRate, s.editRate)
	applyOverride(flags, "rooms", &class.RoomCount, s.roomCount)
	applyOverride(flags, "duration", &load.Duration, s.duration)
	applyOverride(flags, "warmup", &load.Warmup, s.warmup)
	applyOverride(flags, "seed", &load.Seed, s.seed)
	if s.isOnlyClass {
		load.Classes = []workload.Class{*class}
	}
	if s.hasRollingDeploy {
		load.Schedule = append(load.Schedule, workload.Event{At: load.Duration / 4, Action: workload.ActionDeploy, SpareCount: s.spareHostCount})
	}
	if err := load.Validate(); err != nil {
		return nil, fmt.Errorf("workload %s with the flags applied: %w", s.workloadName, err)
	}
	return load, nil
}

func applyOverride[T any](flags *pflag.FlagSet, name string, field *T, value T) {
	if flags.Changed(name) {
		*field = value
	}
}

// getLoopCount returns the number of loops of each generator process.
func (s *benchSettings) getLoopCount() int {
	return cmp.Or(s.loopCount, max(min(min(runtime.GOMAXPROCS(0), runtime.NumCPU())*3/4, maxDefaultLoopCount)/s.processCount, 1))
}

func (s *benchSettings) startsCluster() bool { return s.dataDirectory == "" && len(s.gatewayURLs) == 0 }

func (s *benchSettings) validateFlags(load *workload.Workload) error {
	switch {
	case s.generatorIndex < 0 || s.generatorIndex >= s.generatorCount:
		return fmt.Errorf("--index is %d, expected at least 0 and less than --count %d", s.generatorIndex, s.generatorCount)
	case s.generatorCount > 1 && (s.startsCluster() || s.startUnixTime == 0):
		return fmt.Errorf("--count %d needs --start-at, and --gateways or --data-dir", s.generatorCount)
	case s.startUnixTime != 0 && s.startUnixTime <= time.Now().Unix():
		return fmt.Errorf("--start-at is %d, expected a Unix time after the current one, %d", s.startUnixTime, time.Now().Unix())
	case s.loopCount < 0 || s.loopCount > maxLoopCount:
		return fmt.Errorf("--loops is %d, expected 1 to %d", s.loopCount, maxLoopCount)
	case s.processCount < 1 || s.processCount > maxProcessCount:
		return fmt.Errorf("--processes is %d, expected 1 to %d", s.processCount, maxProcessCount)
	case s.maxP99 < 0:
		return fmt.Errorf("--max-p99 is %v, expected a positive duration", s.maxP99)
	case s.settleTimeout < 0:
		return fmt.Errorf("--settle-timeout is %v, expected a positive duration", s.settleTimeout)
	case s.maxP99 > 0 && load.FindClass(s.className).EditRate == 0:
		return errors.New("--max-p99 needs a positive --rate to start from")
	case s.historyPath != "" && slices.ContainsFunc(load.Classes, func(class workload.Class) bool { return class.SpectatorCount > 0 }):
		return errors.New("--history cannot record a workload with spectators")
	case s.spareHostCount != 0 && !s.hasRollingDeploy:
		return errors.New("--spare-hosts needs --rolling-deploy")
	}
	return errors.Join(
		validateCPUList("--server-cpus", s.serverCPUs), validateCPUList("--generator-cpus", s.generatorCPUs), validateCheckOptions(s.checkOptions))
}

func (s *benchSettings) listNodeFlags(node devcluster.Node) []string { return *s.nodeFlags[node.Role] }
