package benchcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/lab/cpusteal"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// eventTimeout is how long an event may continue after the load.
	eventTimeout = time.Minute
	// maxEventLateness is how late an event may start or a fault may end. A later one fails the run,
	// whose figures would describe another schedule.
	maxEventLateness   = time.Second
	maxConcurrentMoves = 64
)

// schedule performs the timed events of a workload. Events may overlap.
type schedule struct {
	target *target
	config *loadgen.Config
	events []workload.Event

	diskDelays diskDelays
	nodeFaults sync.Map // from nodeFaultKey to *nodeFault
}

// eventResult is an event as it happened. Times count from the start of the measurement.
type eventResult struct {
	Action workload.Action `json:"action"`
	Node   string          `json:"node,omitempty"`
	Start  time.Duration   `json:"start_ns"`
	End    time.Duration   `json:"end_ns"`
	// MoveCount counts the moves that began during the event, of which the last ended at LastMoveEnd.
	MoveCount   int           `json:"move_count,omitempty"`
	LastMoveEnd time.Duration `json:"last_move_end_ns,omitempty"`
	Error       string        `json:"error,omitempty"`
}

func (e eventResult) getLabel() string { return strings.TrimSpace(string(e.Action) + " " + e.Node) }

// newSchedule checks that t can perform the events. Of several generators, the first performs them.
func newSchedule(t *target, config *loadgen.Config) (*schedule, error) {
	s := &schedule{target: t, config: config}
	if config.Index == 0 {
		s.events = config.Workload.Schedule
	}
	nodes := t.getManifest().Nodes
	for index, event := range s.events {
		switch isMove := event.Action == workload.ActionMove; {
		case isMove && len(nodes) == 0:
			return nil, fmt.Errorf("schedule[%d].action is move, which cannot be combined with --gateways", index)
		case !isMove && t.cluster == nil:
			return nil, fmt.Errorf("a %s needs a cluster that bench starts itself; omit --data-dir and --gateways", event.Action)
		case event.Node != "" && event.Node != workload.ActiveController && !hasEventNode(nodes, event):
			return nil, fmt.Errorf("schedule[%d].node is %q, but the cluster has no such node", index, event.Node)
		}
	}
	return s, nil
}

func hasNode(nodes []devcluster.Node, id string) bool {
	return slices.ContainsFunc(nodes, func(node devcluster.Node) bool { return node.ID == id })
}

func hasEventNode(nodes []devcluster.Node, event workload.Event) bool {
	if event.Action == workload.ActionStealCPU {
		return slices.ContainsFunc(nodes, func(node devcluster.Node) bool { return event.MatchesNode(node.ID) })
	}
	return hasNode(nodes, event.Node)
}

// sumGatewayPauses returns the time for which some gateway cannot enforce its deadlines.
// Every generator must allow for it, although only the first performs the events.
func sumGatewayPauses(t *target, events []workload.Event) (total time.Duration) {
	for _, event := range events {
		if event.Action == workload.ActionPause && hasNode(t.getManifest().ListNodes(protocol.RoleGateway), event.Node) {
			total += event.Duration
		}
	}
	return total
}

// runEvents returns when every event has ended.
func (s *schedule) runEvents(ctx context.Context, origin time.Time) []eventResult {
	ctx, cancel := context.WithDeadline(ctx, origin.Add(s.config.Workload.Duration+eventTimeout))
	defer cancel()
	results := make([]eventResult, len(s.events))
	var group sync.WaitGroup
	for index, event := range s.events {
		group.Go(func() {
			err := sleepUntil(ctx, origin.Add(event.At))
			result := eventResult{Action: event.Action, Node: event.Node, Start: time.Since(origin)}
			if err == nil {
				err = s.performEvent(ctx, event)
			}
			result.End = time.Since(origin)
			if err = cmp.Or(err, checkLateness("started", result.Start-event.At)); err != nil {
				result.Error = err.Error()
			}
			results[index] = result
		})
	}
	group.Wait()
	slices.SortFunc(results, func(a, b eventResult) int { return cmp.Compare(a.Start, b.Start) })
	return results
}

func checkLateness(verb string, lateness time.Duration) error {
	if lateness > maxEventLateness {
		return fmt.Errorf("it %s %v after its scheduled time; the limit is %v", verb, lateness.Round(time.Millisecond), maxEventLateness)
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

func (s *schedule) performEvent(ctx context.Context, event workload.Event) error {
	if event.Node == workload.ActiveController {
		err := s.callControllers(func(client *admin.Client) error {
			status, err := admin.Call(ctx, client, admin.GetStatus, struct{}{})
			if err != nil || !status.IsActive {
				return cmp.Or(err, errors.New("no controller is active"))
			}
			event.Node = string(status.Controller)
			return nil
		})
		if err != nil {
			return err
		}
	}
	cluster := s.target.cluster
	startNode := func(id string) error { return cluster.StartNode(ctx, id, "") }
	switch event.Action {
	case workload.ActionMove:
		return s.callControllers(func(client *admin.Client) error { return s.moveRooms(ctx, client, event) })
	case workload.ActionDrain:
		return s.injectNodeFault(ctx, event, faultDown, func(id string) error { return cluster.StopNode(ctx, id) }, startNode)
	case workload.ActionRestart:
		return cluster.RestartNode(ctx, event.Node, "")
	case workload.ActionDeploy:
		return s.deployHosts(ctx, event)
	case workload.ActionSlowDisk:
		return injectFault(ctx, event,
			func() error { return s.diskDelays.addDelay(s.target.faultFilePath, event.Delay) },
			func() error { return s.diskDelays.addDelay(s.target.faultFilePath, -event.Delay) })
	case workload.ActionStealCPU:
		return s.stealCPU(ctx, event)
	case workload.ActionKill:
		return s.injectNodeFault(ctx, event, faultDown, cluster.KillNode, startNode)
	default:
		return s.injectNodeFault(ctx, event, faultPaused, cluster.PauseNode, cluster.ResumeNode)
	}
}

// injectNodeFault applies begin to the event's node. The last of the overlapping events of that kind applies end.
func (s *schedule) injectNodeFault(ctx context.Context, event workload.Event, kind faultKind, begin, end func(id string) error) error {
	getPID := func() int {
		nodes := s.target.getManifest().Nodes
		return nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.ID == event.Node })].PID
	}
	key := nodeFaultKey{event.Node, kind}
	value, _ := s.nodeFaults.LoadOrStore(key, &nodeFault{key: key, getPID: getPID})
	fault := value.(*nodeFault)
	start := time.Now()
	pid := fault.addEvent() // It waits for the restart at the end of an earlier event.
	lateness := time.Since(start)
	err := injectFault(ctx, event,
		func() error { return begin(event.Node) },
		func() error { return fault.removeEvent(pid, func() error { return end(event.Node) }) })
	return cmp.Or(err, checkLateness("started", lateness))
}

// injectFault calls begin, and end after the event's duration, if it has one.
func injectFault(ctx context.Context, event workload.Event, begin, end func() error) error {
	if err := begin(); err != nil || event.Duration == 0 {
		return err
	}
	endTime := time.Now().Add(event.Duration)
	if err := sleepUntil(ctx, endTime); err != nil {
		return err
	}
	lateness := time.Since(endTime)
	return cmp.Or(end(), checkLateness("ended", lateness))
}

func (s *schedule) stealCPU(ctx context.Context, event workload.Event) error {
	eventContext, cancel := context.WithTimeout(ctx, event.Duration)
	defer cancel()
	isSelected := func(node devcluster.Node) bool { return event.MatchesNode(node.ID) }
	cpusteal.WithholdCPU(eventContext, cpusteal.Config{
		Share: event.Share,
		Burst: cmp.Or(event.Burst, cpusteal.DefaultBurst),
		// Each event has its own bursts.
		Seed:          s.config.Workload.Seed + uint64(slices.Index(s.config.Workload.Schedule, event)),
		StopProcesses: func() func() { return s.target.cluster.StopForBurst(isSelected) },
	})
	return context.Cause(ctx)
}

// deployHosts starts one deploy after another until the event's duration has passed.
func (s *schedule) deployHosts(ctx context.Context, event workload.Event) error {
	for index, start := 0, time.Now(); ; index++ {
		deployment := devcluster.Deployment{Binary: s.target.deployBinaries[index%2], SpareCount: event.SpareCount, Parallelism: event.Parallelism}
		if err := s.target.cluster.DeployHosts(ctx, deployment); err != nil || time.Since(start) >= event.Duration {
			return err
		}
	}
}

// listHostFaultTimes returns when hosts were killed or paused, in Unix nanoseconds.
func (s *schedule) listHostFaultTimes(results []eventResult, origin time.Time) (times []int64) {
	hosts := s.target.getManifest().ListNodes(protocol.RoleHost)
	for _, event := range results {
		if (event.Action == workload.ActionKill || event.Action == workload.ActionPause) && hasNode(hosts, event.Node) {
			times = append(times, origin.Add(event.Start).UnixNano())
		}
	}
	return times
}

func (s *schedule) callControllers(call func(*admin.Client) error) error {
	return s.target.getManifest().CallControllers(call)
}

// moveRooms moves the rooms of a class in order, from the first again if there are too few.
func (s *schedule) moveRooms(ctx context.Context, client *admin.Client, event workload.Event) (err error) {
	class, start := s.config.Workload.FindClass(event.Class), time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(maxConcurrentMoves, class.RoomCount))
	for index := 0; index < event.RoomCount && err == nil; index++ {
		if err = context.Cause(ctx); event.Rate > 0 {
			err = sleepUntil(ctx, start.Add(time.Duration(float64(index)/event.Rate*float64(time.Second))))
		}
		room := workload.GetRoomID(s.config.RoomPrefix + class.GetRoomName(index%class.RoomCount))
		group.Go(func() error {
			_, err := admin.Call(ctx, client, admin.Move, admin.MoveRequest{Room: room})
			return err
		})
	}
	return cmp.Or(group.Wait(), err)
}
