# Tasks that stream, and outlast a deploy

## Problem

A trial application ran an AI agent in a task. Each deploy canceled its model call, because a drain moved every room at once.
A task also had only one result, so the application sent each token to its own room as an HTTP request.

The options below were compared by reasoning. Only the chosen ones were built.

## Streaming

| Option | Verdict |
|---|---|
| `Emit` posts to the host's loop, with a buffer per task | The simulator runs blocking work as one step, which must not wait for the loop. It also needs a byte limit, and a stream from isolated processes to the host. |
| `Emit` returns after the commit | A stronger promise, but one token per commit. A model can be faster than a commit across zones. |
| **The owner pulls one event at a time** (`app.TaskRun`) | Chosen. A step ends at the next `Emit` or at the result, and the next step starts after that event's turn. |

Order, backpressure and the memory bound all follow from one event per task. The host, the process of an isolated room and `roomtest` run the same steps,
and an isolated room's output never leaves its process. The cost is one round trip through the loop per output.

A failed `OnTaskOutput` could have been discarded silently, like a failed result. That would leave a gap in a stream, so `Emit` returns the error.

## Rooms that keep starting tasks

| Option | Verdict |
|---|---|
| Only wait for a moment without tasks | An agent's `OnTaskResult` starts the next call in the same turn, so that moment never comes. Each drain would use the whole timeout, and then interrupt a call. |
| Refuse `StartTask` during a drain | Applications would see deploys as errors. |
| Hold every new task until the room has moved | A user's call would wait behind another's, for up to the timeout. Tasks that wait for each other would deadlock. |
| **Defer a task only if no other runs** | Chosen. The room is then free to move, and the existing task timer starts the task 250 ms later. |

The timer runs on whichever host owns the room, so a failed move, an `undrain` and a crash need no case of their own.
A restore does: the lost history may have run the task. The record therefore has the epoch of its deferral, and a task is reported as interrupted once the epoch has leapt.

I had assumed that nothing relied on the epoch in which a task runs. The object model's checker did: it required a result in the epoch of its `StartTask`,
and rejected many of the simulator's seeds. It now makes an exception only for a task that was deferred, whose result must be in the epoch of its function.

In the simulator, 12 rooms each run a chain of six tasks of 4 s while three hosts are replaced. Each drain ends within 5 s, and no task is interrupted.

## The timeout

One deadline counts from the start of a drain, so new tasks cannot prolong it. The default of 60 s covers most model calls, and it is also what a task that never ends costs per host.
With the 600 s for downloads it fits the manifests' grace period of 900 s. The systemd unit has no stop timeout.

The controller lets only a third of the hosts drain at once, and a host that waited for its turn gave up after 25 s without a move.
A drain that waits for a task would have made it exit with all its rooms. It now allows the task timeout too.

## What is left

The view has one state per host, so a host that becomes slow after its drain has begun is not marked as degraded, and keeps waiting. It is still evicted if it stalls.
