# A drain after a gateway crash closes healthy sockets

**Found by.** An independent tester, a model, which tested heavy load.

**How it shows.** A gateway crashes. Before its timeout of 30 s, 40 rooms broadcast 8 MB each, and their host is drained. The host misses heartbeats and is evicted. Most sockets on the other gateway close with 1013, including those of unrelated small rooms.

**Cause.** Each room retains up to 8 MiB of output for the dead gateway. `completeMove` in `internal/host/movesource.go` encodes it on the event loop, and neither the admission of moves nor the link's congestion accounts for it. The broken rule: a drain slows down instead of closing sockets.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Count retained output in the admission of moves, and transfer it paced, before the room stops, like the cache.

**Test.** `TestDrainPacesTheOutputThatIsRetainedForACrashedGateway` is an expected failure. It shows the missing pacing, but not the eviction, because encoding takes no simulated time.
