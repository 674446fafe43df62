package engine

import (
	"crypto/sha256"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A roomd.v1 session counts the committed frames of a client across its sockets, so
// that the client knows which frames to resend. Sessions outlive the deletion of
// the room: otherwise the frame that deleted it would be resent to its successor.

const (
	// sessionHashSize is the number of bytes of the hash in a session's key.
	sessionHashSize = 16
	// sessionGracePeriod is how long a client can resume whatever the wall clocks do.
	sessionGracePeriod = 50 * time.Second
	// sessionRecheckDelay is short enough for the host to keep owning the room until then.
	sessionRecheckDelay = sessionGracePeriod + time.Second
	maxExpiriesPerTurn  = 64
)

// getSessionKey binds a session to its subject, so the same ID under another subject
// is another session. Hashing also keeps the secret ID out of the store.
func getSessionKey(subject, id string) string {
	hash := sha256.Sum256([]byte(encodeUint64(uint64(len(subject))) + subject + id))
	return sessionPrefix + string(hash[:sessionHashSize])
}

// chooseSessionKey never revives an expired ID. A client that missed the notice of
// expiry would resume it at a count of zero, and apply its frames twice.
func (r *room) chooseSessionKey(request *protocol.Request) string {
	r.expireDueSessions()
	key := getSessionKey(request.Subject, request.Session)
	if _, exists := r.cache.Get(key); request.Resume && !exists {
		return getSessionKey(request.Subject, request.FallbackSession)
	}
	return key
}

func (r *room) readSession(key string) (session *sessionRecord, found bool) {
	session = new(sessionRecord)
	return session, r.readClientRecord(key, session)
}

// attachSession resumes or begins a session on the socket at address. It closes the
// session's previous socket, so that frameCount is final.
func (r *room) attachSession(key string, address socketAddress, attempt uint64) (frameCount uint64, isResumed bool) {
	r.closePreviousSocket(key)
	session, isResumed := r.readSession(key)
	if isResumed {
		r.deleteTimer(timer{session.expiryTime, timerSessionExpiry, key})
	}
	r.writeRecord(key, &sessionRecord{frameCount: session.frameCount, socketKey: address.toKey(), attempt: max(attempt, session.attempt)})
	return session.frameCount, isResumed
}

// isStaleAttempt reports whether a later connection of the client has had the session. The same attempt
// may open again, because a gateway repeats an open whose snapshot was lost.
func (r *room) isStaleAttempt(request *protocol.Request) bool {
	if request.Attempt == 0 {
		return false
	}
	session, _ := r.readSession(getSessionKey(request.Subject, request.Session))
	return request.Attempt < session.attempt
}

func (r *room) countSessionFrame(key string) {
	session, _ := r.readSession(key)
	session.frameCount++
	initialTurnSize := r.turn.size
	r.writeRecord(key, session)
	r.turn.senderEffectSize += r.turn.size - initialTurnSize
	r.turn.lazyWriteCount++
}

// uncountSessionFrame reverses countSessionFrame, for a frame that needs another turn.
func (r *room) uncountSessionFrame(key string) {
	session, _ := r.readSession(key)
	session.frameCount--
	r.writeRecord(key, session)
}

// detachSession starts the timeout of a session whose socket has closed.
func (r *room) detachSession(key string) {
	session, found := r.readSession(key)
	if !found {
		return // The socket is from a backup, whose sessions are not restored.
	}
	r.expireDueSessions()
	r.scheduleSessionExpiry(key, session, SessionTimeout)
}

func (r *room) scheduleSessionExpiry(key string, previous *sessionRecord, delay time.Duration) {
	session := &sessionRecord{
		frameCount: previous.frameCount, attempt: previous.attempt, expiryTime: r.turn.getUnixMilli() + delay.Milliseconds(),
		graceEpoch: r.config.Epoch, graceEnd: r.turn.instant.Add(sessionGracePeriod),
	}
	r.writeRecord(key, session)
	r.addTimer(timer{session.expiryTime, timerSessionExpiry, key})
}

// expireDueSessions handles the due timers of sessions that precede all other timers.
func (r *room) expireDueSessions() {
	for range maxExpiriesPerTurn {
		due := r.findEarliestTimer()
		if due.kind != timerSessionExpiry || due.time > r.turn.getUnixMilli() {
			return
		}
		r.deleteTimer(due)
		r.expireSession(due.subject)
	}
}

// expireSession handles the timer of a session. A wrong wall clock can make that due at
// once, so one owner must also have seen the grace period pass on its monotonic clock.
func (r *room) expireSession(key string) {
	if session, found := r.readSession(key); found && (session.graceEpoch != r.config.Epoch || r.turn.instant < session.graceEnd) {
		r.scheduleSessionExpiry(key, session, sessionRecheckDelay)
	} else {
		r.deleteKey(key)
	}
}
