# With 4,096 shards, an emptied store is not restored

**Found by.** An independent tester of repairs, a model, on real processes.

**Symptom.** Three stores shared four CPUs of a busy machine. One replaced a corrupt database, or restarted with an empty directory. With 4,096 shards, at most two of its
replicas were restored in 60 s, and no run was longer. 697cb97 restored two in 45 s. With 1,024 shards, 803 were restored in 5 s. The shards kept serving from two replicas.

**Cause.** This is from profiles and the code, and no patch has confirmed it. `measureFollowers` requests a heartbeat on every tick for each shard whose follower makes no progress.
That saturates the leaders' event loops and delays their links, which probably ends the transfers of snapshots.

**Fix.** None; the bug is open, and no fix was tried. A follower that needs a snapshot could get one heartbeat per `peerTimeout`.

**Test.** None. The stall depends on CPU time, which the simulator does not model.
