package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxExpiredPeers bounds presence.expired.
const maxExpiredPeers = 1024

// presence is the state of the rules on cursors and leaves.
type presence struct {
	peers map[string]*peer
	// nameCount counts the entries that peers has ever had, but only one name of a reopened socket.
	nameCount     int
	reopenedNames []string
	// closed has the closed peers in the order of expiryTime, until they can be forgotten.
	closed deque.Deque[*peer]
	// expired has the latest peers that closed long ago, but whose leave may still reach
	// later sockets: a room that was unavailable runs its close events when it returns.
	expired deque.Deque[*peer]
}

// peer is a socket as the other sockets see it.
type peer struct {
	name string
	// socket is nil until the socket learns its own name, which it may never do.
	socket *socket
	// cursor is the latest cursor sent.
	cursor            Record
	cursorLogicalTime int64
	// closed and firstLeave are nil until they happen.
	closed, firstLeave *Record
	expiryTime         time.Duration
	receipts           map[int]receipt // by the number of the receiving socket
}

// receipt is the latest frame about a peer that one socket has received.
type receipt struct {
	kind   Kind
	cursor uint64
	time   time.Duration
	// precedesResume says that the socket has resumed since, and so gets the peer's current cursor on another gateway.
	precedesResume bool
}

// getPeer returns the peer that record names.
func (r *Room) getPeer(record *Record) *peer {
	p := r.presence.peers[record.Peer]
	if p == nil {
		if index := r.presence.expired.Index(func(expired *peer) bool { return expired.name == record.Peer }); index >= 0 {
			return r.presence.expired.At(index)
		}
		p = &peer{name: record.Peer, receipts: map[int]receipt{}}
		r.presence.peers[p.name] = p
		if !r.presence.countName(p.name, r.dialCount) && !r.hasSpectators {
			r.reportViolation(Delivery, "unknown-peer", fmt.Sprintf("peer %q never dialed, or left long ago", p.name), record)
		}
	}
	return p
}

// countName reports whether dialCount sockets explain a new name. A socket whose
// open was repeated after a crash has several names, which count as one.
func (p *presence) countName(name string, dialCount int) bool {
	origin, isReopened := parsePeerName(name)
	candidates, isRepeated := p.reopenedNames, slices.Contains(p.reopenedNames, name)
	if isReopened {
		candidates = slices.AppendSeq(slices.Clone(candidates), maps.Keys(p.peers))
	}
	hasAlias := slices.ContainsFunc(candidates, func(other string) bool {
		otherOrigin, _ := parsePeerName(other)
		return other != name && otherOrigin == origin
	})
	if isReopened || hasAlias {
		p.reopenedNames = append(p.reopenedNames, name)
	}
	if isRepeated || !hasAlias {
		p.nameCount++
	}
	return p.nameCount <= dialCount
}

// parsePeerName returns the part of name that a repeated open leaves unchanged.
func parsePeerName(name string) (origin string, isReopened bool) {
	idIndex := strings.LastIndexByte(name, '-') + 1
	id, err := strconv.ParseUint(name[idIndex:], 16, 64)
	if err != nil || strings.Count(name, "-") != 2 {
		return name, false
	}
	const increment = uint64(protocol.ReopenIncrement)
	return name[:idIndex] + strconv.FormatUint(id%increment, 16), id >= increment
}

// registerPeer gives s the name in its first snapshot.
func (r *Room) registerPeer(s *socket, snapshot *Record) {
	s.peer = r.getPeer(snapshot)
	if snapshot.Peer == "" || s.peer.socket != nil {
		r.reportViolation(Delivery, "peer-name", fmt.Sprintf("socket name %q is empty or not unique", snapshot.Peer), snapshot)
	}
	s.peer.socket = s
}

func (r *Room) observePresence(s *socket, record *Record) {
	p := r.getPeer(record)
	previous := p.receipts[s.number]
	p.receipts[s.number] = receipt{kind: record.Kind, cursor: record.ID, time: record.Time}
	fail := func(rule, message string) {
		earlier := Record{Time: previous.time, Room: r.name, Socket: s.number, Kind: previous.kind, ID: previous.cursor, Peer: p.name}
		r.reportViolation(Delivery, rule, message, &earlier, record)
	}
	switch {
	case previous.kind == KindLeave && record.Kind == KindLeave:
		fail("duplicate-leave", "a socket received two leaves of one peer")
	case previous.kind == KindLeave:
		fail("cursor-after-leave", "a socket received a cursor of a peer that had left")
	case record.Kind == KindLeave:
		if p.firstLeave == nil {
			p.firstLeave = new(*record)
		}
	case record.ID <= previous.cursor && !previous.precedesResume:
		fail("cursor-order", fmt.Sprintf("a socket received cursor %d after cursor %d", record.ID, previous.cursor))
	case record.ID > p.cursor.ID:
		fail("unsent-cursor", fmt.Sprintf("a socket received cursor %d, but the last one sent is %d", record.ID, p.cursor.ID))
	}
}

// closePeer notes that the socket of p has ended. It forgets the peers that closed more than
// LeaveTimeout ago, unless their leave may still be on its way to a delayed socket.
func (r *Room) closePeer(p *peer, record *Record) {
	closed := &r.presence.closed
	retainPeer := func(p *peer) {
		p.expiryTime = record.Time + r.options.LeaveTimeout
		closed.PushBack(p)
	}
	p.closed = new(*record)
	retainPeer(p)
	for closed.Front().expiryTime < record.Time {
		if oldest := closed.PopFront(); r.findSocket(oldest.mayAwaitLeave) == nil {
			r.expirePeer(oldest, record.Time)
		} else {
			retainPeer(oldest)
		}
	}
}

// mayAwaitLeave reports whether receiver lacks the leave of p, which has closed, and may have been in the room with p.
func (p *peer) mayAwaitLeave(receiver *socket) bool {
	leaveTime := cmp.Or(p.firstLeave, p.closed).Time
	return receiver.dialTime <= max(leaveTime, p.closed.Time) && p.receipts[receiver.number].kind != KindLeave
}

func (r *Room) expirePeer(p *peer, now time.Duration) {
	delete(r.presence.peers, p.name)
	if p.firstLeave != nil && now-p.firstLeave.Time > r.options.LeaveTimeout {
		return
	}
	if r.presence.expired.PushBack(p); r.presence.expired.Len() > maxExpiredPeers {
		r.presence.expired.PopFront()
	}
}

// isLeaveDue reports whether receiver lacks the leave of p, which has closed. A
// client learns of a close later than the room may, so the leave is due only if
// the room provably had both sockets at once.
func (p *peer) isLeaveDue(receiver *socket) bool {
	return receiver.hasJoined() &&
		(receiver.joinedBy < p.socket.presentAfter || receiver.joinVersion < p.socket.version) &&
		p.receipts[receiver.number].kind != KindLeave
}

// isCursorDue reports whether receiver lacks the latest cursor of p, and had joined when it was sent.
func (p *peer) isCursorDue(receiver *socket) bool {
	return receiver.hasJoined() && receiver != p.socket && receiver.joinedBy < p.cursorLogicalTime &&
		p.receipts[receiver.number].cursor != p.cursor.ID
}
