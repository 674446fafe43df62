# Rooms in TypeScript

**Problem.** Rooms for similar systems, and tldraw's sync server, are TypeScript. An earlier comparison of five engines chose QuickJS translated to Go, because it stops an endless loop and
an endless allocation without ending the process. It gave 47 µs per edit with 32 shared runtimes, and 2.4 ms to wake a tldraw room, against 55 ms and 2.4 MiB with a runtime per room. Nothing of that ran behind roomd.

## A turn that waits for a page

Storage reads are synchronous, so a turn that misses the cache is suspended in the middle of JavaScript, and holds its runtime. Only the last option was built; the others fail by argument.

| Option | Why not |
|---|---|
| The other rooms wait on a mutex | They wait as long as the store does. They also hold workers, and the suspended turn needs one to resume, which is a deadlock. |
| Several JavaScript stacks in one runtime | Another room would run in the middle of a synchronous function. Libraries keep the current transaction in module variables, and promise jobs have one queue. |
| Throw at a miss, load, and run the turn again | The first attempt has already changed the instance |
| **The waiting room leaves** | Chosen. An instance is a cache, so the room constructs it again in a free runtime. |

The same step contains a bad script: a failed runtime is closed, and each of its rooms leaves at its next turn. A room waits up to 20 ms for a neighbor that computes, and 0.5 ms for one within a call to Go.
If all runtimes are held, as in a mass wake, the pool grows, and closes the extra ones when their rooms have left. A cap would bring the deadlock back.

**The cost** was that timers ended for a neighbor's reason. A room with timers [now waits instead](script-timers.md).

## The engine's interface

`modernc.org/quickjs` cannot pass byte arrays, and calls Go through reflection. `internal/quickjs` therefore calls the translated C functions, and passes only copies.
A script knows an object or a socket as a number that is never used again, so a handle that it keeps cannot reach another room of its runtime.

**The time limit** first was a deadline on the clock. A host that is stopped for 2 s would then fail an innocent turn. Now at most 250 ms count between two checks.
Calls to Go were first excused entirely, so a loop of reads could have outlasted the host's own timeout. Then only those above 0.2 ms were.
The limit [now counts CPU time](bugs/script-time-limit-counts-the-wrong-time.md).

## Timers

The public API has no volatile timer. A task per timer would delay every drain, and sharing the object's alarm needs a reserved key in the user's storage.
A hidden child with its own alarm needs neither. It costs a commit per firing, and none for a timer that is cleared or postponed.
That was [the wrong model](script-timers.md).

tldraw delays its patches by 17 ms. A crash in that time would lose them while the socket stays open, so the example flushes them within the turn, and keeps chunks of large messages in storage.

## Measurements

`BenchmarkWhiteboardEdit`, one run on a shared machine: 31.5 µs per edit in TypeScript and 5.0 µs in Go, both with `roomtest`. A quarter of the script's time is in calls to Go, and a quarter in JSON.

[Performance](../docs/performance.md#rooms-in-typescript) has the comparison with workerd. The search's p99 was not monotonic: in one round 20,000 edits/s had 54 ms, and 12,700 had 63 ms. That tail was not traced.
At the limit, about 3.2 of the four cores were busy, as with rooms in Go. The first attempt measured nothing, because the script lacked the `get` of the generator's final read.
