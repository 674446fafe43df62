package script

import (
	"errors"
	"sync"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/pool"
)

// memoryReportStep is the change of a room's estimated size at which the host learns of it.
const memoryReportStep = 32 << 10

// room keeps the instances of one room in one runtime, so that they can call each other. It lasts as long as the root's handler.
type room struct {
	program *program
	// isStatic marks the room of one call of a static function, which has no instances.
	isStatic bool
	// depth counts the running calls. They nest when a call such as Delete runs other handlers.
	depth  int
	timers timerSet
	// memorySize sums the heap's growth in the room's turns. A collection of cycles counts for the room whose turn it interrupts.
	memorySize, reportedMemorySize int

	// mutex guards lease against OnDiscard, which has a goroutine of its own.
	mutex sync.Mutex
	lease *pool.Lease[*runtime]
}

// runTurn calls work with the room's runtime. object is any object of the turn, or nil.
func (m *room) runTurn(object *roomd.Object, work func(*runtime) error) (err error) {
	if m.depth > 0 {
		return work(m.lease.GetRuntime())
	}
	var root roomd.Object
	if !m.isStatic {
		if root, err = findRoot(*object); err != nil { // work may delete object.
			return err
		}
	}
	lease, err := m.program.rooms.Acquire(m.lease)
	if err != nil {
		return err
	}
	if lease != m.lease {
		m.mutex.Lock()
		m.discardTimers()
		m.lease, m.memorySize, m.timers = lease, 0, timerSet{alarmTime: m.timers.alarmTime}
		m.mutex.Unlock()
	}
	r := lease.GetRuntime()
	heapSize := r.vm.GetHeapSize()
	m.depth++
	r.beginTurn(m, object)
	err = work(r)
	r.endTurn()
	m.depth--
	m.memorySize = min(max(m.memorySize+r.vm.GetHeapSize()-heapSize, 0), r.vm.GetHeapSize())
	lease.Release()
	if err != nil || m.isStatic {
		return m.program.convertError(err)
	}
	return m.finishTurn(root)
}

// finishTurn has nothing to do if the turn has deleted or aborted root.
func (m *room) finishTurn(root roomd.Object) (err error) {
	hasGrown := max(m.memorySize-m.reportedMemorySize, m.reportedMemorySize-m.memorySize) >= memoryReportStep
	if !hasGrown && !m.timers.needsUpdate {
		return nil
	}
	if hasGrown {
		m.reportedMemorySize = m.memorySize
		err = root.SetMemorySize(m.memorySize)
	}
	if err == nil {
		err = m.timers.updateAlarm(root)
	}
	if errors.Is(err, roomd.ErrStaleHandle) {
		return nil
	}
	return err
}

func (m *room) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.discardTimers(); m.lease != nil {
		m.lease.End()
	}
}

func (m *room) discardTimers() {
	if m.timers.ownerID != 0 {
		m.lease.DiscardInstance(m.timers.ownerID)
	}
}

func findRoot(object roomd.Object) (_ roomd.Object, err error) {
	for err == nil && object.Path() != "" {
		object, err = object.GetParent()
	}
	return object, err
}
