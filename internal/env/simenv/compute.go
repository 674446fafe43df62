package simenv

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env/scheduler"
)

const defaultCoreCount = 8

// SetCoreCount must precede the first Compute.
func (p *Process) SetCoreCount(coreCount int) {
	p.coreCount, p.scheduler = coreCount, scheduler.New(coreCount)
}

// GetCoreCount implements [env.Loop].
func (p *Process) GetCoreCount() int { return p.coreCount }

// GetBusyTime implements [env.Loop]. Callbacks take no virtual time.
func (*Process) GetBusyTime() time.Duration { return 0 }

// UseCPU adds cpuTime to the job whose Work is running.
func (p *Process) UseCPU(cpuTime time.Duration) { p.jobCPUTime += cpuTime }

// ReadJobClock implements [env.Loop]. Virtual time stands still during a job, so it counts the calls of UseCPU.
func (p *Process) ReadJobClock() time.Duration { return p.jobCPUTime }

// Compute implements [env.Loop].
func (p *Process) Compute(job *scheduler.Job) {
	p.scheduler.AddJob(job, time.Duration(p.Now()))
	p.startJobs()
}

// AbandonJob implements [env.Loop].
func (p *Process) AbandonJob(job *scheduler.Job) {
	p.scheduler.AbandonJob(job)
	p.startJobs()
}

func (p *Process) startJobs() {
	for p.scheduler.CanStartJob() {
		job := p.scheduler.StartJob(time.Duration(p.Now()))
		duration := p.world.drawDelay(p.ComputeLatency)
		workDelay := p.world.drawDelay(Latency{0, duration})
		p.world.scheduleEvent(p, workDelay, func() {
			p.jobCPUTime = 0
			job.Work()
			// With more running jobs than cores, each gets a part of a core.
			duration += p.jobCPUTime * time.Duration(max(p.scheduler.CountRunningJobs(), p.coreCount)) / time.Duration(p.coreCount)
			p.world.scheduleEvent(p, duration-workDelay, func() {
				p.scheduler.FinishJob(job, time.Duration(p.Now()))
				p.startJobs()
				job.Done()
			})
		})
	}
}
