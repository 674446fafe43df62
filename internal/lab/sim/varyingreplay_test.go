package sim

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// varyingHandler chooses the effects of a frame from the epoch, so a replay differs from the first run.
type varyingHandler struct{ roomd.BaseHandler }

func readVersion(object roomd.Object) int {
	version, _ := strconv.Atoi(string(must(object.Storage().Get("version"))))
	return version
}

func (varyingHandler) OnOpen(object roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return socket.Send(roomd.Text(fmt.Sprint("open 0 ", readVersion(object))))
}

func (varyingHandler) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	var kind string
	var number int
	must(fmt.Sscan(string(frame.Data), &kind, &number))
	hash := fnv.New32a()
	fmt.Fprint(hash, object.Epoch(), socket.ID(), number)
	choice, version := hash.Sum32()>>8%20, readVersion(object)
	last, _ := strconv.Atoi(string(must(socket.GetAttachment())))
	if number <= last {
		return socket.Send(roomd.Text(fmt.Sprint("violation ", number, " ", last)))
	}
	if choice == 0 {
		version++
		if err := errors.Join(socket.SetAttachment([]byte(strconv.Itoa(number))), object.Storage().Put("version", []byte(strconv.Itoa(version))),
			object.Broadcast(roomd.Text(fmt.Sprint("broadcast 0 ", version)))); err != nil {
			return err
		}
	}
	if kind == "required" || choice == 1 {
		return socket.Send(roomd.Text(fmt.Sprint("reply ", number, " ", version)))
	}
	return nil
}

// checkingClient verifies the order and the versions of what a varyingHandler sends it.
type checkingClient struct {
	*websocket.Client
	t                            *testing.T
	highestVersion               *int
	hasSession, isOpen, isClosed bool
	version, lastReply           int
	minVersions                  []int // by frame number, the highest version that any client had when the frame was sent
	required                     []int // the numbers of the frames that must still get a reply
}

func (*checkingClient) OnOpen()                                     {}
func (c *checkingClient) OnClose(protocol.CloseCode, string, error) { c.isClosed = true }
func (c *checkingClient) OnMessage(payload []byte, _ bool) {
	text := string(payload)
	if c.hasSession {
		if text[0] == 'a' && len(c.required) > 0 && must(strconv.Atoi(text[1:])) >= c.required[0] {
			c.t.Errorf("acknowledgment %s precedes reply %d", text, c.required[0])
		}
		if text[0] != 'm' {
			return
		}
		text = text[1:]
	}
	var kind string
	var number, version int
	must(fmt.Sscan(text, &kind, &number, &version))
	switch kind {
	case "open":
		if c.isOpen || version < c.minVersions[0] {
			c.t.Errorf("%s: isOpen=%v min=%d", text, c.isOpen, c.minVersions[0])
		}
		c.isOpen = true
	case "broadcast":
		if version != c.version+1 || !c.isOpen {
			c.t.Errorf("%s after version %d", text, c.version)
		}
	case "reply":
		if number <= c.lastReply || version != c.version || version < c.minVersions[number] || len(c.required) > 0 && c.required[0] < number {
			c.t.Errorf("%s: lastReply=%d version=%d min=%d required=%v", text, c.lastReply, c.version, c.minVersions[number], c.required)
		}
		for c.lastReply = number; len(c.required) > 0 && c.required[0] <= number; {
			c.required = c.required[1:]
		}
	default:
		c.t.Errorf("unexpected message %q", text)
		return
	}
	c.version, *c.highestVersion = version, max(*c.highestVersion, version)
}

// replayScenario runs a varyingHandler under random load, while its owners fail.
type replayScenario struct {
	countedRoom
	t       *testing.T
	random  *rand.Rand
	clients []*checkingClient
	// requiredShare is the probability that a frame requires a reply.
	requiredShare             float64
	hostCount, highestVersion int
}

func (s *replayScenario) addHost() {
	s.hostCount++
	roomType := &roomd.Type{Name: "fuzz", New: func(roomd.Object) (roomd.Handler, error) { return varyingHandler{}, nil }}
	s.startCustomHost(s.t, fmt.Sprint("host-x", s.hostCount), roomType)
}

func (s *replayScenario) dialCheckingClient() *checkingClient {
	client := &checkingClient{t: s.t, highestVersion: &s.highestVersion, hasSession: s.random.IntN(2) == 0, minVersions: []int{s.highestVersion}}
	options := websocket.DialOptions{Address: s.cluster.listAddresses(protocol.RoleGateway)[s.random.IntN(2)], Target: "/rooms/fuzz/a"}
	if client.hasSession {
		options.Subprotocol = subprotocol.Name
	}
	client.Client = websocket.Dial(s.clientProcess, options, client)
	return client
}

// stepClient lets a random client join, leave or send a frame.
func (s *replayScenario) stepClient() {
	index := s.random.IntN(len(s.clients))
	switch client := s.clients[index]; {
	case client == nil || client.isClosed:
		s.clients[index] = s.dialCheckingClient()
	case client.isOpen && s.random.IntN(150) == 0:
		client.Close(protocol.CloseNormal, "")
		s.clients[index] = nil
	case client.isOpen:
		number, kind := len(client.minVersions), "optional"
		client.minVersions = append(client.minVersions, s.highestVersion)
		if s.random.Float64() < s.requiredShare {
			kind = "required"
			client.required = append(client.required, number)
		}
		if client.hasSession {
			kind = "m" + kind
		}
		client.Send(fmt.Appendf(nil, "%s %d", kind, number), false)
	}
}

func (s *replayScenario) runForUpTo(maxMilliseconds int) {
	s.world.RunFor(time.Duration(s.random.IntN(maxMilliseconds*1000)) * time.Microsecond)
}

// injectFault usually withholds the owner's output from one gateway first, so that the fault loses it.
func (s *replayScenario) injectFault() {
	owner, gateway := s.lastCommitter, fmt.Sprint("gateway-", s.random.IntN(2))
	if owner == nil || owner.IsDead() || !strings.HasPrefix(owner.Machine(), "host-x") {
		return
	}
	if s.random.IntN(4) > 0 {
		s.world.Network.SetBlocked(owner.Machine(), gateway, true)
		s.runForUpTo(80)
	}
	switch s.random.IntN(6) {
	case 0, 1:
		owner.Kill()
		s.addHost()
	case 2:
		owner.Pause()
		s.world.AfterFunc(time.Duration(s.random.IntN(1500))*time.Millisecond, owner.Resume)
	case 3:
		admin.Start(s.cluster.operator, admin.Move, admin.MoveRequest{Room: "fuzz/a"}, time.Second, func(admin.MoveResult, error) {})
		s.runForUpTo(30)
	case 4:
		s.resetConnections(owner.Machine())
	case 5:
		freeBytes := chooseRandom[uint64](s.random, 400<<20, 400<<20, 0)
		for _, m := range s.cluster.listMachines(protocol.RoleStore) {
			m.disk.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: freeBytes})
			s.world.AfterFunc(600*time.Millisecond, func() { m.disk.setFull(false) })
		}
	}
	if !owner.IsDead() {
		s.world.Network.SetBlocked(owner.Machine(), gateway, false)
	}
}

func checkReplays(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 7))
	c := startSeededCluster(t, shape{
		storeCount: 3, shardCount: 1, hostCount: 1, gatewayCount: 2, hasNoDiskFaults: true, idleTimeout: chooseRandom(random, 0, 200*time.Millisecond),
	}, seed)
	s := &replayScenario{countedRoom: countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t: t, random: random}
	for range 3 {
		s.addHost()
	}
	s.world.RunFor(time.Second)
	s.requiredShare = chooseRandom(random, 0.05, 0.5, 1, 1)
	s.clients = make([]*checkingClient, 1+random.IntN(4))
	load := env.Repeat(s.clientProcess, chooseRandom(random, 3*time.Millisecond, 10*time.Millisecond, 40*time.Millisecond), s.stepClient)
	for range 30 {
		s.runForUpTo(chooseRandom(random, 20, 200, 800))
		s.injectFault()
	}
	load.Stop()
	s.world.RunFor(12 * time.Second)
	for _, client := range s.clients {
		if client != nil && !client.isClosed && (len(client.required) > 0 || client.version != s.highestVersion) {
			t.Errorf("an open socket lacks output: required=%v version=%d highestVersion=%d isOpen=%v", client.required, client.version, s.highestVersion, client.isOpen)
		}
	}
}

func TestReplaysWithDifferentEffectsLoseNoOutput(t *testing.T) {
	t.Parallel()
	for offset := range (*SeedCount + 9) / 10 {
		seed := *FirstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkReplays(t, seed)
		})
	}
}
