package probe

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// The names of the types of presence rooms.
const (
	DeparturesType         = "departures"
	ReplayedDeparturesType = "replayed-departures"
	ReplayedLeavesType     = "replayed-leaves"
)

// The first word of a frame of a presence room is its kind.
const (
	// PresenceWelcome is a socket's first frame, with its ID.
	PresenceWelcome = "welcome"
	// PresenceCursor has a socket's ID and a number. It is a presence value, which the gateway relays if a client sends it.
	PresenceCursor = "cursor"
	// PresenceLeave has the ID of a closed socket.
	PresenceLeave = "leave"
	// PresenceSet makes the handler set the cursor with the number that follows.
	PresenceSet = "set"
	// PresenceEdit is broadcast.
	PresenceEdit = "edit"
	// PresenceClose makes the room close its sender.
	PresenceClose = "close"
	// PresenceInitialQuery makes OnOpen set the cursor with the number 1.
	PresenceInitialQuery = "initial"
)

const presenceRoomsPerType = 5

// PresenceConfig describes the load of a [PresenceClient].
type PresenceConfig struct {
	// Gateways lists addresses.
	Gateways []string
	// LosesConnections makes users drop their connections.
	LosesConnections bool
	// KeepsSocketsOpen reports each new socket that its user has not caused.
	KeepsSocketsOpen bool
	// CrowdSize is the number of further users in one room, who have an initial cursor and never act.
	CrowdSize int
}

// PresenceClient runs users in several presence rooms of each type, and verifies the cursors that they show:
//
//   - A socket gets each peer's cursors in ascending order, except that a replay delivers the current ones again, and that an uncommitted turn can run again.
//   - It gets at most one leave of a peer, and no cursor after that.
//   - After Finish, all users and a later joiner show exactly the last cursors of the open sockets.
//   - When all other users have then left, the last one shows no cursor.
type PresenceClient struct {
	loop   env.Loop
	config PresenceConfig
	rooms  []*presenceRoom
	// TransferCount and ReplayCount show that sockets have changed their connections.
	TransferCount, ReplayCount int
	isFinishing                bool
	firstViolation             error
}

type presenceRoom struct {
	client *PresenceClient
	name   string
	users  []*presenceUser
	phase  presencePhase
	// isCrowded says that a transfer may deliver the current cursors again, because its summary does not list them all.
	isCrowded bool
	// resentNumbers has, by socket ID, the last cursor whose numbered message was resent. Its turn may have run before, without a commit.
	resentNumbers map[string]int
}

// presencePhase advances whenever the room has converged.
type presencePhase uint8

const (
	phaseLoad presencePhase = iota
	phaseLateJoin
	phaseLastUser
	phaseDone
)

// cursorMode is the way in which a user sets its cursor.
type cursorMode uint8

const (
	cursorNone cursorMode = iota
	cursorInitial
	cursorRelayed
	cursorByVolatileMessage
	cursorByNumberedMessage
	cursorModeCount
)

type presenceUser struct {
	room    *presenceRoom
	session *presenceSession
	mode    cursorMode
	// actionInterval is the mean time between its actions. A long one leaves a lost value unrepaired.
	actionInterval time.Duration
	// socketID is empty until the socket's welcome. number is that of the socket's last cursor, or zero.
	socketID         string
	number           int
	expectsNewSocket bool
	peers            map[string]*peerCursor
}

type peerCursor struct {
	number                  int
	hasLeft, precedesReplay bool
}

// StartPresence starts the users, which act until [PresenceClient.Finish].
func StartPresence(loop env.Loop, config PresenceConfig) *PresenceClient {
	c := &PresenceClient{loop: loop, config: config}
	for index, typeName := range slices.Repeat([]string{DeparturesType, ReplayedDeparturesType, ReplayedLeavesType}, presenceRoomsPerType) {
		room := &presenceRoom{client: c, name: fmt.Sprint(typeName, "/", index), resentNumbers: map[string]int{}}
		c.rooms = append(c.rooms, room)
		for range 1 + loop.Rand().IntN(8) {
			room.addUser()
		}
	}
	crowdedRoom := c.rooms[loop.Rand().IntN(len(c.rooms))]
	crowdedRoom.isCrowded = config.CrowdSize > 0
	for range config.CrowdSize {
		crowdedRoom.connectUser(cursorInitial)
	}
	return c
}

func (r *presenceRoom) addUser() {
	random := r.client.loop.Rand()
	u := r.connectUser(cursorMode(random.IntN(int(cursorModeCount))))
	u.actionInterval = []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}[random.IntN(3)]
	u.scheduleAction()
}

func (r *presenceRoom) connectUser(mode cursorMode) *presenceUser {
	c, u := r.client, &presenceUser{room: r, mode: mode, expectsNewSocket: true}
	u.session = &presenceSession{
		loop: c.loop, gateways: c.config.Gateways, path: "/rooms/" + r.name, query: url.Values{}, handler: u,
		parameters: subprotocol.Parameters{CanTransfer: true, CanReplay: true},
	}
	if u.mode == cursorInitial {
		u.session.query.Set(PresenceInitialQuery, "")
	}
	r.users = append(r.users, u)
	u.session.reconnectAfter(0)
	return u
}

func (u *presenceUser) scheduleAction() {
	c := u.room.client
	c.loop.AfterFunc(time.Duration(c.loop.Rand().ExpFloat64()*float64(u.actionInterval)), func() {
		if !c.isFinishing && !u.session.isClosed {
			if u.session.isServing() && u.socketID != "" {
				u.performAction()
			}
			u.scheduleAction()
		}
	})
}

func (u *presenceUser) performAction() {
	c, random := u.room.client, u.room.client.loop.Rand()
	isDue := func(meanInterval time.Duration) bool {
		return random.Float64()*float64(meanInterval+u.actionInterval) < float64(u.actionInterval)
	}
	u.moveCursor()
	switch {
	case isDue(time.Second):
		u.session.sendMessage(PresenceEdit, false)
	case c.config.LosesConnections && isDue(time.Second):
		// The loss follows at once, or after the gateway has read the cursor.
		c.loop.AfterFunc(time.Duration(random.IntN(3))*time.Millisecond, func() {
			u.session.reconnectAfter([]time.Duration{0, 300 * time.Millisecond, 2 * time.Second, 6 * time.Second}[random.IntN(4)])
		})
	case isDue(10 * time.Second):
		u.session.closeSession()
		u.room.users = slices.DeleteFunc(u.room.users, func(other *presenceUser) bool { return other == u })
		u.room.addUser()
	case isDue(10 * time.Second):
		u.expectsNewSocket = true
		u.session.sendMessage(PresenceClose, false)
		u.moveCursor() // Only its own gateway gets a relayed one.
	}
}

func (u *presenceUser) moveCursor() {
	switch u.mode {
	case cursorRelayed:
		u.number++
		u.session.sendMessage(fmt.Sprint(PresenceCursor, " ", u.socketID, " ", u.number), true)
	case cursorByVolatileMessage, cursorByNumberedMessage:
		u.number++
		u.session.sendMessage(fmt.Sprint(PresenceSet, " ", u.number), u.mode == cursorByVolatileMessage)
	default:
	}
}

func (u *presenceUser) recordViolation(format string, arguments ...any) {
	if c := u.room.client; c.firstViolation == nil {
		c.firstViolation = fmt.Errorf("presence: at %v in %s, socket %s %s", c.loop.Now().Sub(0), u.room.name, u.socketID, fmt.Sprintf(format, arguments...))
	}
}

func (u *presenceUser) handleNewSocket() {
	if u.room.client.config.KeepsSocketsOpen && !u.expectsNewSocket {
		u.recordViolation("was replaced by a new one")
	}
	u.socketID, u.number, u.peers, u.expectsNewSocket = "", 0, map[string]*peerCursor{}, false
	if u.mode == cursorInitial {
		u.number = 1
	}
}

func (u *presenceUser) handleRebind(isReplay bool) {
	if u.mode == cursorByNumberedMessage && len(u.session.unacknowledged) > 0 {
		u.room.resentNumbers[u.socketID] = u.number
	}
	if !isReplay {
		u.room.client.TransferCount++
		return
	}
	u.room.client.ReplayCount++
	for _, peer := range u.peers {
		peer.precedesReplay = true
	}
}

func (u *presenceUser) handleFrame(frame string) {
	words := strings.Fields(frame)
	if words[0] == PresenceWelcome {
		u.socketID = words[1]
	}
	if words[0] != PresenceCursor && words[0] != PresenceLeave {
		return
	}
	peer := u.peers[words[1]]
	if peer == nil {
		peer = new(peerCursor)
		u.peers[words[1]] = peer
	}
	if peer.hasLeft {
		u.recordViolation("got %q after that peer's leave", frame)
	}
	if words[0] == PresenceLeave {
		peer.hasLeft = true
		return
	}
	number, _ := strconv.Atoi(words[2])
	mayRepeat := peer.precedesReplay || peer.number <= u.room.resentNumbers[words[1]]
	if !mayRepeat && (number < peer.number || number == peer.number && !u.room.isCrowded) {
		u.recordViolation("got %q after cursor %d", frame, peer.number)
	}
	peer.number, peer.precedesReplay = number, false
}

// findDivergence returns nil if each user is connected, and shows the last cursor of each other one.
func (r *presenceRoom) findDivergence() error {
	for _, u := range r.users {
		if !u.session.isServing() || u.socketID == "" || len(u.session.unacknowledged) > 0 {
			return fmt.Errorf("presence: in %s, the user of socket %q is not served", r.name, u.socketID)
		}
		expected, actual := map[string]int{}, map[string]int{}
		for _, other := range r.users {
			if other != u && other.number > 0 {
				expected[other.socketID] = other.number
			}
		}
		for id, peer := range u.peers {
			if !peer.hasLeft {
				actual[id] = peer.number
			}
		}
		if !maps.Equal(expected, actual) {
			return fmt.Errorf("presence: in phase %d of %s, socket %s shows the cursors %v; expected %v", r.phase, r.name, u.socketID, actual, expected)
		}
	}
	return nil
}

func (r *presenceRoom) advancePhase() {
	if r.findDivergence() == nil {
		switch r.phase++; r.phase {
		case phaseLateJoin:
			r.addUser()
		case phaseLastUser:
			for _, u := range r.users[1:] {
				u.session.closeSession()
			}
			r.users = r.users[:1]
		default:
			return
		}
	}
	r.client.loop.AfterFunc(100*time.Millisecond, r.advancePhase)
}

// Finish ends the load, and begins the checks of convergence. Further calls have no effect.
func (c *PresenceClient) Finish() {
	if !c.isFinishing {
		c.isFinishing = true
		for _, room := range c.rooms {
			room.advancePhase()
		}
	}
}

// IsDone reports whether all rooms have converged in each phase.
func (c *PresenceClient) IsDone() bool {
	return !slices.ContainsFunc(c.rooms, func(room *presenceRoom) bool { return room.phase != phaseDone })
}

// Verify returns the first violation, and after Finish, the difference in each room that has not converged.
func (c *PresenceClient) Verify() error {
	err := c.firstViolation
	for _, room := range c.rooms {
		if c.isFinishing && room.phase != phaseDone {
			err = errors.Join(err, room.findDivergence())
		}
	}
	return err
}
