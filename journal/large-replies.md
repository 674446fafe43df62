# Large replies that survive their host

**Problem.** A reply above 128 KiB is a blob, of which only the host has a copy. Once the gateway had its marker, the query counted as answered, so a crash closed
the socket. So did the eviction of a host that could not send 128 KiB in 1.8 s. That caused the closes in findings 28 and 31 of the [independent check](independent-check.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Send replies of up to 4 MiB inline, so that the next owner repeats them like small ones | They would delay every room and confirmation on the data link, and any later turn of the room would log them on three disks |
| Withhold the marker's acknowledgment until the blob has arrived | Acknowledgments are cumulative, and the next owner can repeat a query only if no other turn has committed since. That fails in every active room |
| Copy blobs to a second host | Doubles their traffic, on a host that may be short of bandwidth |
| **The gateway prefetches the blob and repeats the query, as it does for an open** | Chosen |

That option had been [rejected for small replies](durable-effects.md#replies-to-queries), because the socket's later frames would overtake the query. So the gateway stops reading the
socket while it prefetches, and repeats only if all frames that it had already forwarded turn out to be queries. The final read of a benchmark sends several at once.
For that, outputs now name their query, in a trailing field that earlier builds ignore. The repeated frame is volatile, so its session does not count it twice.

A prefetch is limited in three ways, after which the reply is streamed as before:

- To the socket's output limit, and with all others to a quarter of the gateway's.
- To 1.5 s from the query's acceptance. The repeated query keeps its deadline, so a later repetition would only close the socket.
- To one repetition. A host at its memory limit discards each blob, and would otherwise run the query in a loop.

## Measured

In the simulator, 20 rooms with 300 KiB on four hosts got 100 reads per second. One host was limited to 2 MiB/s and failed 200 ms later, or was limited to 1 MiB/s until its eviction.
Each cell has the closed sockets of four runs, one for each host.

| Edits per second in those rooms | Fault | Before | After |
|---|---|---|---|
| 1 | Killed | 4, 0, 4, 6 | 0, 0, 0, 0 |
| 1 | Stopped | 4, 0, 4, 6 | 0, 0, 0, 0 |
| 1 | Slow | 0, 0, 5, 0 | 0, 0, 0, 0 |
| 100 | Killed | 1, 2, 6, 1 | 0, 1, 0, 0 |
| 100 | Stopped | 1, 2, 6, 1 | 0, 1, 0, 0 |
| 100 | Slow | 0, 0, 0, 0 | 0, 0, 0, 0 |

## What it replaced, and what remains

One `download` per socket now has the prefetch of opens and queries, and the only deadline for chunks. That replaced a timer for each blob that overlapped a handoff, and a second
deadline for the reads from a removed host. Reading from a removed host stays, for the blobs that cannot be repeated:

- Those of a turn that also wrote or broadcast something, of an isolated room, and HTTP responses.
- A reply whose socket had an edit in flight behind the query. Surviving that crash would need the blob in the log.
