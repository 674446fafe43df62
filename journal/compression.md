# permessage-deflate from shared segments

Every browser offers `permessage-deflate`, and release 0.5.0 declined it, so a join downloaded its board as plain JSON.
The goals were a third of that size or less, no memory for an idle socket, and at most 10% more CPU time in `hot-room`.
[Performance](../docs/performance.md#compression) has the results.

## No context takeover

With context takeover, each socket needs a 32 KiB window per direction, against about 2 KiB for a whole idle socket, and a broadcast must be compressed once per socket.
Without it, small edits gain nothing: 512 bytes of shapes shrink only to 67%, in 13 µs. I began with a threshold of 512 bytes, and raised it to 1 KiB after that measurement.

## Output

A *segment* is DEFLATE data that refers to nothing before it and ends on a byte boundary, so segments can be concatenated. That solves three problems:

- The `roomd.v1` prefix is a stored block of 6 bytes, so sessions and plain sockets share the rest.
- Each chunk of a blob is one segment. A cache finds segments by room and content, so the chunks that snapshots share are compressed once.
  Keying by the host's slot would have needed no hash, but would miss snapshots below 128 KiB, which arrive inline.
- Such a snapshot is split from its end at a multiple of 4 KiB, because its header differs per socket and has no fixed length.

The first socket that needs a message starts its compression. A room without such sockets thus does no work, and needs no count of them.
That socket also starts the jobs of its later messages. Otherwise it would advance by one large message per visit.

The levels of klauspost/compress 1.20.1 gave these results for 64 KiB of shapes (`BenchmarkCompressShapes`, one run each on a busy machine):

| Level | 1 | 3 | 4 | 5 | 6 | 7 | 9 |
|---|---|---|---|---|---|---|---|
| Size | 24.5% | 23.7% | 24.3% | 22.2% | 21.7% | 21.7% | 20.6% |
| MB/s | 157 | 133 | 90 | 82 | 58 | 39 | 15 |

I first chose level 3. But the codec was 64% of a gateway's profile in `json-boards`, where nearly every segment is edited between two joins.
Side by side on three CPUs, at 30% of that workload, the gateway used 1,399, 1,589 and 1,197 µs per edit at level 3, and 1,163, 1,295 and 1,028 at level 1. So it is level 1.

I did not tie compression to CPU pressure. A gateway at a high message rate has that pressure all the time, and would never compress.

## Input

The decoder collects a compressed message whole, and the library inflates it in one call. Inflating as bytes arrive would need a goroutine and a window per unfinished message, because the library pulls its input.

The inflated size is unknown until the end. Reserving the type's limit would let one 1 KiB message take 128 MiB of the budget. So the first job reserves `--max-frame-size`, and only counts beyond that.
A larger message is inflated twice, and a bomb never gets more than the first reservation.

A message that waits for a job is the head of its socket's backlog. The rules for a drain, a lost connection and a half-close then apply unchanged.

Size does not bound the time of inflation, because every block can declare new Huffman tables. The loop therefore measures its own time, and leaves a costly socket to the workers.

On a real cluster, one client sent a 1 MB frame that inflates to 1 GB, and reconnected, 255 times in 4 s. The refusal took 4.5 ms at the median and 15 ms at most.
Another socket's edits in that room had a p99 of 7.4 ms, as they had without it. That is one run, on three busy CPUs.

## Clients that do not offer it

The commits before and after the change ran a tenth of `hot-room` side by side on three CPUs. The gateway used 788, 740, 778 and 688 µs per edit before, and 781, 757, 778 and 677 after.
On 32 cores, all servers used 2,427, 2,314 and 2,294 µs before, and 2,388, 2,305 and 2,401 after. The p99 there rose from 56-70 ms to 91-207 ms, but those runs also waited five times as long for stolen CPUs,
beside a compressed `json-boards`. Side by side it was 111, 65, 26 and 30 ms before, and 135, 68, 28 and 28 after.

An idle socket's RSS was about 90 bytes higher with the offer, and 35 of those appeared before the change too. The live heap of 5,000 simulated sockets differed by 4 to 7 bytes each.
The offer was parsed twice per handshake in the RSS runs, and is now parsed once.

## What failed

I ran all gateway tests with every client offering compression. That found two defects which the new tests had missed:

- A socket that waited for a job counted as a slow reader, because that rule assumed that only a full connection leaves output queued.
  A socket now sends the original from three quarters of its output limit, and a lost connection compresses nothing.
- The 16 KiB limit on the messages before a token counted compressed bytes.

The other failures in that run were tests that block a connection with a repeated byte, which no longer fills it.

## Node's built-in WebSocket

In a rolling restart of gateways, 3 of 14 transfers of a TypeScript client with large messages ended with 1006, although the gateway had sent `x` and its Close frame.
That client used Node's own WebSocket, undici. It inflates asynchronously, and reports 1006 as soon as TCP ends, without parsing the rest.
With 20 replies of 2 KB or 200 KB directly before a close, all 40 sockets on Node 22.22 and 24.16 lost replies and the close code. Without compression, none of 20 did on Node 22.

| Option | Result |
|---|---|
| End TCP only after the client's Close frame, or a timeout | Not built. It would protect any such client, but a closed socket would have to keep parsing input, and a gateway's exit would have to wait. |
| Tell users to install `ws` | Programs that worked with 0.5.0 would still break. |
| **Decline the offer of the user agents `node` and `undici`** | They behave as with 0.5.0, and get no compression. A client that sets another `User-Agent`, or whose proxy does, is not recognized. |

## What was tested against

The tests use Chromium, `ws`, y-websocket, Hocuspocus, gorilla and coder/websocket. Python's `websockets` passed once, with every value of `server_max_window_bits`.
The Autobahn suite, Firefox and Safari were not run.
