# Events that crash hosts

**Problem.** Go cannot recover from a stack overflow. The event never commits, so its gateway replays
it to the next owner, and so on through the fleet. The host must find that one event among all the
rooms of the crashed hosts, which have the same takeover count.

## Options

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

## Slow commits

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

## Retries

Events were first identified by stream and sequence number. When the handoff deadline closes the socket, an SDK resends
the frame under new ones, and the count started again. Events are now identified by content, markers last 5 minutes,
and a takeover count of two or more lasts a minute. A frame that returns after the 2 s of probation and has no marker yet costs a
seventh host (`TestCrashingFrameIsRecognizedAfterReconnects`).

The bound is per distinct event, and everything repeats when the markers expire.

## Constructors and alarms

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

## Turns that never end

A turn timeout abandons the goroutine, and the host asks to be replaced. The last host does not,
because it could not hand over its rooms. Timeouts count ticks instead of elapsed time, so that a
stopped process does not blame the turn that was running.
