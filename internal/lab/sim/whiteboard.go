package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// workloadTemplate has busy rooms, and quiet ones that hibernate and are released.
const workloadTemplate = `
seed: %d
duration: %v
classes:
  - rooms: 2
    sockets: {min: 2, max: 5}
    edit_rate: %d
    edit_size: {min: 16, max: %s}
    keys: 4
    state_size: {min: 0, max: %s}
    child_share: 0.3
    delete_share: 0.1
    append_share: 0.1
    cursors_per_edit: %d
    gets_per_edit: 0.05
    handled_cursor_share: 0.5
    subprotocol_share: 0.5
    session_duration: 8s
  - rooms: 3
    sockets: {min: 1, max: 2}
    edit_rate: 3
    edit_size: 16
    keys: 4
    child_share: 0.3
    cursors_per_edit: 1
    handled_cursor_share: 0.5
    subprotocol_share: 0.5
    session_duration: 3s
`

// whiteboardClient is the load generator of `roomd bench`, with the checker of `roomd check`.
type whiteboardClient struct {
	sim       *simulation
	generator *loadgen.Generator
	checker   *history.Checker
	// profileChecker applies profile.maxPause. It is nil if the profile has none.
	profileChecker *history.Checker
	// gateways has the gateway that has each socket.
	gateways map[socketKey]*machine
}

type socketKey struct {
	room   string
	number int
}

func newWhiteboardClient(s *simulation) *whiteboardClient {
	// A larger snapshot travels as a blob, whose loss in a crash closes its socket.
	stateSize := chooseRandom(s.random, "1KiB", "1KiB", "20KiB")
	if s.profile.name != "single" && s.random.IntN(8) == 0 {
		stateSize = "400KiB"
	}
	text := fmt.Sprintf(workloadTemplate, s.random.Uint32(), faultPhaseDuration,
		chooseRandom(s.random, 10, 30, 100), chooseRandom(s.random, "17", "17", "2KiB"), stateSize, chooseRandom(s.random, 0, 1))

	plan := must(workload.Parse([]byte(text)))
	if s.profile.losesConnections {
		for index := range plan.Classes {
			plan.Classes[index].ConnectionLosses = workload.ConnectionLosses{
				Interval: chooseRandom(s.random, 500*time.Millisecond, 3*time.Second),
				Duration: chooseRandom(s.random, 5*time.Millisecond, 300*time.Millisecond, 3*time.Second),
			}
		}
	}

	c := &whiteboardClient{sim: s, checker: history.NewChecker(history.Options{MaxPause: maxStall, MaxHandoffPause: maxHandoffPause})}
	if s.profile.maxPause != 0 {
		c.profileChecker = history.NewChecker(history.Options{MaxPause: s.profile.maxPause})
	}
	s.onGatewaySuspension = c.recordSuspension
	c.gateways = map[socketKey]*machine{}
	c.generator = must(loadgen.Start([]env.Loop{s.world.NewProcess("clients")}, loadgen.Config{
		Workload:      plan,
		Gateways:      s.listGatewayURLs(),
		CheckOptions:  history.Options{}.ExtendPauses(recoveryTimeout), // c.checker gives the verdicts
		SettleTimeout: history.DefaultLeaveTimeout + time.Second,
		OnRecord:      c.checkRecord,
	}))
	return c
}

// formatProcessName distinguishes the processes of a gateway, because a power loss suspends one forever.
func formatProcessName(gateway *machine) string {
	return fmt.Sprint(gateway.name, "#", gateway.startCount)
}

func (c *whiteboardClient) recordSuspension(kind history.Kind, gateway *machine) {
	c.checker.Observe(&history.Record{Time: c.generator.ToRecordTime(c.sim.world.Now()), Kind: kind, Detail: formatProcessName(gateway)})
}

func (c *whiteboardClient) checkRecord(record *history.Record) {
	s, key, checked := c.sim, socketKey{record.Room, record.Socket}, *record
	s.logger.Debug("client", "record", record)
	if record.Kind == history.KindDial || record.Kind == history.KindTransfer || record.Kind == history.KindResume {
		name, _, _ := strings.Cut(record.Detail, ":")
		c.gateways[key] = s.cluster.findMachine(name)
		checked.Detail = formatProcessName(c.gateways[key])
	}
	c.checker.Observe(&checked)
	if c.profileChecker == nil {
		return
	}
	if gateway, hasSocket := c.gateways[key]; hasSocket {
		stalls := s.monitor.getStallLog(gateway.process, protocol.RoomID("whiteboard/"+record.Room))
		checked.RecorderStall += stalls.sumStalls(s.world.Now(), s.profile.maxPause)
	}
	c.profileChecker.Observe(&checked)
}

func (s *simulation) listGatewayURLs() (urls []string) {
	for _, address := range s.cluster.listAddresses(protocol.RoleGateway) {
		urls = append(urls, "ws://"+address)
	}
	return urls
}

func (c *whiteboardClient) isReady() bool { return c.generator.IsReady() }
func (c *whiteboardClient) beginLoad()    { c.generator.BeginLoad(0) }
func (c *whiteboardClient) isDone() bool  { return c.generator.IsDone() }

func (c *whiteboardClient) verifyHistory() error {
	c.sim.editCount += c.generator.GetProgress().EditCount
	report := c.checker.Finish()
	c.sim.resumeCount += report.ResumeCount
	c.sim.transferCount += report.TransferCount
	report.AddStaleDisks(c.sim.faults.staleDiskCount)
	err := report.Err()
	if err == nil && c.profileChecker != nil {
		err = c.profileChecker.Finish().Err()
	}
	if err != nil || !c.isDone() {
		return err
	}
	result := c.generator.GetResult()
	if result.DisconnectedClientCount+result.UnauditedRoomCount+result.Report.IncompleteRoomCount > 0 {
		err = fmt.Errorf("after the faults, %d clients are disconnected, %d rooms cannot be read and %d rooms lack frames",
			result.DisconnectedClientCount, result.UnauditedRoomCount, result.Report.IncompleteRoomCount)
	}
	if c.sim.profile.keepsSocketsOpen && len(result.Closes) > 0 {
		err = errors.Join(err, fmt.Errorf("sockets were closed: %+v", result.Closes))
	}
	if c.sim.profile.keepsSessionsOpen && result.SessionCloseCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d roomd.v1 sockets were closed, among %+v", result.SessionCloseCount, result.Closes))
	}
	return err
}
