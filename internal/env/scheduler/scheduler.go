// Package scheduler shares a process's cores between the jobs of many owners.
//
// Jobs are not preempted, so costly and cheap ones have separate lanes: a cheap job never waits
// for a costly one to end. Each lane is a start-time fair queue, in which owners that
// compete get equal CPU time and an owner that has used little goes first. In an overload, owners
// that keep up go before those with a backlog. See journal/turn-scheduler.md.
package scheduler

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

// New owners start at the scheduler's virtual time, so a stream of them could starve an owner that has
// used any CPU time. The virtual time therefore also advances by 1/maxSlowdown of the real time, and a
// job is charged at most maxCharge. Later jobs can then overtake one for at most their product.
// A busy owner thus keeps up if it needs less than 1/maxSlowdown of a core, unless the cores are saturated.
const (
	maxSlowdown = 4
	maxCharge   = 50 * time.Millisecond
)

// Lane is what a job's Work is expected to do.
type Lane uint8

// The lanes, in the order in which they get a free worker.
const (
	LaneCheap   Lane = iota // compute for microseconds
	LaneWaiting             // wait for another process, so the lane has no limit
	LaneCostly              // compute for milliseconds or longer
)

// Job is a computation. An owner has at most one job in a scheduler at a time.
type Job struct {
	// Work runs on a worker, and then Done on the loop.
	Work, Done func()
	Lane       Lane
	// IsBrief says that a job of LaneCheap probably ends before another thread could wake.
	IsBrief bool
	// NeedsOwnCPU says that Work probably takes several milliseconds, which no other thread should wait for.
	NeedsOwnCPU bool
	// IsBacklogged says that the owner is far behind, so that a prompt start would not make its answers prompt.
	IsBacklogged bool
	// IsResumed says that the job continues its previous run after a wait. It keeps the rank of that run.
	IsResumed bool
	// VirtualTime must have the value with which the owner's previous job finished, or zero.
	VirtualTime time.Duration
	// Wait and Duration are the times before and in Work. They are valid in Done.
	Wait, Duration time.Duration

	rank, addTime time.Duration
	number        uint64
	holdsWorker   bool
}

// Scheduler decides which jobs run. It is not safe for concurrent use. Its methods
// take the reading of any monotonic clock.
type Scheduler struct {
	lanes [LaneCostly + 1]lane
	// virtualTime is at least the highest VirtualTime at which a job has started.
	virtualTime, lastAddTime time.Duration
	jobCount                 uint64
}

// lane has two queues, because one alone becomes first-in, first-out once more than maxSlowdown owners compete per core.
// An owner with one small job would then wait for a full batch of every overloaded owner.
//
// While both queues have jobs, each gets half of the lane's time. An owner that keeps up therefore
// waits only for a free worker, unless such owners together need more than that half.
type lane struct {
	prompt, backlogged jobHeap
	// backloggedLead is how much longer backlogged jobs have run than prompt ones, from zero to maxCharge.
	backloggedLead           time.Duration
	runningCount, maxRunning int
}

func (l *lane) countQueuedJobs() int { return len(l.prompt) + len(l.backlogged) }

// selectQueue must be called while a job is queued.
func (l *lane) selectQueue() *jobHeap {
	if len(l.prompt) == 0 || len(l.backlogged) > 0 && l.backloggedLead == 0 {
		return &l.backlogged
	}
	return &l.prompt
}

func (l *lane) recordCharge(job *Job, charge time.Duration) {
	if job.IsBacklogged {
		l.backloggedLead = min(l.backloggedLead+charge, maxCharge)
	} else {
		l.backloggedLead = max(l.backloggedLead-charge, 0)
	}
}

// New returns a scheduler for coreCount cores. Each lane has two workers even on one core, so that one job
// which hangs does not stop it. The extra cheap worker uses a core that the kernel's placement leaves idle.
func New(coreCount int) *Scheduler {
	return &Scheduler{lanes: [...]lane{
		LaneCheap:   {maxRunning: coreCount + 1},
		LaneWaiting: {maxRunning: math.MaxInt},
		LaneCostly:  {maxRunning: max(coreCount, 2)},
	}}
}

// AddJob queues job.
func (s *Scheduler) AddJob(job *Job, now time.Duration) {
	s.jobCount++
	s.virtualTime += (now - s.lastAddTime) / maxSlowdown
	s.lastAddTime = now
	if !job.IsResumed {
		job.rank = max(job.VirtualTime, s.virtualTime)
	}
	job.VirtualTime, job.addTime, job.number = job.rank, now, s.jobCount
	if l := &s.lanes[job.Lane]; job.IsBacklogged {
		heap.Push(&l.backlogged, job)
	} else {
		heap.Push(&l.prompt, job)
	}
}

func (l lane) canStartJob() bool { return l.countQueuedJobs() > 0 && l.runningCount < l.maxRunning }

// CanStartJob reports whether StartJob would return a job.
func (s *Scheduler) CanStartJob() bool { return slices.ContainsFunc(s.lanes[:], lane.canStartJob) }

// IsNextJobBrief reports whether StartJob would return a brief job.
func (s *Scheduler) IsNextJobBrief() bool {
	l := &s.lanes[LaneCheap]
	return l.canStartJob() && (*l.selectQueue())[0].IsBrief
}

// CountRunningJobs returns the number of jobs that use a core.
func (s *Scheduler) CountRunningJobs() int {
	return s.lanes[LaneCheap].runningCount + s.lanes[LaneCostly].runningCount
}

// StartJob returns a job whose Work the caller must run now, or nil.
func (s *Scheduler) StartJob(now time.Duration) *Job {
	for index := range s.lanes {
		if l := &s.lanes[index]; l.canStartJob() {
			job := heap.Pop(l.selectQueue()).(*Job)
			job.Wait, job.holdsWorker = now-job.addTime, true
			l.runningCount++
			s.virtualTime = max(s.virtualTime, job.VirtualTime)
			return job
		}
	}
	return nil
}

// FinishJob accounts for the return of job's Work.
func (s *Scheduler) FinishJob(job *Job, now time.Duration) {
	job.Duration = now - job.addTime - job.Wait
	charge := min(job.Duration, maxCharge)
	job.VirtualTime += charge
	s.lanes[job.Lane].recordCharge(job, charge)
	s.AbandonJob(job)
}

// AbandonJob frees the worker of a job whose Work may never return.
func (s *Scheduler) AbandonJob(job *Job) {
	if job.holdsWorker {
		job.holdsWorker = false
		s.lanes[job.Lane].runningCount--
	}
}

type jobHeap []*Job

func (h jobHeap) Len() int      { return len(h) }
func (h jobHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *jobHeap) Push(job any) { *h = append(*h, job.(*Job)) }

func (h jobHeap) Less(i, j int) bool {
	return h[i].VirtualTime < h[j].VirtualTime || h[i].VirtualTime == h[j].VirtualTime && h[i].number < h[j].number
}

func (h *jobHeap) Pop() any {
	lastIndex := len(*h) - 1
	job := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return job
}
