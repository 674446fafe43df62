# `dev` on a copy of a data directory stopped the original cluster

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** `dev` ran for 8 s on a copy, on other ports, beside the original. In 6 of 9 runs the original's rooms then stayed unreadable, with `the shard has two histories`. 697cb97 once lost an acknowledged write.

**Cause.** The copy has the original's cluster ID and node IDs, and its stored views have the original's addresses. Its nodes dialed those and were accepted, so the Raft groups mixed. Its launcher also deleted the original's growth records.

**Fix.** A launcher holds a lock on its cluster ID for as long as it runs: an abstract socket on Linux, and a file in the temporary directory on macOS. A second copy is refused before it starts a node or deletes evidence, whichever of the two is the original. On Linux it is also refused while a store of that cluster holds its shared memory, which covers a launcher of 697cb97.

Passing the stores their peers' addresses would not suffice, because the view in the system shard also directs the copy's hosts to the original's stores. Running both would need another identity in every handshake.

**Limit.** Nodes that are started by hand take no lock, and neither does a launcher of an earlier release that starts second. The lock for macOS is compiled, but has not been run.

**Cost.** Two copies cannot run at once, even after their views have different addresses.

**Test.** `TestCopiesOfADevClusterRunOnlyOneAtATime` in `internal/lab/e2e`.
