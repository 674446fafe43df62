# Timers of scripts

**Problem.** In 0.6.0 a script's timers ran through the alarm of a hidden child. That used only the public API, and caused six bugs: [one lost confirmed edits](bugs/script-timer-of-discarded-child-overwrites-edits.md),
and [five more](bugs/script-timers-are-a-stored-child.md) came from storing a half of what lives in memory. [A slow neighbor](bugs/script-neighbor-ends-timers.md) also ended 311 of 1,455 timers.

**Decision.** The engine keeps timers next to the instances that own them, with an undo log per turn. The host gets only the next due time. Each callback is a turn of its own.

## Who owns a timer

The first idea was the object whose handler runs. But a root can call a child's method, which sets a timer with the child's `this`, and the reverse.
The first would outlive a restore of the child, which is the original bug. The second would end with a child that has nothing to do with it.

| Option | Why not |
|---|---|
| End a timer with any instance that its turn has used | Deleting a child would end the root's game clock |
| `getInstance` returns a proxy | It breaks private fields and `===` |
| **Wrap the prototype's methods at the first `getInstance`** | Chosen. Other classes pay nothing. A function in a field, and code after an `await`, still count for the calling handler. |

## After a crash

The plan was to store nothing. But the manual advises starting an interval in the constructor, and the stored alarm had restarted that after a crash. Without it, a game whose clients only listen would freeze.
Waking every room of a script after a takeover would defeat hibernation. So the room's header has one flag, set with the first timer and cleared at hibernation. It is not among the keys, so no copy has it.

## Neighbors

| Option | Why not |
|---|---|
| A runtime per room with timers | 2,000 such rooms with 4 MB of module data would need 8 GB, and each wake would load the script |
| Wait on the worker | A holder that waits for a page needs a worker to resume |
| Repeat the event after a delay | A neighbor with consecutive turns would starve the rooms that poll |
| **Wait in order, without a worker, for up to 4 s** | Chosen, for rooms with timers. Their edits now wait for a slow neighbor's turn. Other rooms still leave after 20 ms. |

A runtime that has exceeded a limit is still closed. The interruption skips `finally` blocks, so a library's current transaction could stay open, and the other rooms would give wrong answers.
Their loss is logged, and their constructors run again. The faulty room then gets its own runtime, so it does this once per host and ten minutes.

Waiting in order is fair by turns, and not by time, so [a room with consecutive long turns starved the others](bugs/slow-script-room-starves-its-neighbors.md). That room now leaves.

| Option | Why not |
|---|---|
| A room keeps the runtime for its whole batch | A batch has at most 4 ms of work, which is still too little per turn of 200 ms |
| The slow room pauses for as long as its turn took | It would halve that room's rate, although other cores may be free |
| The waiting rooms leave | That ends the timers of healthy rooms again |
| **The slow room gets its own runtime** | Chosen. It loses its own timers once. Turns of up to 20 ms do not count, and rooms waited for those in 0.6.0 too. |

## Cost

`go test ./script -bench .`, five alternating runs on 3 cores of a shared machine, in µs: the median and the range. They include `roomtest`, whose commits are free.
These also cover the [time limit](bugs/script-time-limit-counts-the-wrong-time.md), the [accounting of the heap](bugs/script-heap-is-miscounted.md) and the [corrected globals](bugs/script-globals-differ-from-the-standard.md).

| | 0.6.0 | Now |
|---|---|---|
| The whiteboard's edit in TypeScript | 28.0 (24.3-33.4) | 29.9 (23.1-31.3) |
| The same in Go | 5.6 (5.2-6.5) | 5.6 (4.8-6.4) |
| A turn that postpones a timer | 10.9 (9.8-11.7) | **14.3** (11.3-15.3) |
| A turn and the timer that it sets | 25.7 (24.0-30.8) | 18.1 (17.2-18.7) |
| A construction and a turn | 35.4 (21.4-44.0) | 19.8 (17.6-22.3) |
| A loop of a million steps | 105,000 (96,000-128,000) | 106,000 (91,000-146,000) |
| A new runtime, without libraries | 1,180 (960-1,260) | 1,210 (1,200-1,420) |

A postponed timer costs more, because its callback is freed in a call after the turn. On a cluster, a timer no longer causes a commit when it fires, or one every 4 s while it waits.
The comparison with workerd needs four server cores, and was not repeated.
