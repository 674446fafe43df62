// Package evidence records which rooms' code a process is running, in ways that survive the
// process: a [Table] in shared memory, and goroutine labels, which a crash report prints.
package evidence

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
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
	taskCount atomic.Int32
	// isInTurn needs no atomic store, because turns do not overlap and only another process reads it.
	isInTurn bool
	idSize   uint16
	id       [protocol.MaxRoomIDSize]byte
}

type sharedMemory struct {
	writerPID                   int
	incarnation, heartbeatCount atomic.Uint64
	stackBytes, goroutineCount  atomic.Int64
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
		case s.isInTurn:
			inTurn = append(inTurn, protocol.RoomID(s.id[:s.idSize]))
		case s.taskCount.Load() > 0:
			inTask = append(inTask, protocol.RoomID(s.id[:s.idSize]))
		}
	}
	return inTurn, inTask
}

// allocateSlot returns nil if the table is full.
func (t *Table) allocateSlot(room protocol.RoomID) (s *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch freeCount := len(t.freeSlots); {
	case freeCount > 0:
		s, t.freeSlots = t.freeSlots[freeCount-1], t.freeSlots[:freeCount-1]
	case t.shared.slotCount.Load() < maxSlotCount:
		s = &t.shared.slots[t.shared.slotCount.Add(1)-1]
	default:
		return nil
	}
	s.idSize = uint16(copy(s.id[:], room))
	return s
}

func (t *Table) freeSlot(s *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.freeSlots = append(t.freeSlots, s)
}
