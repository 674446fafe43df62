package script

import (
	"errors"
	"log/slog"
	"maps"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// runtime is a VM that has run the script's top level. It serves one turn or one task at a time.
type runtime struct {
	vm             *quickjs.VM
	sources        sourceMapper
	lastInstanceID int

	// room is nil outside a turn, and object also in a turn without one.
	room   *room
	object *roomd.Object
	// handles has the objects and sockets that the turn has given to JavaScript, which knows each by firstHandle plus its index.
	// No number is used again, so a handle that a script has kept cannot reach a later turn or another room.
	handles     []any
	firstHandle int

	// task is nil outside a task.
	task *taskRun
}

func (p *program) newRuntime() (*runtime, error) {
	r := &runtime{sources: p.sources}
	functions := r.listGlobalFunctions()
	for _, group := range []map[string]quickjs.Function{r.listRoomFunctions(), r.listTimerFunctions(), r.listTaskFunctions()} {
		maps.Copy(functions, group)
	}
	r.vm = quickjs.New(&p.limits, functions)
	for _, bytecode := range p.bytecodes {
		if err := r.vm.Run(bytecode); err != nil {
			r.Close()
			return nil, p.convertError(err)
		}
	}
	return r, nil
}

func (r *runtime) beginTurn(m *room, object *roomd.Object) { r.room, r.object = m, object }

func (r *runtime) endTurn() {
	r.firstHandle += len(r.handles)
	clear(r.handles)
	r.room, r.object, r.handles = nil, nil, r.handles[:0]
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
	case r.object != nil:
		return r.object.Logger()
	case r.task != nil:
		return r.task.Logger
	default:
		return slog.Default()
	}
}

// GetWaitDuration implements [pool.Runtime].
func (r *runtime) GetWaitDuration() time.Duration {
	if startTime := r.vm.GetWaitStartTime(); startTime != 0 {
		return quickjs.ReadClock() - startTime
	}
	return 0
}

// HasFailed implements [pool.Runtime].
func (r *runtime) HasFailed() bool { return r.vm.HasFailed() }

// FreeInstances implements [pool.Runtime].
func (r *runtime) FreeInstances(ids []int) {
	for _, id := range ids {
		_, _ = r.vm.Call("freeInstance", id) // It can only exceed a limit, which HasFailed reports.
	}
}

// Close implements [pool.Runtime].
func (r *runtime) Close() { r.vm.Close() }
