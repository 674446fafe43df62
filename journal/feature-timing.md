# Timing each feature

`go test ./internal/e2e/timing -bench . -benchtime 3x` runs 3 stores, 1 host and 1 gateway as processes. These runs
shared 14 cores with other work, at a load average of 70 to 150, and equal runs differed by a factor of 2 to 3. The
figures show gaps of an order of magnitude. They are not the product's speed. Each is a mean of 3 iterations in one
run. The second run also includes unrelated changes, among them the pacing of event loops.

| Feature | Sizes | First run | After the fixes |
|---|---|---|---|
| Joins of new rooms | 500, 5,000 at once | 2,266, 5,043 /s | 3,383, 2,968 /s |
| Joins of one 1 MiB room | 500, 5,000 at once | 79 /s, **failed** | 104, 136 /s |
| Join of an awake room | 64 KiB, 6.4 MiB, 64 MiB | 6, 72, 589 ms | 9, 117, 1,057 ms |
| Join of a hibernated room | the same | 10, 402, 2,277 ms | 22, 334, 4,995 ms |
| Join after a refused open | the same | 8, 168, 1,748 ms | 71, 250, 1,774 ms (see 3) |
| First edit after hibernation | 64 KiB, 640 KiB, 64 MiB | 4, 11, 31 ms | 6, 7, 12 ms |
| Cursor deliveries | 50, 500 sockets | 0.37, 1.2 million/s | 0.16, 1.6 million/s |
| HTTP requests to one room | 16, 160 connections | 1,427, 2,938 /s | 1,328, 4,711 /s |
| One edit | 100 B, 100 KiB, 1,000 KiB | 3, 20, 75 ms | 6, 18, 97 ms |
| One edit of a child | depth 1, 8 | 4, 3 ms | 9, 13 ms |
| Edits of one room | 5, 50 sockets | 17,600, 22,600 /s | 15,200, 11,100 /s |
| Scan of a log, 1,000 per page | 100,000, 1,000,000 entries | 0.5, 12 s | 1.0, 34 s (see 4) |
| Alarms due at one instant | 1, 500, 5,000 rooms | 7, 94, 693 ms | 8, 116, 508 ms |
| Refused write to a full room | 64 MiB | **940 ms** | 19 ms |

## Gaps fixed

1. **5,000 joins ended with `ping timeout`.** The ping waited behind the snapshot, and only a socket that blocked and
   drained counted as alive. Pings now go between fragments.
2. **A full room read itself on every refused write**, because the rollback discarded the measured size. Deleting an
   uncached range did the same. The size now survives both.
3. **A refused open discarded the instances**, so any URL below a large whiteboard made its next join a cold one. The
   default refusal now keeps them. The table's second run hit a peak of other load. Side by side, a 64 MiB join after a
   refusal cost 6.0 times a plain one before (2,565 and 426 ms), and 1.3 times after (1,161 and 920 ms). I rejected
   keeping instances after every `CloseError`: a handler may change its instance before it refuses.
4. **Each page of a load sorted all of the room's recent writes.** A sample now bounds the range to sort. In
   `BenchmarkScanRecentWrites`, 20,000 entries went from 270-299 ms to 38-82 ms, and 200,000 from 17.8 s (one run) to
   1.0-1.1 s. I expected this to explain the slow scan of a million entries, and it did not: side by side, that took
   10.3-12.9 s before and 9.9-12.8 s after.
5. **A paginated scan restarted at 64 KiB pages in every turn.** It now keeps its page size: 65 loads served 700
   requests of 1,000 entries. Side by side at a load average of 110, a million entries still took 22.1 s before and 20.9 s
   after, and 5.4 to 6.8 s at quieter moments. The 1,000 serial requests each wait for a commit and a blob read. Half
   of the turns' CPU time is B-tree searches.
6. **The pages of a long scan loaded serially.** The host now prefetches one. On loopback that gained nothing
   measurable: alternating cold 64 MiB joins took 570, 633 and 905 ms before, and 612, 605 and 591 ms after. I kept it
   because it overlaps a real network's transfer with the turn, which I did not measure.
7. **An idle host queried dead stores 25 times per second.** With two of three stores down it used 3.9% of a core, against
   0.9% when healthy. With a backoff to 5 per second, it uses 1.5%.

## Gaps that remain

- A cold join of a 64 MiB room still reads and encodes it in one turn, a page at a time. Only that room waits: another
  room on the host had a median edit latency of 3 to 8 ms meanwhile.
- A blob moves 128 KiB per round trip. The awake 64 MiB join took twice as long in the later build, about 2 ms per
  chunk, which is the period of loop pacing. I did not isolate the cause.
- During mass joins of a 1 MiB room, another room's median edit latency was 20 to 32 ms. Reducing the bulk link's
  window from 32 chunks to 8 or 2 changed that median from 6-14 ms to 5-10 or 5-7 ms, and joins from 190-412 /s to
  162-248 or 88-106 /s (two runs each). I kept 32.
- A room at its storage limit still measures itself once after each wake or move.
