# A few unreadable rooms kept clients from joining the intact rooms of their shard

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** About 20 of 600 rooms were in corrupt blocks, and clients had tried each once. None of 25 intact rooms accepted a join 15, 33 or 51 s later.

**Cause.** A gateway attributes a missing answer to the room's shard, which then gets [one probe at a time](../admission.md). A probe lasts until its stream's deadline.
The stream of an unreadable room can never end, so it requested permits indefinitely, and those streams took the probe in turn.

**Fix.** A stream whose permit has lasted for 1 s without an answer uses a second peer of its shard until the room answers (`shardPeers` in `internal/gateway/permit.go`). Its successor inherits that.
Those permits stall only each other. In the tester's scenario, all 25 rooms opened in each of the three attempts.

Two attempts with the same two peers failed `TestJoinsThatTimeOutCostTheHostNothing`; the first of them passed the tester's scenario. In both, any completed permit ended the stalls of both peers,
so each answered end admitted more joins to a host that committed nothing: 56 of 100 in the second attempt, where the test allows 24. Such a permit now ends only the stall of its own peer. A committed event ends both.

**Cost.** A stalled shard gets two probes per loop instead of one.

**Still open.** A gateway cannot tell a room's first missing answer from its shard's. If a second such room becomes the probe, the shard's joins through that loop wait until it answers, for up to 10 s per room,
unless another room of the shard commits an event of that loop. A slow `New` looks the same to the gateway: in one run beside two constructors of 4 s,
one of six other joins through their gateway waited until the first had returned, and none of six through another gateway did. Probes that expire [failed earlier](../admission.md#joins). A fix needs the host to report whether the shard answers.

**Tests.** `TestRoomsThatKeepFailingDoNotBlockTheJoinsOfTheirShard`. `TestFirstJoinsOfFailingRoomsDoNotBlockTheJoinsOfTheirShard` is an expected failure.
