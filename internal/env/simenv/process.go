package simenv

import (
	"math/rand/v2"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/period"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
)

// Process is one run of a program on a machine. It implements [env.Loop]; a role
// that takes several loops can be given the same Process several times. The
// exported fields may be changed at any time.
type Process struct {
	// DiskLatency is the duration of work passed to Go. The work takes effect at a
	// random moment within it, so a crash can fall on either side.
	DiskLatency Latency
	// ComputeLatency is the same for Compute, before what the job adds with UseCPU.
	ComputeLatency Latency
	// BatchLatency is the delay before deferred callbacks, during which further events can arrive.
	BatchLatency Latency
	// ClockOffset is added to the wall time.
	ClockOffset time.Duration
	// CPUPressure is the result of GetCPUPressure and GetStarvation.
	CPUPressure float64
	// CPUShortage is the result of GetCPUShortage.
	CPUShortage float64
	// Period, unless zero, makes the process read its sockets once per period, at Phase.
	Period time.Duration
	Phase  period.Phase

	world    *World
	machine  string
	random   *rand.Rand
	deferred []func()
	backlog  []func() // steps that came due during a pause
	isPaused bool
	isDead   bool
	// deferredCallback is runDeferred, whose method value would be allocated at each use.
	deferredCallback func()

	polls                        period.Schedule
	lastPollTime, lastPromptTime env.Instant

	coreCount  int
	scheduler  *scheduler.Scheduler
	jobCPUTime time.Duration
}

// NewProcess starts a process on machine, which is the host part of its addresses.
func (w *World) NewProcess(machine string) *Process {
	p := &Process{
		DiskLatency:    Latency{200 * time.Microsecond, time.Millisecond},
		ComputeLatency: Latency{time.Microsecond, 50 * time.Microsecond},
		BatchLatency:   Latency{0, 20 * time.Microsecond},
		world:          w,
		machine:        machine,
		random:         rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64())),
	}
	p.deferredCallback = p.runDeferred
	p.SetCoreCount(defaultCoreCount)
	return p
}

// Machine returns the name of the process's machine.
func (p *Process) Machine() string { return p.machine }

// IsPaused reports whether the process is paused.
func (p *Process) IsPaused() bool { return p.isPaused }

// IsDead reports whether the process has been killed.
func (p *Process) IsDead() bool { return p.isDead }

// Pause suspends the process, like SIGSTOP. Its connections stay open.
func (p *Process) Pause() { p.isPaused = true }

// Resume continues a paused process.
func (p *Process) Resume() {
	p.isPaused = false
	p.world.scheduleEvent(p, 0, func() {})
}

// Kill ends the process, like SIGKILL: peers receive what the kernel had accepted, and then a reset.
func (p *Process) Kill() { p.endProcess(false) }

// PowerOff ends the process silently: a peer is reset only when it next sends data or a TCP keepalive.
func (p *Process) PowerOff() { p.endProcess(true) }

func (p *Process) endProcess(isSilent bool) {
	p.isDead, p.backlog, p.deferred = true, nil, nil
	p.world.Network.removeProcess(p, isSilent)
}

func (p *Process) runStep(callback func()) {
	if p.isDead {
		return
	}
	if !p.isPaused && len(p.backlog) == 0 {
		callback()
		return
	}
	p.backlog = append(p.backlog, callback)
	for len(p.backlog) > 0 && !p.isPaused {
		next := p.backlog[0]
		p.backlog = p.backlog[1:]
		next()
	}
}

// Now implements [env.Loop].
func (p *Process) Now() env.Instant { return p.world.now }

// CountMessage implements [env.Loop].
func (*Process) CountMessage() {}

// GetCPUPressure implements [env.Loop].
func (p *Process) GetCPUPressure() float64 { return p.CPUPressure }

// WallTime implements [env.Loop].
func (p *Process) WallTime() time.Time { return startWallTime.Add(p.world.Elapsed() + p.ClockOffset) }

// Rand implements [env.Loop].
func (p *Process) Rand() *rand.Rand { return p.random }

// Post implements [env.Loop].
func (p *Process) Post(callback func()) { p.world.scheduleEvent(p, 0, callback) }

// Defer implements [env.Loop].
func (p *Process) Defer(callback func()) {
	p.deferred = append(p.deferred, callback)
	if len(p.deferred) == 1 {
		p.world.scheduleEvent(p, p.world.drawDelay(p.BatchLatency), p.deferredCallback)
	}
}

func (p *Process) runDeferred() {
	for index := 0; index < len(p.deferred) && !p.isDead; index++ { // callbacks may defer more
		p.deferred[index]()
	}
	p.deferred = p.deferred[:0]
}

// Go implements [env.Loop].
func (p *Process) Go(work, done func()) {
	duration := p.world.drawDelay(p.DiskLatency)
	workDelay := p.world.drawDelay(Latency{0, duration})
	p.world.scheduleEvent(p, workDelay, func() {
		work()
		p.world.scheduleEvent(p, duration-workDelay, done)
	})
}

// AfterFunc implements [env.Loop].
func (p *Process) AfterFunc(delay time.Duration, callback func()) env.Timer {
	t := &timer{process: p, callback: callback}
	t.Reset(delay)
	return t
}

type timer struct {
	process    *Process
	callback   func()
	generation uint64 // invalidates the steps of earlier schedules
}

func (t *timer) Stop() { t.generation++ }

func (t *timer) Reset(delay time.Duration) {
	t.generation++
	generation := t.generation
	t.process.world.scheduleEvent(t.process, delay, func() {
		if t.generation == generation {
			t.callback()
		}
	})
}
