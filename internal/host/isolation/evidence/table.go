// Package evidence records which rooms' code a process is running, in ways that survive the
// process: a [Table] in shared memory, and goroutine labels, which a crash report prints.
package evidence

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxSlotCount exceeds the number of instances that fit the default cache size. Unused slots take no memory.
const maxSlotCount = 1 << 20

// slot describes one instance of a room.
type slot struct {
	// runNumber orders the slots by when their code last stopped running. It is zero until then.
	runNumber atomic.Uint64
	// taskCount includes the running calls of OnDiscard.
	taskCount atomic.Int32
	isInTurn  atomic.Bool
	idSize    uint16
	id        [protocol.MaxRoomIDSize]byte
}

func (s *slot) getRoom() protocol.RoomID { return protocol.RoomID(s.id[:s.idSize]) }

type sharedMemory struct {
	writerPID                   int
	incarnation, heartbeatCount atomic.Uint64
	stackBytes, goroutineCount  atomic.Int64
	lastRunNumber               atomic.Uint64
	slotCount                   atomic.Uint32
	slots                       [maxSlotCount]slot
}

// Table is memory that a host writes and its monitor reads. It stays mapped until the process ends.
type Table struct {
	// File is the argument of [OpenTable] in the other process.
	File   *os.File
	shared *sharedMemory

	mutex     sync.Mutex
	freeSlots []*slot
}

// NewTable returns an empty table.
func NewTable() (*Table, error) {
	file, err := createAnonymousFile()
	if err == nil {
		err = file.Truncate(int64(unsafe.Sizeof(sharedMemory{})))
	}
	if err != nil {
		return nil, fmt.Errorf("create the table of running rooms: %w", err)
	}
	table, err := OpenTable(file)
	if err == nil {
		table.shared.writerPID = os.Getpid()
	}
	return table, err
}

// GetWriterPID returns the ID of the process that created the table.
func (t *Table) GetWriterPID() int { return t.shared.writerPID }

// OpenTable maps the file of a table.
func OpenTable(file *os.File) (*Table, error) {
	data, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(sharedMemory{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the table of running rooms: %w", err)
	}
	return &Table{File: file, shared: (*sharedMemory)(unsafe.Pointer(&data[0]))}, nil
}

// Heartbeat changes while the loop of a host runs.
type Heartbeat struct {
	Host  protocol.Incarnation
	Count uint64
	// StackBytes is the total size of the stacks of GoroutineCount goroutines.
	StackBytes, GoroutineCount int
}

// RecordHeartbeat changes the result of [Table.GetHeartbeat].
func (t *Table) RecordHeartbeat(host protocol.Incarnation) {
	stacks := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(stacks)
	t.shared.goroutineCount.Store(int64(runtime.NumGoroutine()))
	t.shared.stackBytes.Store(int64(stacks[0].Value.Uint64()))
	t.shared.incarnation.Store(uint64(host))
	t.shared.heartbeatCount.Add(1)
}

// GetHeartbeat returns the latest heartbeat.
func (t *Table) GetHeartbeat() Heartbeat {
	return Heartbeat{
		Host:           protocol.Incarnation(t.shared.incarnation.Load()),
		Count:          t.shared.heartbeatCount.Load(),
		StackBytes:     int(t.shared.stackBytes.Load()),
		GoroutineCount: int(t.shared.goroutineCount.Load()),
	}
}

// ListRunningRooms returns the rooms that are in a turn, and the others that have a running task.
func (t *Table) ListRunningRooms() (inTurn, inTask []protocol.RoomID) {
	for index := range t.shared.slotCount.Load() {
		switch s := &t.shared.slots[index]; {
		case s.isInTurn.Load():
			inTurn = append(inTurn, s.getRoom())
		case s.taskCount.Load() > 0:
			inTask = append(inTask, s.getRoom())
		}
	}
	return inTurn, inTask
}

// ListRecentRooms returns the rooms whose code has run, the latest first.
func (t *Table) ListRecentRooms() []protocol.RoomID {
	runNumbers := map[protocol.RoomID]uint64{}
	for index := range t.shared.slotCount.Load() {
		if s := &t.shared.slots[index]; s.runNumber.Load() > runNumbers[s.getRoom()] {
			runNumbers[s.getRoom()] = s.runNumber.Load()
		}
	}
	return slices.SortedFunc(maps.Keys(runNumbers), func(a, b protocol.RoomID) int { return cmp.Compare(runNumbers[b], runNumbers[a]) })
}

// findTurnsDuring returns the rooms that were in a turn at any time during observe, or whose other code ended meanwhile.
// Only the writer may call it.
func (t *Table) findTurnsDuring(observe func()) map[protocol.RoomID]bool {
	earlierRunNumber := t.shared.lastRunNumber.Load()
	observe()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rooms := map[protocol.RoomID]bool{}
	for index := range t.shared.slotCount.Load() {
		if s := &t.shared.slots[index]; s.isInTurn.Load() || s.runNumber.Load() > earlierRunNumber {
			rooms[s.getRoom()] = true
		}
	}
	return rooms
}

// Turn identifies a running turn, until it ends or loads.
type Turn struct {
	Room protocol.RoomID
	// Number differs between the turns of an instance.
	Number uint64
}

// ListTurns returns the running turns.
func (t *Table) ListTurns() (turns []Turn) {
	for index := range t.shared.slotCount.Load() {
		if s := &t.shared.slots[index]; s.isInTurn.Load() {
			turns = append(turns, Turn{Room: s.getRoom(), Number: s.runNumber.Load()})
		}
	}
	return turns
}

func (t *Table) recordRun(s *slot) { s.runNumber.Store(t.shared.lastRunNumber.Add(1)) }

// allocateSlot returns nil if the table is full.
func (t *Table) allocateSlot(room protocol.RoomID) (s *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.freeSlots) > 0: // The oldest is taken, because ListRecentRooms still reads the others.
		s, t.freeSlots = t.freeSlots[0], t.freeSlots[1:]
	case t.shared.slotCount.Load() < maxSlotCount:
		s = &t.shared.slots[t.shared.slotCount.Add(1)-1]
	default:
		return nil
	}
	s.runNumber.Store(0)
	s.idSize = uint16(copy(s.id[:], room))
	return s
}

func (t *Table) freeSlot(s *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.freeSlots = append(t.freeSlots, s)
}
