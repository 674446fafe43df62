package host

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// testApplication defines the room type "counter". Its frames are commands; see runCommand.
type testApplication struct {
	process *testProcess
	schema  uint32
	// turnCount and instanceCount count calls of RunTurn and NewRoom.
	// Turns that have hung all resume when the test ends, so turnCount is atomic.
	turnCount     atomic.Int64
	instanceCount int
	// constructionKinds lists the kinds of the events that constructed an instance.
	constructionKinds []app.EventKind
	onConstruction    func()
	taskContexts      []context.Context
	// hasNoTimers makes an alarm only reset its time, as in a room of the runtime that has stored no timer.
	hasNoTimers bool
	// loadedBytes are held by the running turns of the command "load-pages".
	loadedBytes, maxLoadedBytes int
}

func (a *testApplication) RoomTypes() []protocol.RoomType {
	return []protocol.RoomType{{Name: "counter", Schema: a.schema}}
}

func (*testApplication) AutoResponses(string) []protocol.AutoResponse { return nil }

func (*testApplication) GetResumeGracePeriod(string) time.Duration { return 0 }

func (a *testApplication) NewRoom(config app.RoomConfig) app.Room {
	a.instanceCount++
	return &counterRoom{application: a, config: config, isLoaded: config.IsEmpty, values: map[string]string{}}
}

// sharedBlobParts is the payload of the command "blob".
var sharedBlobParts = [][]byte{bytes.Repeat([]byte("a"), 100_000), nil, bytes.Repeat([]byte("b"), 200_000)}

// counterRoom loads all its keys on its first turn.
type counterRoom struct {
	application *testApplication
	config      app.RoomConfig
	isLoaded    bool
	values      map[string]string
	effects     *app.Effects
	// isConstructed stands for the instance of an object.
	isConstructed bool
}

func (r *counterRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	if event.Kind == app.EventConstructSpeculatively && (!r.isLoaded || event.Failure != nil) {
		return nil
	}
	if !r.isLoaded || string(event.Input.Payload) == "reload" {
		page, err := r.config.Load(protocol.KeyRange{MaxBytes: 64 << 20})
		if err != nil {
			return err
		}
		r.values, r.isLoaded = map[string]string{}, true
		r.importPage(page)
	}
	if !r.isConstructed && event.Failure == nil {
		r.isConstructed = true
		r.application.constructionKinds = append(r.application.constructionKinds, event.Kind)
		r.application.onConstruction()
	}
	if event.Kind.IsConstruction() {
		return nil
	}
	r.application.turnCount.Add(1)
	r.effects, effects.Repeat = effects, false
	socket := protocol.SocketKey{Gateway: event.Gateway, ID: event.Input.Socket}
	if event.Failure == nil && event.Kind != app.EventStreamEnd {
		if trigger := r.values["crash-in"]; trigger == "constructor" || trigger == "alarm" && event.Kind == app.EventAlarm {
			r.application.process.Kill()
		}
	}
	switch {
	case event.Kind == app.EventAlarm:
		effects.AlarmTime, effects.AlarmChanged = 0, true
		if !r.application.hasNoTimers {
			r.broadcastCount(0)
		}
	case event.Kind == app.EventTaskResult:
		r.broadcastCount(0)
	case event.Kind == app.EventStreamEnd:
		for socket.ID = 1; socket.ID <= maxTestSockets && !effects.Repeat; socket.ID++ {
			effects.Repeat = r.closeSocket(socket, protocol.CloseAbnormal)
		}
	case event.Failure != nil:
		r.closeSocket(socket, protocol.CloseHandlerFailed)
	case event.Input.Kind == protocol.EventOpen:
		r.put(fmt.Sprint(socket), "open")
		effects.Outputs = append(effects.Outputs, protocol.Output{Kind: protocol.OutputAccept, Socket: socket})
	case r.values[fmt.Sprint(socket)] == "open":
		r.runCommand(socket, event)
	}
	return nil
}

func (r *counterRoom) runCommand(socket protocol.SocketKey, event *app.Event) {
	effects := r.effects
	command, argument, _ := strings.Cut(string(event.Input.Payload), " ")
	number, _ := strconv.Atoi(argument)
	switch command {
	case "add", "reload":
		r.broadcastCount(number)
	case "get":
		effects.QueryCount++
		effects.Outputs = append(effects.Outputs, protocol.Output{Socket: socket, Payload: []byte(r.values["count"] + argument), Stream: event.Stream, EventSeq: event.Seq})
	case "close-session":
		gateway, _ := strconv.ParseUint(argument, 10, 64)
		r.closeSocket(protocol.SocketKey{Gateway: protocol.Incarnation(gateway), ID: 1}, protocol.CloseNormal)
		effects.Outputs[len(effects.Outputs)-2].FrameCount = 1
	case "scan":
		if page, err := r.config.Load(protocol.KeyRange{Start: []byte(argument), MaxBytes: keycache.MaxPageSize}); err == nil {
			effects.Outputs = append(effects.Outputs, protocol.Output{Socket: socket, Payload: page.Entries[0].Value[:1]})
		}
	case "load-pages":
		r.loadPages(number)
	case "grow":
		for index := range number {
			r.put(fmt.Sprint("filler", index), strings.Repeat("x", cachecopy.ChunkBytes))
		}
	case "cursor":
		effects.Presence = append(effects.Presence, protocol.PresenceValue{Source: socket, Version: event.Seq, Payload: []byte(argument)})
	case "close":
		r.closeSocket(socket, protocol.CloseNormal)
	case "alarm":
		effects.AlarmTime, effects.AlarmChanged = event.Time.Add(time.Duration(number)*time.Second).UnixMilli(), true
	case "task":
		effects.Tasks = append(effects.Tasks, func(ctx context.Context) any {
			r.application.taskContexts = append(r.application.taskContexts, ctx)
			return nil
		})
	case "blob":
		effects.Outputs = append(effects.Outputs, protocol.Output{Socket: socket, Blob: &protocol.Blob{Size: 300_000, Parts: sharedBlobParts}})
	case "unreadable":
		effects.HasUnrecordedFailure = true
		effects.Outputs = append(effects.Outputs, protocol.Output{Kind: protocol.OutputClose, Socket: socket, Code: protocol.CloseTryAgainLater})
	case "crash":
		r.application.process.Kill()
	case "crash-in":
		r.put(command, argument)
	case "repeat": // This takes number turns of number milliseconds.
		r.put("repetitions", r.values["repetitions"]+"x")
		effects.Repeat = len(r.values["repetitions"]) < number
		fallthrough
	case "compute":
		r.application.process.UseCPU(time.Duration(number) * time.Millisecond)
		r.broadcastCount(0)
	case "hang":
		r.application.process.hang()
	}
}

func (r *counterRoom) put(key, value string) {
	r.values[key] = value
	r.effects.RequiredSchema = r.application.schema
	r.effects.Writes = append(r.effects.Writes, protocol.Write{Key: []byte(key), Value: []byte(value)})
}

func (r *counterRoom) increment(key string) string {
	count, _ := strconv.Atoi(r.values[key])
	r.put(key, strconv.Itoa(count+1))
	return r.values[key]
}

func (r *counterRoom) broadcastCount(paddingBytes int) {
	payload := r.increment("count") + strings.Repeat(" ", paddingBytes)
	r.effects.Outputs = append(r.effects.Outputs, protocol.Output{Kind: protocol.OutputBroadcast, Payload: []byte(payload)})
}

func (r *counterRoom) closeSocket(socket protocol.SocketKey, code protocol.CloseCode) (wasOpen bool) {
	if r.values[fmt.Sprint(socket)] != "open" {
		return false
	}
	r.put(fmt.Sprint(socket), "closed")
	r.increment("closes")
	r.effects.Outputs = append(r.effects.Outputs,
		protocol.Output{Kind: protocol.OutputClose, Socket: socket, Code: code},
		protocol.Output{Kind: protocol.OutputClearPresence, Socket: socket})
	return true
}

func (r *counterRoom) MemorySize() (size int) {
	for _, value := range r.values {
		size += len(value)
	}
	return size
}

func (*counterRoom) EvictIdle() {}

func (*counterRoom) Close() {}

func (r *counterRoom) ListInstances() []string {
	if r.isConstructed {
		return []string{"root"}
	}
	return nil
}

func (r *counterRoom) ExportCache() app.CacheSnapshot {
	snapshot := &counterSnapshot{}
	for _, key := range slices.Sorted(maps.Keys(r.values)) {
		snapshot.entries = append(snapshot.entries, protocol.Entry{Key: []byte(key), Value: []byte(r.values[key])})
	}
	return snapshot
}

func (r *counterRoom) ImportCache(chunk []byte) error {
	var page protocol.Page
	err := wire.Decode(chunk, &page)
	r.importPage(page)
	r.isLoaded = true
	return err
}

func (r *counterRoom) importPage(page protocol.Page) {
	for _, entry := range page.Entries {
		r.values[string(entry.Key)] = string(entry.Value)
	}
}

func (r *counterRoom) ImportWrites(writes []protocol.Write) {
	for _, write := range writes {
		r.values[string(write.Key)], r.isConstructed = string(write.Value), false
	}
}

// counterSnapshot has one entry per chunk.
type counterSnapshot struct{ entries []protocol.Entry }

func (s *counterSnapshot) NextChunk(int) ([]byte, bool) {
	count := min(1, len(s.entries))
	chunk := wire.Append(nil, &protocol.Page{Entries: s.entries[:count]})
	s.entries = s.entries[count:]
	return chunk, len(s.entries) > 0
}

// testProcess is a simulated process whose computations can hang until the test ends.
type testProcess struct {
	*simenv.Process
	testContext context.Context
	hasFinished chan bool
	// computeDelay is how long a computation waits in the loop's queue.
	computeDelay time.Duration
}

func (p *testProcess) Compute(job *scheduler.Job) {
	if p.computeDelay > 0 {
		p.AfterFunc(p.computeDelay, func() { p.startComputation(job) })
	} else {
		p.startComputation(job)
	}
}

func (p *testProcess) startComputation(job *scheduler.Job) {
	var hasFinished bool
	wrapper := *job
	wrapper.Work = func() {
		go func() {
			job.Work()
			select {
			case p.hasFinished <- true:
			case <-p.testContext.Done():
			}
		}()
		hasFinished = <-p.hasFinished
	}
	wrapper.Done = func() {
		if hasFinished {
			job.VirtualTime, job.Duration = wrapper.VirtualTime, wrapper.Duration
			job.Done()
		}
	}
	p.Process.Compute(&wrapper)
}

func (p *testProcess) hang() {
	p.hasFinished <- false
	<-p.testContext.Done()
}
