# Messages between rooms

**Problem.** A trial application needed mentions, workspace counts and quotas. Its outbox over HTTP took 129 lines and the gateway's secret on every host,
and it silently dropped a message after a restore had rewound its counter.

[Architecture](../docs/architecture.md#messages-between-rooms) describes the result. Unless they have a figure, the options below were reasoned, not measured.

## Identity

| Option | Verdict |
|---|---|
| A counter per pair of rooms | The sender keeps a record per receiver forever, and a restore rewinds it |
| **The sender's epoch and one counter per room** | Chosen. Whatever rewinds the counter raises the epoch. A receiver cannot see a gap in such IDs, so each delivery names its predecessor |

A receipt also has the cluster's ID. Otherwise a room that is imported from another cluster skips the messages of a sender whose epoch is lower here.

## Bounding the receipts

| Option | Verdict |
|---|---|
| Expire them by time | A sender whose shard is down for longer resends, and the message runs twice |
| The sender says when it has settled | That notice can be lost, so it needs one of the other mechanisms anyway |
| **The receiver reads the sender's shard** | Chosen. It wakes no sender and trusts no host. The same read decides whether a message may run without a receipt |

The first design used `OpLoad` alone. That is not linearizable, since a stale leader answers it, so an `OpInspect` precedes it. If the header's commit is no
later than the one in the delivery, the load is skipped. A new store operation was not needed.

The check also compares the sender's epoch. Without that, a restore makes a settled message pending again, and a paused host's old copy passes.

## Rejections

A receipt names one message. If 5 is rejected, the reply is lost, and the pipelined 6 runs, then a resent 5 is answered as handled and silently dropped.
A list of rejections would be unbounded. So after a rejection, the next message waits until the sender has committed its report, at about three commits per rejection.

## Restores

A message that is pending in a restored sender may have been handled, and its receipt deleted. Delivering it could repeat it, and discarding it could lose it silently.
It therefore runs only if a receipt proves that it is new, and is otherwise reported as unconfirmed, like an interrupted task.

Keeping a receiver's receipts through its own restore was rejected. A forced recovery cannot do that, and it would drop a message whose effect the restore has undone.

## Resuming

A timer alone, as for tasks, would pause a moved sender's messages until it fires, and would depend on the old host's clock. A flag in the header resumes them at activation.
The timer remains for a room without an owner.

The flag was first encoded after `Provenance`, whose own last fields are optional, so it was read as one of those. The test that kills the whole cluster found that. It now precedes them.

## The window

One batch in flight per channel would add up to a third commit to a message's latency, so channels pipeline. The window also paces a cycle.
These runs had 1,000 edits per second beside two rooms that returned 5,000 messages to each other. They took 4 s each, on 3 CPUs of a busy machine. Without the cycle, edits
had a p50 of 8.0 to 8.2 ms and a p99 of 11 to 13 ms, on 0.4 to 0.7 cores.

| Window | Edits' p50 | Edits' p99 | Server cores |
|---|---|---|---|
| 256 | 10.1, 12.6 ms | 33, 34 ms | 1.51, 1.75 |
| **64** | 11.1, 8.7 ms | 34, 23 ms | 1.18, 1.02 |
| 32 | 8.7, 8.6 ms | 14, 33 ms | 0.73, 0.82 |

The first guess of 256 let a cycle take over a core. With 64, one channel still carried 9,600 messages per second, and 32 would halve that.
No window removed the rise of the p99, whose cause was not isolated. A cycle through many rooms has one window per pair, so only the fair scheduling of turns limits it.

With 256, three runs at 10,000 per second had a p99 of 39, 51 and 45 ms for messages, and 23, 15 and 19 ms for edits. [Performance](../docs/performance.md#messages-between-rooms) has those with 64.
The median is twice an edit's in all of them, because each of the two commits waits for the loops' periods.

## Checks

400 seeds of the simulator verified 1.5 million messages with a window of 256. Three safeguards were removed by hand: the verification without a receipt, the wait for the sender's commit,
and the check before a receipt is deleted. The tests missed the third at first, because no sweep fell into the pause that they relied on. It now has its own test.

## Not done

- A room with a message that cannot be delivered commits every 5 s for its timer.

## A receipt from a later history

Suppose that all disks return to a copy, which the failure model excludes, and that an operator then imports a receiver from a later backup. Its receipt can exceed the IDs that the sender now issues,
so those messages count as handled until the receipt is swept, about 2 minutes later. A model tester found this by reading. It is not fixed, and `TestImportedReceiptFromALaterHistorySkipsNoMessage` expects the failure. Nothing records that rewind of the sender.
Comparing the send time with the time of the import would recognize it, but a fast clock could then run a message twice within the failure model.
