package script

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

const (
	maxIdleTaskRuntimes = 16
	// taskOwnerID owns the timers of a task. Instances have positive IDs.
	taskOwnerID = 0
)

var errNotInTask = errors.New("only a task can do this; handlers are synchronous, so call startTask")

// taskRun is the event loop of one task, which has a runtime to itself. Blocking work runs
// on goroutines, as operations whose results the loop passes to JavaScript, one at a time.
type taskRun struct {
	roomd.Task
	ctx    context.Context
	timers taskTimers
	// operationCount is the number of completions that JavaScript awaits.
	operationCount int
	// operationSize sums the data that those operations hold outside the heap. None starts while it exceeds maxOperationSize.
	operationSize, maxOperationSize int
	completions                     chan completion
	responses                       map[int]*responseBody
	// lastEmit is closed when the latest emit has returned, so that emits without an await keep their order.
	lastEmit chan struct{}

	isFinished bool
	output     []byte
}

type completion struct {
	id, size int
	result   any
	err      error
}

func (c *class) runTask(ctx context.Context, name string, task roomd.Task) (output []byte, err error) {
	var r *runtime
	select {
	case r = <-c.idleTaskRuntimes:
	default:
		if r, err = c.newRuntime(); err != nil {
			return nil, err
		}
	}
	stopInterrupt := context.AfterFunc(ctx, r.vm.Interrupt)
	operationContext, cancel := context.WithCancel(ctx)
	r.task = &taskRun{
		Task: task, ctx: operationContext, completions: make(chan completion),
		timers: taskTimers{}, responses: map[int]*responseBody{}, maxOperationSize: c.limits.MaxGrowth,
	}
	r.vm.SetSemaphore(c.taskSemaphore)
	r.vm.RenewLimits()
	err = r.task.runLoop(r, c.index, name)
	output, r.task = r.task.output, nil
	cancel()
	c.releaseTaskRuntime(r, stopInterrupt())
	return output, cmp.Or(ctx.Err(), c.convertError(err))
}

// releaseTaskRuntime closes a runtime with promises that can never settle. A later task could wait for one, as in a module's queue of requests.
func (p *program) releaseTaskRuntime(r *runtime, isReusable bool) {
	r.vm.RenewLimits()
	hasUnfinishedWork, _ := r.vm.Call("hasUnfinishedWork") // It can only exceed a limit, which HasFailed reports.
	isReusable = isReusable && hasUnfinishedWork == false
	if r.callCleanup("freeInstances", []int{taskOwnerID}); isReusable && !r.HasFailed() {
		select {
		case p.idleTaskRuntimes <- r:
			return
		default:
		}
	}
	r.Close()
}

func (t *taskRun) runLoop(r *runtime, classIndex int, name string) error {
	_, err := r.vm.Call("runTask", classIndex, name, int(t.ID), t.RoomType, t.RoomID, int(t.Epoch), t.Input)
	for err == nil && !t.isFinished {
		if t.operationCount == 0 && len(t.timers) == 0 {
			return errors.New("the task awaits a promise that nothing can settle")
		}
		r.vm.RenewTimeLimit()
		select {
		case <-t.ctx.Done():
			return t.ctx.Err()
		case c := <-t.completions:
			t.operationCount--
			t.operationSize -= c.size
			_, err = r.vm.Call("settleOperation", c.id, c.result, describeError(c.err))
		case <-t.timers.awaitNext():
			for _, id := range t.timers.listDueTimers(time.Now()) {
				if err == nil && !t.isFinished && t.timers.clearTimer(id) {
					r.vm.RenewTimeLimit()
					_, err = r.vm.Call("runTimer", id)
				}
			}
		}
	}
	if t.lastEmit != nil {
		<-t.lastEmit
	}
	return err
}

// startOperation runs work, and passes its outcome to the promise with that ID. size is that of the data which work holds.
func (t *taskRun) startOperation(id, size int, work func() (any, error)) {
	t.operationCount++
	t.operationSize += size
	go func() {
		result, err := work()
		select {
		case t.completions <- completion{id, size, result, err}:
		case <-t.ctx.Done():
		}
	}()
}

func (t *taskRun) startEmit(id int, data []byte) {
	previous, finished := t.lastEmit, make(chan struct{})
	t.lastEmit = finished
	t.startOperation(id, len(data), func() (any, error) {
		defer close(finished)
		if previous != nil {
			<-previous
		}
		return nil, t.Emit(data)
	})
}

func (r *runtime) listTaskFunctions() map[string]quickjs.Function {
	functions := map[string]quickjs.Function{}
	for name, run := range map[string]func(*taskRun, args){
		"finishTask":    func(t *taskRun, a args) { t.output, t.isFinished = a.GetBytes(0), true },
		"emit":          func(t *taskRun, a args) { t.startEmit(a.GetInt(0), a.GetBytes(1)) },
		"startFetch":    (*taskRun).startFetch,
		"readResponse":  (*taskRun).readResponse,
		"closeResponse": (*taskRun).closeResponse,
	} {
		functions[name] = func(a args) (any, error) {
			if r.task == nil {
				return nil, errNotInTask
			}
			if t := r.task; t.operationSize > t.maxOperationSize && (name == "emit" || name == "startFetch") {
				return nil, fmt.Errorf("%w of %d MiB for unfinished calls of emit and fetch; await them", quickjs.ErrOutOfMemory, t.maxOperationSize>>20)
			}
			run(r.task, a)
			return nil, nil //nolint:nilnil // nil is undefined.
		}
	}
	return functions
}
