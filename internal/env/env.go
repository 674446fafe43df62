// Package env defines everything that a role needs from its environment: an
// event loop with a clock, randomness and TCP connections.
//
// Roles are state machines that run on a [Loop]. They start no goroutines, read
// no clock and open no sockets of their own, and they never let map iteration
// order decide the order of their effects. Package reactor implements Loop on
// the operating system, and package simenv implements it deterministically, so
// the simulator runs the production code. Disks are injected as a Pebble vfs.FS.
package env

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/scheduler"
)

// Instant is a reading of the process's monotonic clock. Readings are positive,
// so the zero value can mean "never".
type Instant int64

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the duration from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Loop is a serial executor. Callbacks run one at a time and must not block. No
// method of a Loop, Timer or Conn invokes a callback before it returns, and only
// Post, GetCPUPressure, GetPeriod and GetBusyTime may be called from outside the loop's callbacks.
type Loop interface {
	// Now returns the monotonic time. The work of a job may call it too.
	Now() Instant
	// WallTime returns the calendar time, which can step in either direction.
	WallTime() time.Time
	// Rand returns the loop's random source. In production it is cryptographically strong.
	Rand() *rand.Rand
	// CountMessage records the arrival of a message from another node, for GetCPUPressure and GetPeriod.
	CountMessage()
	// CountSource records input for a room, given the hash of its ID. A loop has a period only with many sources.
	CountSource(id uint64)
	// GetPeriod returns the longest time for which the loop leaves input in its sockets on purpose, to form
	// batches. That wait is not queueing. It is zero on an idle loop, and delays no timer or posted callback.
	GetPeriod() time.Duration
	// GetCPUPressure returns how much the loop should trade latency for larger batches. It rises
	// from 0 to 1 with the mean number of messages that wait because the loop has no CPU.
	GetCPUPressure() float64
	// GetStarvation is like GetCPUPressure, but is zero while the machine's CPUs and the process's quota have
	// time to spare, as under a hypervisor's steal time. Saving CPU time is then not worth delaying an edit.
	GetStarvation() float64
	// GetCPUShortage rises from 0 to 1 with the CPU time that a hypervisor has withheld from a busy machine
	// in the last second. That precedes a queue. The result is current only if it is called several times per second.
	GetCPUShortage() float64
	// GetBusyTime returns the total time that the loop has spent in callbacks.
	GetBusyTime() time.Duration

	// Post schedules callback from any goroutine. Callbacks run in posting order.
	Post(callback func())
	// Defer schedules callback to run after the current batch of events and
	// before the loop waits again. Deferring a flush gives batches that have
	// one element when idle and grow with load.
	Defer(callback func())
	// AfterFunc schedules callback to run once, after delay.
	AfterFunc(delay time.Duration, callback func()) Timer

	// Go runs blocking work, such as disk I/O, concurrently with the loop, and
	// then runs done on the loop. work must not wait for the loop or for other
	// work, because the simulator runs it as one step.
	Go(work, done func())
	// Compute is like Go, for CPU work. Jobs share the cores as package scheduler describes.
	Compute(job *scheduler.Job)
	// AbandonJob lets another job take the worker of job, whose Done still runs if its Work returns.
	AbandonJob(job *scheduler.Job)
	// ReadJobClock may be called in the Work of a job. The difference of two results in one Work is the time between the calls.
	ReadJobClock() time.Duration
	// GetCoreCount returns the number of cores that jobs can use.
	GetCoreCount() int

	// Listen accepts TCP connections on address. accept returns the handler of
	// each new connection, or nil to reset it.
	Listen(address string, accept func(Conn) ConnHandler) (Listener, error)
	// Dial starts to connect to address. Writes are buffered until the connection
	// is established, and a failure is reported to handler.OnClose.
	Dial(address string, handler ConnHandler) Conn
}

// Timer is a scheduled callback.
type Timer interface {
	// Stop cancels the callback if it has not run yet.
	Stop()
	// Reset schedules the callback to run after delay, replacing any pending run.
	Reset(delay time.Duration)
}

// Repeat runs callback every interval until the returned timer is stopped.
func Repeat(loop Loop, interval time.Duration, callback func()) Timer {
	var timer Timer
	timer = loop.AfterFunc(interval, func() {
		timer.Reset(interval)
		callback()
	})
	return timer
}

// Listener is a listening socket.
type Listener interface {
	// Addr returns the bound address, as host:port.
	Addr() string
	// Close stops accepting. Accepted connections stay open.
	Close()
}

// Conn is a non-blocking byte stream that belongs to one loop. An idle Conn
// holds no buffer. After Close, Abort or OnClose, its methods have no effect and
// its handler gets no further calls.
type Conn interface {
	// Write sends data by the end of the iteration, and copies what the kernel does
	// not accept to a buffer. The caller bounds that buffer by checking Buffered.
	Write(data []byte)
	// Buffered returns the number of bytes in that buffer. It can omit the last write, if that was small.
	Buffered() int
	// IsConnecting reports whether a dialed connection still waits for TCP's handshake.
	IsConnecting() bool
	// SetReadPaused stops or resumes calls to OnData, so that TCP flow control
	// slows the peer. A paused connection may not notice that the peer has closed.
	SetReadPaused(paused bool)
	// SetHandler replaces the handler.
	SetHandler(handler ConnHandler)
	// MoveTo transfers the connection to target, a loop of the same process. The
	// caller must not use it again. adopt runs on target and returns the new handler.
	MoveTo(target Loop, adopt func(Conn) ConnHandler)
	// RemoteAddr returns the peer's address.
	RemoteAddr() netip.AddrPort
	// Close sends the buffered bytes and then ends the stream, discarding input
	// meanwhile. It gives up after a few seconds.
	Close()
	// Abort resets the connection and discards the buffered bytes.
	Abort()
}

// ConnHandler receives the events of a [Conn].
type ConnHandler interface {
	// OnData delivers received bytes. The handler may modify data but not retain it.
	OnData(data []byte)
	// OnDrained reports that Buffered has returned to zero.
	OnDrained()
	// OnClose reports that the connection failed, or with io.EOF that the peer closed it.
	OnClose(err error)
}

// InputEndHandler is a ConnHandler that can still write to a peer that has closed only its sending direction.
type InputEndHandler interface {
	// OnInputEnd precedes OnClose(io.EOF). Written bytes that the kernel does not accept at once may be lost.
	// If it pauses reads, the connection stays open, and the end is reported again when they resume.
	OnInputEnd()
}

// NotifyInputEnd calls OnInputEnd if handler has that method.
func NotifyInputEnd(handler ConnHandler) {
	if endHandler, ok := handler.(InputEndHandler); ok {
		endHandler.OnInputEnd()
	}
}

// ReadLimiter is a ConnHandler that bounds each read, so that many connections
// together cannot overshoot a memory limit before they are paused. Over TLS, a
// read can exceed the limit by one record.
type ReadLimiter interface {
	// GetReadLimit is called when input is ready. It may return 0 only after pausing reads.
	GetReadLimit() int
}

// GetReadLimit returns how many bytes handler accepts in the next OnData.
func GetReadLimit(handler ConnHandler) int {
	if limiter, ok := handler.(ReadLimiter); ok {
		return limiter.GetReadLimit()
	}
	return math.MaxInt
}
