# Counting mechanisms and time constants

**Aim.** 36ae850 had 54 control mechanisms by one count. Four general ones, for cores, packets, queues and machines, were to replace half of them. A later aim was 48.

**Result: missed.** Both counts are higher than ever.

| | 36ae850 | 0ee0df8 | 20d085e | After 8e28fb0 |
|---|---|---|---|---|
| Lines with a time unit | 177 | 212 | 197 | 236 |
| Control mechanisms | 54 | 59 | 63 | 72 |

The lines are those that name `time.Microsecond` to `time.Hour` in the roles, their libraries and the root package, without tests, test tools,
the command line, the SDKs and `yjs`. Seven of the lines that went after 0ee0df8 are constants that now derive from another.

```sh
git grep -E 'time\.(Microsecond|Millisecond|Second|Minute|Hour)\b' -- ':(glob)*.go' 'internal/*.go' \
  ':!*_test.go' ':!internal/lab' ':!internal/cli' ':!*/simenv/*' ':!*/storetest/*' | wc -l
```

The list below is of the last column, and model-labelled. Entries in bold came after 20d085e. A changed rule within an entry is not counted.
The list behind the 54 was not kept, so the two may divide mechanisms differently.

| Area | Count | Mechanisms | Gone since 20d085e |
|---|---|---|---|
| Cores | 9 | lanes, fair queue, batch limit, CPU reservation, spare processors, turn timeout, **inline jobs**, **time slices of an iteration**, **helper loop** | series of cheap jobs |
| Moves and wakes | 19 | limit on leaving rooms, copy window, idle-cache rule, target retry, view and handoff waits, contact probes, hibernation, cache eviction, handoff and stall deadlines, interleaving of gateways after a handoff, urgent blob reads, unlogged replies to queries, **work queue**, **constructor budget**, **reply wait**, **close slack**, **write check before a move**, **owner hints**, **prefetch and repetition of blobs** | work window, paced queue, move admission |
| Packets and queues | 17 | link window, credit, backoff, stream share, link priority, coalescing, lazy sends, keepalives, presence rounds, write scheduler, delay estimator, late-round hold, reader-lag throttle, socket backlogs under a shared input limit, **join permits per loop**, **cooldown of permits**, **pacing at the host** | limiter per host, late-link rule |
| Batching | 9 | send batch, pressure meter, loop pause, turn delay, proposal delay, log delay, checkpoint and compaction pacing, parking, GC pacer | |
| Paths | 8 | races, connect tests, shared relays, return to the direct path, replacement of stalled connections, busy-path exemption, link timeout, **dialing in advance** | handshake timeout extension |
| Machines | 10 | exit probe, lateness, contact guard, slow-host timeout, majority rule, overload hysteresis, degradation hold and ramp, **removal budget**, **lag reports**, **surge and backlog detection** | pacing of widespread evictions |

The gateways' [read period](wake-ups.md) and the stores' optional commit period came after this count.

Eight entries went and 17 came. Twelve of those replace nothing. The [queue for bulk output](zone-heal.md#two-faults-that-the-final-read-showed) came after that count, and makes 73.

**Why 63.** The attempt markers, `/proc/stat`, the join window, `incident` and the eviction budgets are gone. But parallel turns, relaying,
fan-out pacing and degradation are new, and each gained special cases on the fleet. The batching delays stayed, because
[removing them cost CPU or latency](batching.md).

**Machines, after stall evictions.** The pacing of widespread evictions, the limit on cascades and the token bucket are
[one removal budget](stalled-hosts.md#one-budget-and-the-quarantine), and the clients' lag reports are new. They made no older entry redundant. The exit probe
is faster, and the others prevent wrong evictions by the heartbeat timeout, which a host without streams still needs. That is a result of reading, not of removing them.

## Removing one at a time

At c8eb471, 24 rules were disabled one by one, each followed by its package's tests. Six of those that passed also had the whole simulator, and passed it too.

| Outcome | Rules |
|---|---|
| A test failed | Copies wait for a congested link; the wait for a view; the maintenance rate; the timeout for an unlisted host; the busy-path exemption; shared relays; the longer link timeout for a slow peer; the slow-host timeout; the minute after an overload; shedding by congested hosts; no activations during a backlog |
| None failed, but it is needed, and now has a test | Target retry: a drain would offer a room to a full host forever. The owner probe: without a controller, a gateway would never find a room whose source died after moving it. Recently evicted hosts count as unresponsive: controllers that lose hosts one by one would evict nearly all |
| None failed; deleted | The separate backoff for ends of streams, which permits cover. The minute in which a host that has shed receives nothing |
| None failed; kept without a test | The limit on leaving rooms, the copy window, the late-link rule, the stream share, the handshake timeout extension, the anticipation of a takeover, the check after an interrupted move, and the aging of background retries |

The last row's rules bound memory or latency at a scale that those tests lack, or were added after a failure on a fleet, so a pass is no evidence against them.

Reading found three more that another mechanism had made redundant: the [revocation of tokens](restart-evidence.md) with its wait, a host's probes of
random rooms, which the probe of the system room covers, and a shutdown's own timeout for the controller. None of the five deletions is a whole entry of the list above.

**Wrong guess: that the four general mechanisms had left many older ones idle.** Halving the count would mean giving up behavior, such as relaying behind
proxies or batching in the stores.

## The link layer's candidates

Each was disabled alone, after gateways had begun to report stalling hosts.

| Mechanism | Without it | Outcome |
|---|---|---|
| Late-link rule | Hosts with limited bandwidth recovered in 12 of 12 seeds, with the same median. Two seeds had 500 to 650 further closes, against one with 145 | Deleted |
| Handshake timeout extension | A slow handshake is repeated, and its test fails | Now part of every link's timeout, instead of an option |
| Stream share | 64 stalled rooms fill a link's window and block a quiet room | Kept |
| Busy-path exemption | A transfer that saturates its path is rerouted | Kept |
| Replacement of stalled connections | 400 lasting faults passed, but 5% loss on all routes evicted 48 hosts in 32 seeds instead of 14 | Kept |
| Handshake races | In `chaos`, two of three cuts between zones closed about 30 sockets, against none | Kept |

Connect tests were not disabled, because handshake races would then be the only test, which [sustained an overload](relaying.md#races-sustained-an-overload).
That leaves 7 entries for paths, and one fewer for packets and queues. The budget for futile races and the longer redial backoff are new rules within existing entries.

## Candidates in the host and in flow control

These look like duplicates. None was merged. The reasons are from reading and from the linked measurements, and not from new trials.

| Pair | Why both stay |
|---|---|
| The constructor budget's rate for wakes, and its count for moves | A count for wakes [delays edits or stops at one slow constructor](admission.md#one-queue-per-host). A move is measured a copy after its admission, so a rate would admit up to 256 slow constructors before it reacts. |
| Credit and reader-lag throttle | They already share one field of the protocol and one enforcement. Only their signals differ: the wait for turns, and readers that lag. |
| Link window and stream share | The window frees a stalled room's bytes at any later answer, so it bounds no memory. |
| Copy window, and the wait for a congested link | The first bounds one large room's bytes in the network, and the second the memory of 256 small copies. |
| Limit on leaving rooms, and the target's 256 moves | The target cannot limit offers that it never receives. |
| Maintenance rate and wake slots | Forgetting a gateway commits without a wake, and so holds no slot. |
