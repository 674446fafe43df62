package evidence

import (
	"context"
	"runtime/pprof"
	"strconv"
	"sync"

	"github.com/mabrook-studio/roomd/internal/app"
)

const taskLabel = "roomd_task"

type runningTask struct {
	room   *recordedRoom
	cancel context.CancelFunc
	// hasTimedOut says that the compute timeout has canceled the task.
	hasTimedOut bool
}

// taskRegistry holds the running tasks.
type taskRegistry struct {
	mutex      sync.Mutex
	byLabel    map[string]*runningTask
	startCount int
}

func (t *taskRegistry) runTask(ctx context.Context, room *recordedRoom, task app.Task) (result any) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.mutex.Lock()
	t.startCount++
	label := strconv.Itoa(t.startCount)
	t.byLabel[label] = &runningTask{room: room, cancel: cancel}
	room.enterBackground()
	t.mutex.Unlock()
	if room.isClosed.Load() { // while the task waited for its commit
		cancel()
	}
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		room.leaveBackground()
		delete(t.byLabel, label)
	}()
	pprof.Do(ctx, pprof.Labels(roomLabel, string(room.id), taskLabel, label), func(ctx context.Context) { result = task(ctx) })
	return result
}

func (t *taskRegistry) cancelTasks(room *recordedRoom) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, task := range t.byLabel {
		if task.room == room {
			task.cancel()
		}
	}
}
