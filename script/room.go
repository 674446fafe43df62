package script

import (
	"cmp"
	"errors"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/script/internal/pool"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// room is the [engine.Environment] of a script's room. It keeps all instances in one runtime, so that they can call each other.
// It takes that runtime at its first call, and never changes it: the engine replaces the whole value instead.
type room struct {
	program *program
	roomID  protocol.RoomID
	// lease is nil before the first call.
	lease *pool.Lease[*runtime]
	// id names the room in its runtime, like the ID of an instance.
	id      int
	account heapAccount
	// privateSize is that of the runtime with only the script, if no other room shares it.
	privateSize int
	// handlers has those whose instance the runtime has, by ID. Only the runtime's holder uses it.
	handlers map[int]*handler

	// startHeapSize is from the start of the transaction.
	startHeapSize int
	// abortError is what the engine has panicked with in order to end the transaction, or nil.
	abortError error
}

func (p *program) newRoom(roomID protocol.RoomID) engine.Environment {
	return &room{program: p, roomID: roomID}
}

func getRoom(object roomd.Object) *room { return engine.Object(object).GetEnvironment().(*room) }

// callScope describes a call from Go. Those nest when a method such as Delete runs other handlers.
type callScope struct {
	// object is nil in a static function without one.
	object *roomd.Object
	// handler is nil in any static function.
	handler *handler
}

// runCall calls work with the room's runtime.
func (m *room) runCall(scope callScope, work func(*runtime) error) error {
	if m.lease == nil {
		if err := m.joinRuntime(); err != nil {
			return err
		}
	}
	r := m.lease.GetRuntime()
	outerScope, isOutermost := r.scope, r.room == nil
	r.room, r.scope = m, scope
	err := work(r)
	if r.scope = outerScope; isOutermost {
		r.room = nil
		r.invalidateHandles()
	}
	return cmp.Or(m.abortError, m.program.convertError(err))
}

func (m *room) joinRuntime() (err error) {
	acquire, isPrivate := m.program.rooms.Acquire, m.program.quarantine.hasRoom(m.roomID)
	if isPrivate {
		acquire = m.program.rooms.AcquirePrivate
	}
	if m.lease, err = acquire(); err != nil {
		return err
	}
	r := m.lease.GetRuntime()
	if isPrivate {
		m.privateSize = r.ledger.baseSize
	}
	m.id, m.handlers = r.addMember(m), map[int]*handler{}
	r.ledger.openAccount(&m.account)
	m.renewLimits()
	return nil
}

func (m *room) renewLimits() {
	vm := m.lease.GetRuntime().vm
	vm.RenewLimits()
	m.startHeapSize, m.abortError = vm.GetHeapSize(), nil
}

// BeginTransaction implements [engine.Environment]. Timers are worth waiting for another room's longest turn, and its loads.
func (m *room) BeginTransaction(hasTimers bool, suspend func(work func())) error {
	if m.lease == nil {
		return nil
	}
	var timeout time.Duration
	if hasTimers {
		timeout = max(2*m.program.limits.Timeout, 2*DefaultTurnTimeout)
	}
	err := m.lease.Reacquire(timeout, suspend)
	if err == nil {
		m.renewLimits()
	} else if errors.Is(err, pool.ErrSlow) {
		m.program.quarantine.addRoom(m.roomID)
	}
	return err
}

// EndTransaction implements [engine.Environment].
func (m *room) EndTransaction(endedTimerIDs []int) {
	if m.lease == nil {
		return
	}
	r := m.lease.GetRuntime()
	if len(endedTimerIDs) > 0 {
		r.callCleanup("freeTimers", endedTimerIDs)
	}
	if r.HasFailed() && m.roomID != "" {
		m.program.quarantine.addRoom(m.roomID)
	}
	r.ledger.recordGrowth(&m.account, m.startHeapSize)
	m.lease.Release()
}

// SetLoading implements [engine.Environment].
func (m *room) SetLoading(isLoading bool) {
	if m.lease == nil {
		return
	}
	r := m.lease.GetRuntime()
	if r.vm.SetSuspended(isLoading); isLoading {
		r.loadStartTime.Store(int64(quickjs.ReadClock()))
	} else {
		r.loadStartTime.Store(0)
	}
}

// RunTimer implements [engine.Environment].
func (m *room) RunTimer(owner, root engine.Object, id int) error {
	h, err := findHandler(roomd.Object(owner))
	if err != nil {
		return err
	}
	return m.runCall(callScope{new(roomd.Object(owner)), h}, func(r *runtime) error {
		return r.call(nil, "runTimer", id, r.addHandle(roomd.Object(root)))
	})
}

// GetMemorySize implements [engine.Environment].
func (m *room) GetMemorySize() int { return m.privateSize + int(m.account.size.Load()) }

// OnDiscard implements [engine.Environment].
func (m *room) OnDiscard() {
	if m.lease != nil {
		m.lease.DiscardInstance(m.id)
		m.lease.End()
	}
}
