# `init` created an empty cluster beside the last copy of the data

**Found by** a model, on real processes, while it checked whether a store serves empty rooms after renaming a database that it cannot open.

**Symptom.** Both identity files of the only store were damaged. The store renamed its log and its room state, `init` created a new cluster, and a room that had data opened empty. `dev` runs `init` at every start.

**Cause.** A store without an identity accepted a bootstrap order like an empty one. A store that keeps its identity and renames only its database was already safe: its shards wait, `init` changes nothing, and `force-recover` is refused.

**Fix.** A store that belongs to no cluster refuses a bootstrap order while it has renamed files, and names them. It still joins an existing cluster.

**Cost.** The operator must move those files away to start over.

**Tests.** `TestStoreJoinsNoNewClusterBesideRenamedFiles` and `TestSoleVoterServesNothingAfterRenamingADatabaseThatItCannotOpen` in `internal/store`.
