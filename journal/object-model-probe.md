# Verifying the object model from outside

Alarms, tasks, children, tags, sessions and deletion had only in-process tests, and the simulator's whiteboard uses
few of them.

## Design

A counter per feature can show a duplicate, but not who should have received a broadcast, nor whether an alarm belongs
to a deleted child. The probe's room instead logs every handler call in the same turn. A sequential model replays
the log, and each socket's sent and received frames must agree with it. The log alone would prove nothing, because a
lost commit loses its entries too; the comparison with what clients saw closes that gap. A new room every 3 seconds
bounds the log, and makes the audit and the deletion run under faults as well.

## Injected defects

Each was a one-line change to the runtime, not committed. Seeds ran from 1 until the probe reported a violation.

| Defect | Seed | Defect | Seed |
|---|---|---|---|
| an alarm runs twice after a move | 2 | a failed turn keeps its writes | 1 |
| hosts ignore `Activate` | 7 | frames run after a failed one | 1 |
| a task has two outcomes | 1 | a stream's end closes one socket only | 6 |
| interruptions are not reported | 2 | attachments are not reloaded | 1 |
| a session's count is not stored | 1 | a deleted room keeps its keys | 1 |
| a resume leaves the old socket open | 20 | gateways ignore tags | 1 |

`TestModelRejectsDefects` keeps ten such defects as a test of the model.

## Bugs found

- A closing socket received broadcasts that followed its `OnClose` (seeds 1 to 4; fixed independently).
- A stream that replaced an ending one lacked the auto-responses, so heartbeats reached the room (2 of about 70 seeds).
- A host whose clock was ahead stored the task check at its own time, which delayed interruptions by the clock's error.
  The room's next turn now corrects it. Deferred close events had the same flaw.

## Wrong guesses, and limits

- An alarm that seemed late after a clock step had in fact fired early, with a timestamp in the future. The check now
  takes the absolute age.
- A clock step expired sessions. The simulator allowed that at first, until it also failed 3 of 99 chaos runs. Expiry
  now needs 50 s on the monotonic clock of one owner, and the allowance is gone.
- The [crash loop guard](crash-loops.md) discarded an innocent close event after five takeovers in a row (seed 132472
  at cb7297c). The guard was redesigned.
- The probe sees a task's outcomes, not how often its function ran.
