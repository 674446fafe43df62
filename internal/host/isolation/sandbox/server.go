package sandbox

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxStackSize replaces Go's default of 1 GB, which would reach the turn timeout or the memory limit first.
const maxStackSize = 64 << 20

// Serve is the main function of a child process. It returns nil once the host has ended, or an
// error if tasks go on computing after taskComputeTimeout has canceled them.
func Serve(application app.Application, taskComputeTimeout time.Duration, logger *slog.Logger) error {
	debug.SetMaxStack(maxStackSize)
	for _, descriptor := range []int{requestDescriptor, replyDescriptor} {
		syscall.CloseOnExec(descriptor)
		// A blocking read would keep the only processor from the turn that it has just started.
		if err := syscall.SetNonblock(descriptor, true); err != nil {
			return os.NewSyscallError("fcntl", err)
		}
	}
	if err := evidence.SetCrashOutput(os.NewFile(crashOutputDescriptor, "crash output")); err != nil {
		return err
	}
	table, err := evidence.NewTable()
	if err != nil {
		return err
	}
	recorder, rpcServer, ended := evidence.NewRecorder(application, table), rpc.NewServer(), make(chan error)
	if err := rpcServer.RegisterName(serviceName, &server{application: recorder, logger: logger}); err != nil {
		return err
	}
	go recorder.WatchTasks(taskComputeTimeout, func(fault app.Fault) {
		if fault.NeedsRestart {
			ended <- fmt.Errorf("room %q: %s", fault.Room, fault.Cause)
		}
	})
	// ServeConn itself would wait for turns that never end.
	requests := &notifyingReader{os.NewFile(requestDescriptor, "requests"), func() { ended <- nil }}
	go rpcServer.ServeConn(pipePair{requests, os.NewFile(replyDescriptor, "replies")})
	return <-ended
}

// notifyingReader calls onEnd when a read fails.
type notifyingReader struct {
	io.ReadCloser
	onEnd func()
}

func (r *notifyingReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	if err != nil {
		r.onEnd()
	}
	return size, err
}

// server has the methods that the host calls. Each call runs on its own goroutine.
type server struct {
	application app.Application
	logger      *slog.Logger
	instances   sync.Map // from ID to *servedInstance
}

type servedInstance struct {
	app.Room
	context context.Context
	cancel  context.CancelFunc
	// The goroutine of a turn sends one reply per request, and receives a page after each LoadRange or Need.
	replies chan TurnReply
	pages   chan protocol.Page
	blobs   blobEncoder
	plans   planCodec

	discardCount   atomic.Int32 // the running calls of OnDiscard
	lastTaskID     uint64
	tasks, results sync.Map // by task ID
}

// useInstance ignores a request that Close has overtaken. The host has no use for its reply.
func (s *server) useInstance(id uint64, use func(*servedInstance)) error {
	if instance, exists := s.instances.Load(id); exists {
		use(instance.(*servedInstance))
	}
	return nil
}

func (s *server) Open(request *OpenRequest, _ *struct{}) error {
	instance := &servedInstance{replies: make(chan TurnReply, 1), pages: make(chan protocol.Page, 1)}
	instance.context, instance.cancel = context.WithCancel(context.Background())
	instance.Room = s.application.NewRoom(app.RoomConfig{
		ID: request.Room, Epoch: request.Epoch, Load: instance.loadPage, Logger: s.logger,
		StartGoroutine: instance.startDiscard, OnMigrationNeed: instance.reportNeed,
	})
	s.instances.Store(request.Instance, instance)
	return nil
}

// Close returns once the instance's calls of OnDiscard have, or after discardTimeout.
func (s *server) Close(id uint64, _ *struct{}) error {
	return s.useInstance(id, func(instance *servedInstance) {
		s.instances.Delete(id)
		instance.cancel()
		instance.Close()
		for start := time.Now(); instance.discardCount.Load() > 0 && time.Since(start) < discardTimeout; {
			time.Sleep(discardTimeout / 200)
		}
	})
}

func (s *server) RunTurn(request *TurnRequest, reply *TurnReply) error {
	return s.useInstance(request.Instance, func(instance *servedInstance) {
		go instance.runTurn(request, s.logger)
		*reply = <-instance.replies
	})
}

func (s *server) ResumeTurn(request *ResumeRequest, reply *TurnReply) error {
	return s.useInstance(request.Instance, func(instance *servedInstance) {
		instance.pages <- request.Page
		*reply = <-instance.replies
	})
}

func (s *server) ReadBlobs(request *BlobRequest, chunk *[]byte) error {
	return s.useInstance(request.Instance, func(instance *servedInstance) { *chunk = instance.blobs.readChunk(request.Size) })
}

func (*server) Inspect(_ int, reply *evidence.Inspection) error {
	*reply = evidence.InspectRooms()
	return nil
}

func (s *server) RunTask(request *TaskRequest, kind *app.EventKind) error {
	return s.useInstance(request.Instance, func(instance *servedInstance) {
		run, _ := instance.tasks.Load(request.TaskID)
		event := run.(*app.TaskRun).RunStep()
		if *kind = event.Kind; event.Kind == app.EventTaskResult {
			instance.tasks.Delete(request.TaskID)
		}
		instance.results.Store(request.TaskID, event.TaskResult)
	})
}

func (i *servedInstance) runTurn(request *TurnRequest, logger *slog.Logger) {
	reply := TurnReply{HasExited: true} // unless RunTurn returns
	defer func() {
		if value := recover(); value != nil {
			panic(value)
		}
		if reply.HasExited {
			logger.Error("a turn ended its goroutine", "error", app.NewGoexitError())
		}
		i.replies <- reply
	}()
	if request.EvictsIdle {
		i.EvictIdle()
	}
	event := request.Event
	event.Migrations = i.plans.decodePlan(event.Migrations, request.SharedPendingCount)
	if event.Kind.IsFromTask() {
		event.TaskResult, _ = i.results.Load(request.Event.TaskResult)
	}
	var effects app.Effects
	_ = i.RunTurn(&event, &effects) // a load fails only after Close
	if event.Kind.IsFromTask() && !effects.Repeat {
		i.results.Delete(request.Event.TaskResult)
	}
	reply = TurnReply{
		Writes: effects.Writes, LazyWriteCount: effects.LazyWriteCount, QueryCount: effects.QueryCount,
		Outputs: effects.Outputs, Blobs: i.blobs.extractParts(effects.Outputs),
		Presence: effects.Presence, AlarmTime: effects.AlarmTime, AlarmChanged: effects.AlarmChanged, Repeat: effects.Repeat,
		Failure: effects.Failure, FailureCount: effects.FailureCount, RequiredSchema: effects.RequiredSchema, MemorySize: i.MemorySize(),
		WaitShare: effects.WaitShare, IsWaitSampled: effects.IsWaitSampled,
		ReplayNeed: effects.ReplayNeed, Messages: effects.Messages, HasConversionStep: effects.HasConversionStep, Timers: effects.Timers,
		HasUnrecordedFailure: effects.HasUnrecordedFailure,
	}
	reply.Migrations, reply.SharedPendingCount = i.plans.encodePlan(effects.Migrations)
	for _, task := range effects.Tasks {
		i.lastTaskID++
		i.tasks.Store(i.lastTaskID, app.NewTaskRun(i.context, task))
		reply.TaskIDs = append(reply.TaskIDs, i.lastTaskID)
	}
}

func (i *servedInstance) startDiscard(work func()) {
	i.discardCount.Add(1)
	go func() {
		work() // A Goexit here only delays Close.
		i.discardCount.Add(-1)
	}()
}

func (i *servedInstance) loadPage(keys protocol.KeyRange) (protocol.Page, error) {
	return i.suspendTurn(TurnReply{LoadRange: &keys})
}

// reportNeed waits until the host knows of need, because the turn may end this process.
func (i *servedInstance) reportNeed(need app.MigrationNeed) {
	_, _ = i.suspendTurn(TurnReply{Need: &need}) // after Close, the host ignores the turn
}

// suspendTurn sends reply, and waits for ResumeTurn.
func (i *servedInstance) suspendTurn(reply TurnReply) (protocol.Page, error) {
	select {
	case i.replies <- reply:
	case <-i.context.Done():
	}
	select {
	case page := <-i.pages:
		return page, nil
	case <-i.context.Done():
		return protocol.Page{}, errClosed
	}
}
