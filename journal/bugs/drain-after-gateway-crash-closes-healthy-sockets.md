# A drain after a gateway crash closes healthy sockets

**Found by.** An independent tester, a model, which tested heavy load.

**How it shows.** A gateway crashes. Before its timeout of 30 s, 40 rooms broadcast 8 MB each, and their host is drained. The host misses heartbeats and is evicted. Most sockets on the other gateway close with 1013, including those of unrelated small rooms.

**Cause.** Each room retains up to 8 MiB of output for the dead gateway. `completeMove` in `internal/host/movesource.go` encodes it on the event loop, and neither the admission of moves nor the link's congestion accounted for it. The broken rule: a drain slows down instead of closing sockets.

**Fix.** A room with an outbox above 32 KiB keeps serving while the link to its target is congested, or while the stopped rooms' outboxes would exceed 2 MiB with its own (`internal/host/moveoutbox.go`).
Copying the outbox before the stop would need a new message. One outbox therefore still crosses during its room's pause, which for 8 MiB takes 2 s at about 4 MB/s.

**Cost.** Such rooms move one after another. In the tester's scenario no socket closed, and the slowest edit of another room took 163 ms.

**Test.** `TestDrainPacesTheOutputThatIsRetainedForACrashedGateway`. It shows the pacing, but not the eviction, because encoding takes no simulated time.
