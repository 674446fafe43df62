package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/schemaroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	schemaStepEntryCount = 4
	schemaStepDuration   = 50 * time.Millisecond
)

var schemaPaths = []string{".", "a", "a/b"}

// schemaCluster has regular hosts with schema 1, and two canary hosts with schema 2, under the monitor's checks.
type schemaCluster struct {
	*simulation
	t             *testing.T
	clientProcess *simenv.Process
	canaries      []*machine
	rooms         []*schemaRoom
	stepDuration  time.Duration
	// onStep, unless it is nil, runs within each step.
	onStep func(host *machine, step roomd.Step) error
}

// schemaRoom is the only client of a room, so it knows each reply.
type schemaRoom struct {
	cluster         *schemaCluster
	id              string
	client          *recordingClient // nil while the room is idle
	entryCounts     map[string]int
	expectedReplies []string
	commandPaths    []string // one for each of expectedReplies
}

func startSchemaCluster(t *testing.T, seed uint64) *schemaCluster {
	world := simenv.NewWorld(seed)
	s := &simulation{ctx: t.Context(), world: world, random: newRandom(seed), logger: newLogger(world, GetTraceOutput(t))}
	s.profile.keepsSocketsOpen = true
	s.cluster = newCluster(s)
	s.monitor = newMonitor(s)
	s.cluster.shape.idleTimeout, s.cluster.shape.hasNoDiskFaults = chooseRandom(s.random, 100*time.Millisecond, time.Second), true
	c := &schemaCluster{simulation: s, t: t, clientProcess: world.NewProcess("clients"), stepDuration: schemaStepDuration}
	for _, m := range s.cluster.listMachines(protocol.RoleHost) {
		c.installBuild(m, "first", 1)
	}
	s.cluster.startMachines()
	registerCleanup(t, s.cluster.killMachines)
	c.waitFor("the cluster is healthy", s.cluster.isHealthy)
	for range 2 {
		c.addCanary("second", 2)
	}
	return c
}

func (c *schemaCluster) installBuild(m *machine, build string, schema uint32) {
	m.build = build
	m.schemaOptions = &schemaroom.Options{Schema: schema, StepEntryCount: schemaStepEntryCount, BeforeStep: func(_ roomd.Object, step roomd.Step) error {
		m.process.UseCPU(c.stepDuration)
		if c.onStep == nil {
			return nil
		}
		return c.onStep(m, step)
	}}
}

func (c *schemaCluster) addCanary(build string, schema uint32) {
	c.cluster.addMachines(protocol.RoleHost, 1)
	m := c.cluster.machines[len(c.cluster.machines)-1]
	m.isCanary, c.canaries = true, append(c.canaries, m)
	c.installBuild(m, build, schema)
	m.startProcess()
	c.waitFor("the canary host is ready", func() bool { return m.checkReady() == nil })
}

func (c *schemaCluster) waitFor(description string, condition func() bool) {
	c.t.Helper()
	c.waitUntil(description, condition)
	require.NoError(c.t, errors.Join(c.violations...))
}

func callAdmin[Request, Result any](c *schemaCluster, method admin.Method[Request, Result], request Request) (err error) {
	isDone := false
	admin.Start(c.cluster.operator, method, request, time.Minute, func(_ Result, callError error) { isDone, err = true, callError })
	c.waitFor(method.Name+" has returned", func() bool { return isDone })
	return err
}

func (c *schemaCluster) startRollout(percent float64) {
	require.NoError(c.t, callAdmin(c, admin.StartRollout, admin.StartRolloutRequest{Build: "second", Percent: percent, IsRetry: true}))
}

func (c *schemaCluster) abortRollout() {
	require.NoError(c.t, callAdmin(c, admin.AbortRollout, struct{}{}))
}

func (c *schemaCluster) waitForRoomsLeft(expectedCount uint64) {
	c.t.Helper()
	startTime := c.world.Now()
	c.waitFor(fmt.Sprint(expectedCount, " rooms are left"), func() bool {
		rollout := c.cluster.status.Rollout
		return c.cluster.statusTime > startTime && rollout != nil && rollout.RoomsLeft != nil && *rollout.RoomsLeft == expectedCount
	})
}

func (c *schemaCluster) addRoom(entryCount int) *schemaRoom {
	room := &schemaRoom{cluster: c, id: fmt.Sprint(schemaroom.TypeName, "/", len(c.rooms)), entryCounts: map[string]int{}}
	c.rooms = append(c.rooms, room)
	room.appendEntries(".", entryCount)
	room.appendEntries("a/b", 6)
	room.waitForReplies()
	return room
}

func (r *schemaRoom) sendCommand(path, command string) {
	if c := r.cluster; r.client == nil {
		r.client, r.expectedReplies, r.commandPaths = new(recordingClient), nil, nil
		address := chooseRandom(c.random, c.cluster.listAddresses(protocol.RoleGateway)...)
		client := &openingClient{recordingClient: r.client}
		r.client.Client = websocket.Dial(c.clientProcess, websocket.DialOptions{Address: address, Target: "/rooms/" + r.id}, client)
		c.waitFor("the socket is open", func() bool { return client.isOpen })
	}
	r.expectedReplies = append(r.expectedReplies, strconv.Itoa(r.entryCounts[path]))
	r.commandPaths = append(r.commandPaths, path)
	r.client.Send([]byte(command), false)
}

type openingClient struct {
	*recordingClient
	isOpen bool
}

func (c *openingClient) OnOpen() { c.isOpen = true }

func (r *schemaRoom) appendEntries(path string, count int) {
	r.entryCounts[path] += count
	r.sendCommand(path, fmt.Sprintf("append %s %d 8", path, count))
}

func (r *schemaRoom) waitForReplies() {
	r.cluster.t.Helper()
	r.cluster.waitFor(r.id+" has answered", func() bool { return len(r.client.messages) >= len(r.expectedReplies) || r.client.closeCode != 0 })
	require.Zero(r.cluster.t, r.client.closeCode, "%s at %v: %s", r.id, r.cluster.world.Elapsed(), r.client.closeReason)
	require.Equal(r.cluster.t, r.expectedReplies, r.client.messages, r.id)
}

func (r *schemaRoom) closeClient() {
	r.waitForReplies()
	r.client.Close(protocol.CloseNormal, "")
	r.client = nil
}

func (c *schemaCluster) verifyRooms() {
	c.t.Helper()
	for _, room := range c.rooms {
		for _, path := range schemaPaths {
			room.sendCommand(path, "verify "+path)
		}
		room.waitForReplies()
	}
}

// verifyReturn requires that the regular hosts alone have all edits, once no room is left.
func (c *schemaCluster) verifyReturn() {
	c.t.Helper()
	c.waitForRoomsLeft(0)
	for _, m := range c.canaries {
		m.killProcess()
	}
	c.verifyRooms()
}

// runWithEdits lets each room with a client append an entry every 200 ms.
func (c *schemaCluster) runWithEdits(duration time.Duration) {
	for end := c.world.Now().Add(duration); c.world.Now() < end; c.world.RunFor(min(200*time.Millisecond, duration)) {
		for _, room := range c.rooms {
			if room.client != nil {
				room.appendEntries(chooseRandom(c.random, schemaPaths...), 1)
			}
		}
	}
}

// killHostInStep kills the host that runs the step with stepNumber, before that step can commit.
func (c *schemaCluster) killHostInStep(stepNumber int) (isKilled func() bool) {
	c.onStep = func(host *machine, _ roomd.Step) error {
		if stepNumber--; stepNumber == 0 {
			c.world.AfterFunc(0, host.killProcess)
		}
		return nil
	}
	return func() bool { return stepNumber <= 0 }
}

func TestSocketsStayOpenWhileALongMigrationAndItsRevertSurviveCrashes(t *testing.T) {
	t.Parallel()
	const stepCount = int(protocol.StallTimeout/schemaStepDuration) * 5 / 4
	c := startSchemaCluster(t, *FirstSeed)
	room := c.addRoom(stepCount * schemaStepEntryCount)
	for _, changeRollout := range []func(){func() { c.startRollout(100) }, c.abortRollout} {
		isKilled := c.killHostInStep(stepCount * 9 / 10)
		changeRollout()
		c.runWithEdits(time.Second)
		room.waitForReplies()
		require.True(t, isKilled())
		for _, m := range c.canaries {
			m.startProcess()
			c.waitFor("the canary host is ready", func() bool { return m.checkReady() == nil })
		}
	}
	c.verifyReturn()
}

func TestJoinWaitsForALongMigration(t *testing.T) {
	t.Parallel()
	c := startSchemaCluster(t, *FirstSeed)
	room := c.addRoom(int(protocol.StallTimeout/schemaStepDuration) * 3 / 2 * schemaStepEntryCount)
	room.closeClient()
	c.startRollout(100)
	c.world.RunFor(2 * time.Second)
	var joiners []*schemaRoom
	for range 4 {
		joiner := &schemaRoom{cluster: c, id: room.id, entryCounts: room.entryCounts}
		joiner.sendCommand(".", "verify .")
		joiners = append(joiners, joiner)
		c.runWithEdits(time.Second)
	}
	for _, joiner := range joiners {
		joiner.waitForReplies()
	}
}

func TestDeadlineOfAFrameCountsFromTheLastStep(t *testing.T) {
	t.Parallel()
	c := startSchemaCluster(t, *FirstSeed)
	room := c.addRoom(400 * schemaStepEntryCount)
	c.startRollout(100)
	c.runWithEdits(12 * time.Second)
	require.Zero(t, room.client.closeCode)
	for _, m := range c.cluster.listMachines(protocol.RoleStore) {
		m.killProcess()
	}
	require.True(t, c.world.RunUntil(protocol.StallTimeout, func() bool { return room.client.closeCode == protocol.CloseTryAgainLater }))
}

func TestAbortRevertsHibernatedRooms(t *testing.T) {
	t.Parallel()
	c := startSchemaCluster(t, *FirstSeed)
	c.startRollout(100)
	c.world.RunFor(time.Second)
	c.addRoom(20) // Its socket stays open.
	for range 20 {
		c.addRoom(5).closeClient()
	}
	c.world.RunFor(5 * time.Second)
	c.waitForRoomsLeft(21)
	c.abortRollout()
	c.verifyReturn()
}

// Together, the reverts take the stores' network several times the handoff deadline.
// See docs/known-issues.md: the stores are then degraded in turn, and a handoff can meet five elections in 2 s.
func TestAbortBesideEditsOnSaturatedStoresClosesNoSocket(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		seed            uint64
		delay           time.Duration
		editRooms       func(*schemaCluster)
		knownCloseCount countRange
	}{
		"1,000 edits in 1 s":                   {*FirstSeed, time.Second, func(c *schemaCluster) { c.runWithEdits(time.Second) }, countRange{Max: 20}},
		"200 edits in 4 s":                     {*FirstSeed, 5 * time.Second, (*schemaCluster).editEachRoomOnce, countRange{Max: 10}},
		"200 edits in 4 s, with the next seed": {*FirstSeed + 1, 5 * time.Second, (*schemaCluster).editEachRoomOnce, countRange{Max: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := abortOnSaturatedStores(t, test.seed, test.delay)
			test.editRooms(c)
			c.waitForRoomsLeft(0)
			closedRooms := slicesx.Filter(c.rooms, (*schemaRoom).waitForRepliesOrRetryableClose)
			test.knownCloseCount.CheckValue(t, "closes", len(closedRooms))
			for _, room := range closedRooms {
				room.reconnectClient()
			}
			c.verifyReturn()
		})
	}
}

// waitForRepliesOrRetryableClose requires that the replies before a close are right.
func (r *schemaRoom) waitForRepliesOrRetryableClose() (isClosed bool) {
	r.cluster.waitFor(r.id+" has answered", func() bool { return len(r.client.messages) >= len(r.expectedReplies) || r.client.closeCode != 0 })
	require.Equal(r.cluster.t, r.expectedReplies[:len(r.client.messages)], r.client.messages, r.id)
	return r.client.closeCode == protocol.CloseTryAgainLater
}

// reconnectClient requires that the room has every answered edit, and no unsent one. Each unanswered edit must have appended one entry.
func (r *schemaRoom) reconnectClient() {
	minCounts := maps.Clone(r.entryCounts)
	for _, path := range r.commandPaths[len(r.client.messages):] {
		minCounts[path]--
	}
	r.client = nil
	for index, path := range schemaPaths {
		r.sendCommand(path, "verify "+path)
		r.cluster.waitFor(r.id+" has answered", func() bool { return len(r.client.messages) > index })
		count, err := strconv.Atoi(r.client.messages[index])
		require.NoError(r.cluster.t, err, r.id)
		require.True(r.cluster.t, minCounts[path] <= count && count <= r.entryCounts[path],
			"%s has %d entries in %q; expected %d to %d", r.id, count, path, minCounts[path], r.entryCounts[path])
		r.entryCounts[path], r.expectedReplies[index] = count, r.client.messages[index]
	}
}

// editEachRoomOnce is so slow that the edits alone do not saturate the stores.
func (c *schemaCluster) editEachRoomOnce() {
	for _, room := range c.rooms {
		room.appendEntries(".", 1)
		c.world.RunFor(20 * time.Millisecond)
	}
}

// abortOnSaturatedStores migrates 200 rooms of 40 KB, and after delay limits the stores' bandwidth and aborts the rollout.
func abortOnSaturatedStores(t *testing.T, seed uint64, delay time.Duration) *schemaCluster {
	c := startSchemaCluster(t, seed)
	c.stepDuration = 0
	c.startRollout(100)
	c.world.RunFor(time.Second)
	for range 200 {
		room := c.addRoom(0)
		room.entryCounts["."]++
		room.sendCommand(".", "append . 1 40000")
	}
	c.world.RunFor(delay)
	for _, m := range c.cluster.listMachines(protocol.RoleStore) {
		c.world.Network.SetBandwidth(m.physicalName, getInterfaceBandwidth(2<<20))
	}
	c.abortRollout()
	return c
}

func TestAbortInterruptsAMigration(t *testing.T) {
	t.Parallel()
	const stepCount = 200
	c := startSchemaCluster(t, *FirstSeed)
	c.addRoom(stepCount * schemaStepEntryCount)
	calledCount := 0
	c.onStep = func(*machine, roomd.Step) error { calledCount++; return nil }
	c.startRollout(100)
	c.runWithEdits(time.Second)
	require.Positive(t, calledCount)
	c.abortRollout()
	c.verifyReturn()
	require.Less(t, calledCount, stepCount/2)
}

func TestAbortFindsIdleRoomsAfterEveryCanaryHostHasCrashed(t *testing.T) {
	t.Parallel()
	const usedCount = 5
	c := startSchemaCluster(t, *FirstSeed)
	for range usedCount + 2 {
		c.addRoom(10).closeClient()
	}
	c.world.RunFor(5 * time.Second)
	c.startRollout(100)
	c.world.RunFor(time.Second)
	for _, room := range c.rooms[:usedCount] {
		room.appendEntries("a", 1)
		room.closeClient()
	}
	c.waitFor("the canary hosts have no rooms", func() bool {
		return !slices.ContainsFunc(c.cluster.status.Builds, func(build admin.BuildStatus) bool { return build.RoomCount > 0 })
	})
	c.world.RunFor(5 * time.Second)
	for _, m := range c.canaries {
		m.killProcess()
	}
	c.abortRollout()
	c.world.RunFor(5 * time.Second)
	c.waitForRoomsLeft(usedCount)
	require.Contains(t, c.cluster.describeProblems(), "5 rooms may have the schema of build second")

	// A rollout without a higher schema would not track them.
	c.addCanary("third", 1)
	require.ErrorContains(t, callAdmin(c, admin.StartRollout, admin.StartRolloutRequest{Build: "third", Percent: 1}), "may still have the schema")

	c.canaries[0].startProcess()
	c.verifyReturn()
}

func TestCorrectedBuildRevertsTheRoomsOfAFailingRevertStep(t *testing.T) {
	t.Parallel()
	c := startSchemaCluster(t, *FirstSeed)
	c.onStep = func(host *machine, step roomd.Step) error {
		if host.build == "second" && step.ToSchema < step.FromSchema {
			return errors.New("injected failure")
		}
		return nil
	}
	c.addRoom(10)
	idleRoom := c.addRoom(10)
	c.startRollout(100)
	c.runWithEdits(2 * time.Second)
	idleRoom.closeClient()
	c.abortRollout()
	c.runWithEdits(12 * time.Second) // The room still serves.
	c.rooms[0].waitForReplies()
	c.waitForRoomsLeft(2)
	c.addCanary("corrected", 2)
	for _, m := range c.canaries[:2] {
		m.stopGracefully(func() {})
	}
	c.verifyReturn()
}

func TestFinishedRolloutReleasesItsIdleRooms(t *testing.T) {
	t.Parallel()
	c := startSchemaCluster(t, *FirstSeed)
	c.startRollout(100)
	c.world.RunFor(time.Second)
	c.addRoom(10).closeClient()
	c.addRoom(10)
	c.world.RunFor(5 * time.Second)
	c.waitForRoomsLeft(2)
	c.onStep = func(*machine, roomd.Step) error { return errors.New("no step is needed") }
	for _, m := range c.canaries {
		m.isCanary = false
	}
	require.NoError(t, callAdmin(c, admin.FinishRollout, struct{}{}))
	c.waitFor("the idle room is released", func() bool { return len(c.monitor.getLedger(protocol.RoomID(c.rooms[0].id)).releaseTimes) > 0 })
	c.verifyRooms()
}

// Pass -seed-count to run more schedules.
func TestSchemaRolloutSeeds(t *testing.T) {
	t.Parallel()
	for seed := *FirstSeed; seed < *FirstSeed+max(*SeedCount/25, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startSchemaCluster(t, seed)
			for range 6 {
				c.addRoom(chooseRandom(c.random, 1, 10, 80))
			}
			c.startRollout(100)
			for range 12 {
				c.runWithEdits(c.drawDuration(10*time.Millisecond, 3*time.Second))
				c.takeRandomAction()
			}
			c.abortRollout()
			c.runWithEdits(time.Second)
			c.verifyReturn()
		})
	}
}

// takeRandomAction ends a host only while all others run, because no socket may close.
func (c *schemaCluster) takeRandomAction() {
	hosts := c.cluster.listMachines(protocol.RoleHost)
	host := chooseRandom(c.random, append(hosts, c.canaries...)...)
	areHostsReady := !slices.ContainsFunc(hosts, func(m *machine) bool { return m.checkReady() != nil })
	room := chooseRandom(c.random, c.rooms...)
	switch action := c.random.IntN(8); {
	case action == 0:
		c.abortRollout()
	case action <= 2 && areHostsReady:
		c.startRollout(chooseRandom(c.random, 30.0, 60, 100))
	case action == 3 && areHostsReady:
		host.killProcess()
		c.world.AfterFunc(time.Second, host.startProcess)
	case action == 4 && areHostsReady:
		host.restartGracefully()
	case action == 5:
		admin.Start(c.cluster.operator, admin.Move, admin.MoveRequest{Room: protocol.RoomID(room.id)}, time.Second, func(admin.MoveResult, error) {})
	case room.client != nil:
		room.closeClient()
	default:
		room.appendEntries(".", 1)
	}
}
