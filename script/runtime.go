package script

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// runtime is a VM that has run the script's top level. It serves one turn or one task at a time.
type runtime struct {
	vm      *quickjs.VM
	sources sourceMapper
	ledger  *heapLedger
	// members has the room of each ID of an instance or a room.
	members      map[int]*room
	lastMemberID int
	// loadStartTime is zero unless the holder waits for a page.
	loadStartTime atomic.Int64

	// room is nil outside a room's call.
	room  *room
	scope callScope
	// handles has the objects and sockets that the turn has given to JavaScript, which knows each by firstHandle plus its index.
	// No number is used again, so a handle that a script has kept cannot reach a later turn or another room.
	handles     []any
	firstHandle int

	// task is nil outside a task.
	task *taskRun
}

func (p *program) newRuntime() (*runtime, error) {
	r := &runtime{sources: p.sources, members: map[int]*room{}}
	functions := r.listGlobalFunctions()
	for _, group := range []map[string]quickjs.Function{r.listRoomFunctions(), r.listTimerFunctions(), r.listTaskFunctions()} {
		maps.Copy(functions, group)
	}
	r.vm = quickjs.New(&p.limits, functions)
	for _, bytecode := range p.bytecodes {
		r.vm.RenewLimits()
		if err := r.vm.Run(bytecode); err != nil {
			r.Close()
			return nil, p.convertError(err)
		}
	}
	r.ledger = newHeapLedger(r.vm)
	return r, nil
}

func (r *runtime) addMember(m *room) (id int) {
	r.lastMemberID++
	r.members[r.lastMemberID] = m
	return r.lastMemberID
}

func (r *runtime) invalidateHandles() {
	r.firstHandle += len(r.handles)
	clear(r.handles)
	r.handles = r.handles[:0]
}

func (r *runtime) addHandle(target any) int {
	r.handles = append(r.handles, target)
	return r.firstHandle + len(r.handles) - 1
}

func resolveHandle[T any](r *runtime, handle int) (target T, _ error) {
	if index := handle - r.firstHandle; index >= 0 && index < len(r.handles) {
		if target, hasType := r.handles[index].(T); hasType {
			return target, nil
		}
	}
	return target, roomd.ErrStaleHandle
}

var errAsyncHandler = errors.New("the handler awaits something that has not finished; handlers are synchronous, so use a task for that")

// call passes the result to readResult, unless that is nil.
func (r *runtime) call(readResult func(quickjs.Args), name string, args ...any) error {
	result, err := r.vm.Call(name, args...)
	if errors.Is(err, quickjs.ErrPendingPromise) {
		return errAsyncHandler
	}
	if err != nil || readResult == nil {
		return err
	}
	return quickjs.ReadResult(result, readResult)
}

func (r *runtime) getLogger() *slog.Logger {
	switch {
	case r.scope.object != nil:
		return r.scope.object.Logger()
	case r.task != nil:
		return r.task.Logger
	default:
		return slog.Default()
	}
}

// GetWaitDuration implements [pool.Runtime].
func (r *runtime) GetWaitDuration() time.Duration {
	if startTime := time.Duration(r.loadStartTime.Load()); startTime != 0 {
		return quickjs.ReadClock() - startTime
	}
	return 0
}

// HasFailed implements [pool.Runtime].
func (r *runtime) HasFailed() bool { return r.vm.HasFailed() }

// FreeInstances implements [pool.Runtime]. The ID of a room frees all of its instances and timers.
func (r *runtime) FreeInstances(ids []int) {
	for _, id := range ids {
		m := r.members[id]
		if m == nil {
			continue // Its room was freed first.
		}
		freedIDs := []int{id}
		if id == m.id {
			freedIDs = slices.AppendSeq(freedIDs, maps.Keys(m.handlers))
		}
		for _, freedID := range freedIDs {
			delete(r.members, freedID)
			delete(m.handlers, freedID)
		}
		startSize := r.vm.GetHeapSize()
		r.callCleanup("freeInstances", freedIDs)
		if r.ledger.recordGrowth(&m.account, startSize); id == m.id {
			r.ledger.closeAccount(&m.account)
		}
	}
}

// callCleanup calls a function of the prelude that frees what ids name. It can only exceed a limit, which HasFailed reports.
func (r *runtime) callCleanup(name string, ids []int) {
	r.vm.RenewLimits()
	_, _ = r.vm.Call(name, ids)
}

// Close implements [pool.Runtime].
func (r *runtime) Close() { r.vm.Close() }
