# Rooms that crash or hang hosts

**Problem.** Go cannot recover from a stack overflow, or stop a goroutine. The event never commits, so its gateway replays
it to the next owner, and its client retries. The [first design](#the-first-design-attempt-markers) counted crashes. It cost six
to eight hosts per event, again every 5 minutes, and it saw neither hangs nor tasks.

## Result

Three hosts with default limits, and 10 other rooms with 30 sockets. One client retries 250 ms after each reply or close. One run each, on three shared CPUs.

| Fault | 36ae850's behavior, 2 minutes: host restarts | Isolation, 10 minutes: faults, host restarts |
|---|---|---|
| A handler loops | 13 | 117, 1 |
| A handler overflows its stack | 11 | 680, 1 |
| A task calls `os.Exit` | 84, and all 30 other sockets closed | 2,168, 1 |
| A goroutine from `New` panics | not run | 1,840, 1 |

With isolation the other sockets edit throughout, and none closed. In the old build's runs they were idle. Short runs of all five faults in all four
locations each cost one restart.

```sh
go test ./internal/lab/e2e -timeout 15m -run FaultyRoom/hang/handler -all-faults -default-limits -fault-retry-duration 10m
```

| Cost, on a shared machine (`go test -bench . ./internal/host/sandbox`, median of 5) | |
|---|---|
| An empty turn | 146 ns |
| The same with evidence | 169 ns; in a profile, setting goroutine labels is about two thirds of the difference |
| The same in a child process | 84 us |
| Starting a child process | 13 ms |

A monitor has 8 MiB of proportional memory, and used under 1% of a core. After a `kill -9` that left 971 suspects with
running tasks, all 3,000 rooms of the cluster had answered a frame within 0.63 s.

## Options

Those without figures were reasoned, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which rooms are suspects? | Those that were running, from shared memory. A crash report's goroutine label names one exactly, even after its turn has committed. | All rooms of a dead host. That needs no monitor, but every failover would pay 84 us per turn and run `New` twice. |
| A slot per what? | Per instance: the ID is copied once, and a turn stores one byte. | Per worker: a copy per turn, and tasks have no worker. |
| Who observes? | A child of the host, so signals and measurements by process ID reach the host. As process 1, a small parent waits for that child. | Always a parent. Below a shell that was process 1, the monitor lost the race with the container's end in 4 of 10 exits. |
| Where is the list? | In the view, which a next owner must have before it can take a room. A controller that sees a host exit waits for the monitor's link to close. | The room's header, which only its dead owner may write. A report that dials after the crash needs several round trips, and races with the eviction. |
| Who limits memory? | Another process, which polls resident memory and kills just below the cgroup's limit. | The kernel: a group kill takes the monitor too. A goroutine: one large copy can stop them all. `RLIMIT_DATA`: it counts mappings, not pages. |
| How many processes? | Eight with one room, and one shared. A room that was active when the shared one died gets its own next. | Only single rooms: a kill leaves as many suspects as there are rooms with tasks. |
| A hung goroutine in the host? | One drain and exit, once the view lists the room. | Keeping it, which loses a core for good. |

An event fails only if it ends a process that has run nothing else. Otherwise a crashing task would fail the frame of any peer.
Timeouts count ticks instead of elapsed time, so that a stopped process does not blame the turn that was running.

## Wrong guesses

- *A crash is quick.* With Go's 1 GB limit, an overflowing stack stalled its host until it was evicted, before the
  crash report began. The monitor therefore also reports a stall, and that applies only if the host is then removed. I first lowered the
  hosts' limit to 64 MiB, and reverted that: it would let deeply nested input crash an application that survives it today.
- *The view is early enough.* The first 10-minute run of a hang cost two hosts. A rebalancing move was waiting for the hung
  turn, and completed just before the view listed the room. A handoff now carries the fault.
- *A killed process ends at once.* The first run of an overflow cost two as well. On the loaded machine, a timed-out turn was
  still waiting for its killed process after a second, so the host took it for a hung goroutine. A kill now fails the process's calls immediately.

- *A stall is evidence.* On 252 machines with six hosts on four cores, 80 healthy rooms were isolated before any fault was injected. See below.
- *A confirmed room may replace any other.* Ten confirmed rooms on two hosts with `--max-isolated-processes 2` ran in 700 processes within 10 s.
  A confirmed room now replaces only a suspect, unless it has just crashed or timed out, and the same run uses 6.

## Evidence from a host that is still running

A starved host stalls in the turns of healthy rooms. But some evidence must precede the eviction, because an overflowing stack stalls
its host for seconds before it crashes.

| Evidence | Result |
|---|---|
| Any stall of 250 ms | Six hosts and 120 rooms with a blocked task; two hosts share one CPU with six busy loops for 20 s: 3 evictions, 41 rooms isolated |
| None until the process ends | The next owner runs the overflow before the first has crashed (reasoned from the first wrong guess above) |
| A stall in which the process uses CPU time | An overloaded host does that too (reasoned) |
| Memory growth while a turn or task runs | A blocked task runs for hours, and a host grows at every takeover (reasoned) |
| **Stacks grow by 16 MiB between two heartbeats, or memory by 128 MiB within one stall** | The same run: 2 evictions, no room isolated. All five faults in all four locations still cost one restart each. |

One run each. The two thresholds are reasoned from the cost of a copy, and were not varied.

## A turn that waits for a CPU

The turn timeout counted the ticks of the host's loop. A loop needs little CPU time, so it keeps ticking on a starved machine, and it also ticks while
the process of an isolated room is stopped. Go has no CPU clock per goroutine. The rejected options were reasoned, not built.

| Option | Verdict |
|---|---|
| The CPU time of the turn's thread | A goroutine changes threads, and a deadlock uses no CPU time |
| Subtract the wait in the kernel's run queue | It misses a stopped process, a paused virtual machine and Go's own run queues |
| A goroutine that spins, to measure what a turn could get | It adds load to a starved host |
| **The process's CPU time, divided among its runnable goroutines; the whole tick if it has none** | Chosen. It is sampled only while a turn outlasts a tick. A child process is measured from outside, by its threads |

Seconds until the timeout, with `--turn-timeout 1s`, a host on one CPU of a shared machine, and three runs each:

| Turn | Other busy processes on that CPU | Ticks | CPU time |
|---|---|---|---|
| Computes for 0.5 s | 5 | 1.08 to 1.11 | None; it finishes after 3.1 |
| Loops | 5 | 1.04 to 1.07 | 9.2 to 10.1 |
| Loops | 0 | 1.05 to 1.06 | 1.23 to 1.31 |
| Deadlocks | 5 | 1.08 to 1.09 | 1.35 to 2.16 |
| Deadlocks | 0 | 1.05 to 1.08 | 1.08 to 1.35 |

The estimate errs in the room's favor, because threads that wake briefly count as demand. A turn that has lasted for the timeout therefore gives up its worker, even if it continues.

*Wrong guess: Go's count of runnable goroutines suffices.* It passed a test that stops and resumes the host, but beside five busy processes the turn of 0.5 s still timed out
after 1.4 to 1.7 s. That turn makes system calls, and a goroutine that is preempted in one does not count as runnable. The kernel's count of runnable threads is now used too.

## Not covered

- A real group out-of-memory kill and systemd were not run. The tests use `--max-memory-bytes` and a PID namespace.
- A task's loop that often blocks is not detected. See [the loops outside turns](bugs/loop-on-a-handlers-goroutine.md).
- A crash that is not in the application makes suspects of whichever rooms were running, and of those that ran last.

## The first design: attempt markers

It was removed with its tests; 36ae850 has both.

### Options

| Option | Hosts lost | Cost to other rooms |
|---|---|---|
| Commit a marker before every turn | 1 | doubles the latency of every edit |
| Markers after one takeover | 2 or more | every ordinary failover limits its rooms to one turn per commit |
| Markers after two takeovers; fail any event found marked twice | 4 | fails the events of busy rooms that were marked at the same moments |
| The same, with second attempts run one at a time per host | 4 | 35 valid frames failed in 10 series of unrelated kills |
| **Four marked attempts, the last three after random delays** | 6 | none failed in 100 such series |
| Blame by the crash report (`debug.SetCrashOutput`) | 2 or 3 | none, but an out-of-memory kill leaves no report, and hosts have no disk |

The first two rows and the last are reasoned. A series is `TestUnrelatedCrashesFailNoEvent`: 100 rooms at 50 edits/s,
whose host is killed 12 times, 20 to 300 ms apart.

The fourth option shipped first. Its test had only crashes that the event caused, and I assumed that two others would
rarely hit one event. But with many rooms, some second attempt is nearly always in progress, so any kill convicted one.
The simulator (seed 132472 at cb7297c) and an independent check on real processes both found that.

The only evidence that separates a cause from a coincidence is that the crash follows the event wherever it is put in
time. The delays are uniform up to 0.25, 1 and 4 s. If a marker stays for 5 ms, unrelated crashes hit all three with a
calculated probability of 1.3e-7, for a room that has already lost six hosts at suitable moments. It grows with the cube of the
turn's duration: a turn of 0.5 s has up to 6%. The price is two more hosts, and a pause in the room that can exceed the
handoff deadline, which closes sockets with a retryable code. A crash during the delay does not clear a marker,
because two crashing events would then clear each other forever.

The first two attempts run 16 and 4 events at a time. With one event per commit, and every takeover remembered for a
minute, a second ordinary failover closed 49 sockets in one run: busy rooms missed the handoff deadline.

An overloaded fleet then failed 26 harmless events without any crash: commits took seconds, and hosts were evicted
repeatedly. The first fix counted an attempt only if the commit before it took at most 100 ms. While the store was slower,
a crashing event was never identified, and could kill every host.

### Slow commits

A marker that waits for its acknowledgment is exposed for a commit latency plus all the loads of a cold room. In an
overload that is most of a host's life, so a marker is no evidence.

| Option | Result |
|---|---|
| Scale the delays with the latency | Stops harmless rooms for minutes (reasoned) |
| Let the gateway or the controller tell crashes from evictions | Alarms have no gateway, and an out-of-memory kill looks like any other (reasoned) |
| Count every attempt, and wait for the acknowledgment | Fails valid frames in `TestEvictionsDuringSlowCommitsFailNoEvent` |
| Wait at most 25 ms, and keep the marker during loads | The same |
| **Wait at most 25 ms, and reverse the increment during each load** | None failed in 20 series of 12 kills at a latency of 1 s. A crashing frame takes 6 hosts at 20 ms, 150 ms and 1 s |

A marker need not be durable before the turn. It must only have left the process: the store applies a room's commands in
order, so the increment and its reversal are 25 ms plus the turn apart, however long both are queued. A lost marker costs one
host. From 16 takeovers on the host waits for the acknowledgment again, which bounds that at 19 hosts in
`TestCrashingFrameIsIdentifiedIfUnacknowledgedMarkersAreLost`, at the price of the old false positives for such rooms.
A host whose own loop is over 100 ms late postpones the attempt, where it used to run it uncounted.

The earlier test of slow commits killed each host in the step in which the turn ran. No host can tell that from a crashing
event, so it passed only because nothing was identified. It now kills hosts at random times while turns wait for the store.

That replacement also dropped the old test's other fault, a store that applies markers but no commit with data, as one below
its disk reserve does. The reversal shared the turn's commit, so it never applied. With 12 kills at random times, 366 of
3,200 rooms then failed a valid frame, and none had before. The reversal now has its own commit, and none fails
(`TestEvictionsWhileOnlyMarkersCommitFailNoEvent`).

**Fewer hosts.** With three marked attempts (delays of 0, 0.25 and 4 s), 100 series of unrelated kills failed 2 valid
frames, and none with four. The count stays at six.

### Retries

Events were first identified by stream and sequence number. When the handoff deadline closes the socket, an SDK resends
the frame under new ones, and the count started again. Events are now identified by content, markers last 5 minutes,
and a takeover count of two or more lasts a minute. A frame that returns after the 2 s of probation and has no marker yet costs a
seventh host (`TestCrashingFrameIsRecognizedAfterReconnects`).

The bound is per distinct event, and everything repeats when the markers expire.

### Constructors and alarms

A crashing constructor was unbounded, because opens with different paths are different events. Every attempt now also counts
against the room, until a handler returns. Six such attempts fail all its events, so a constructor costs 8 hosts, in the
simulator and on real processes. Surviving an event that ran no handler, such as the end of a stream without sockets,
must not reset that count: one follows each handoff timeout.

An alarm costs 6 hosts in both. Writing its test showed that an alarm which the maintenance queue delayed beyond the 2 s of
probation was never marked. Alarms and stream ends are now suspects for as long as the room has a takeover count, and the
first takeover is no longer forgotten while a replayed event still waits for its turn.

The takeover count is reset by a later commit, which a hibernated room does not make for that purpose, so a failover
costs no extra commits for idle rooms. The price is that such a room can accumulate takeovers, and is then slower for
2 s after the next one.
