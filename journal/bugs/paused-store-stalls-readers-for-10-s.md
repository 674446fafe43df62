# `list` failed if one store was paused

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** `list` and `largest` timed out after 10 s, although the shards had new leaders after 0.5 s.

**Cause.** A reader waited for the old leader's link to time out, which left no time for a retry.

**Fix.** A reader that has waited a second for a reply leaves its store if the status names another leader.

**Cost.** A slow former leader can cause a repeated snapshot.

**Tests.** `TestReaderLeavesASilentStoreForTheNewLeader`.
