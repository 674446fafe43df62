package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	moveInterval = 100 * time.Millisecond
	moveTimeout  = time.Second
	leaveTimeout = gatewayTimeout + 15*time.Second
	// busyRoomPrefix begins the ID of each room of the class "busy".
	busyRoomPrefix = "whiteboard/busy-"
)

// workloadTemplate has busy rooms, and quiet ones that hibernate. It leaves most of two cores idle.
const workloadTemplate = `
seed: %d
duration: %v
classes:
  - name: busy
    rooms: 10
    sockets: {min: 2, max: 5}
    edit_rate: 300
    edit_size: {min: 16, max: 256}
    keys: 8
    state_size: {min: 0, max: %s}
    child_share: 0.3
    delete_share: 0.1
    append_share: %v
    cursors_per_edit: 0.5
    handled_cursor_share: 0.5
    subprotocol_share: 0.5
    no_echo_share: 0.25
    gets_per_edit: 0.02
    session_duration: %v
  - name: quiet
    rooms: 10
    sockets: {min: 1, max: 2}
    edit_rate: 5
    edit_size: 16
    keys: 4
    child_share: 0.3
    cursors_per_edit: 1
    handled_cursor_share: 0.5
    subprotocol_share: 0.5
    session_duration: 10s
`

func (r *run) startLoad() (err error) {
	stateSize, appendShare := "200KiB", 0.05
	if r.profile.keepsSocketsOpen {
		// A large snapshot travels as a blob, whose loss in a crash closes its socket.
		stateSize, appendShare = "10KiB", 0
	}
	sessionDuration := 20 * time.Second
	if r.profile.keepsBusyClients {
		sessionDuration = 0
	}
	if r.workload, err = workload.Parse(fmt.Appendf(nil, workloadTemplate, r.seed, r.duration, stateSize, appendShare, sessionDuration)); err != nil {
		return err
	}
	for index := range r.workload.Classes {
		r.workload.Classes[index].ConnectionLosses = r.profile.connectionLosses
	}
	options := history.Options{MaxPause: r.profile.maxPause, MaxHandoffPause: maxHandoffPause, LeaveTimeout: leaveTimeout}
	r.checker = history.NewChecker(options)
	r.generator, err = loadgen.Start([]env.Loop{r.loop}, loadgen.Config{
		Workload:      r.workload,
		Gateways:      r.cluster.GetManifest().ListGatewayURLs(),
		CheckOptions:  options.ExtendPauses(maxFaultDuration), // only r.checker learns of paused gateways
		SettleTimeout: max(options.MaxPause, options.LeaveTimeout) + time.Second,
		OnRecord:      r.observeRecord,
	})
	return err
}

// recordSuspension notes that node, if it is a gateway, is about to be paused or has resumed.
func (r *run) recordSuspension(kind history.Kind, node devcluster.Node) {
	if _, address, isGateway := strings.Cut(node.URL, "://"); isGateway {
		r.callOnLoop(func() {
			r.observeRecord(&history.Record{Time: r.generator.ToRecordTime(r.loop.Now()), Kind: kind, Detail: address})
		})
	}
}

// observeRecord must be called on the loop. It ignores what follows the verdicts.
func (r *run) observeRecord(record *history.Record) {
	if r.checker == nil {
		return
	}
	r.historyWriter.Write(record)
	r.checker.Observe(record)
}

func (r *run) checkClientsReady(context.Context) error {
	if progress := r.generator.GetProgress(); !r.generator.IsReady() {
		return fmt.Errorf("%d of %d sockets have joined; last dial failure: %q", progress.ReadyCount, progress.SocketCount, progress.LastDialFailure)
	}
	return nil
}

func (r *run) checkClientsDone(context.Context) error {
	if !r.generator.IsDone() {
		return fmt.Errorf("the clients have not read the final state; last dial failure: %q", r.generator.GetProgress().LastDialFailure)
	}
	return nil
}

// moveRooms keeps handoffs in progress until ctx ends. Faults make some of them fail.
func (r *run) moveRooms(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.seed, 2))
	for sleepFor(ctx, moveInterval) {
		class := pickOne(random, r.workload.Classes...)
		request := admin.MoveRequest{Room: protocol.RoomID("whiteboard/" + class.GetRoomName(random.IntN(class.RoomCount)))}
		r.loop.Post(func() {
			admin.Start(r.cluster.operator, admin.Move, request, moveTimeout, func(admin.MoveResult, error) {})
		})
	}
}
