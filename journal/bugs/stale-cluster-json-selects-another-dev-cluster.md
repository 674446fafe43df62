# `--data-dir` of a killed `dev` cluster acted on another cluster

**Found by.** An independent tester of backups, a model, on real processes.

**Symptom.** `dev --data-dir A` ended by SIGHUP and left its `cluster.json`. Cluster B started on the same ports. `delete --data-dir A` exited 0 and deleted B's room.

**Cause.** A command must verify that it reached the cluster that it was given. The file had only addresses.

**Fix.** The file records the cluster's ID. A controller's greeting names its cluster, and the client compares the two before every attempt of every request.
`bench --data-dir` checks once before its load. A file of an earlier release has no ID, and is accepted only while its `dev` holds `cluster.lock`.
The lock alone is no fix, because a tool may restart the nodes without `dev`.

A copy of a data directory has the ID of its original, so the file also counts only while `dev` or a store holds a lock in its directory.

**Cost.** With `--data-dir`, `status` fails after its timeout, with the reason, while the controllers have restarted and no store has connected.
It fails at once if neither `dev` nor a store runs; `--controllers` still works then.

**Test.** `TestStaleManifestDoesNotSelectAnotherCluster` and `TestStaleManifestDoesNotSelectTheClusterOfACopy`.
