# Failed leadership transfers left shards without a leader

**Found by** a run of the full fleet, in the logs of its stores.

**Symptom.** Some shards went through 41 terms in 15 s, and 1,070 sockets closed after waiting for 10 s.

**Cause.** An optional transfer must not keep a shard unavailable. The pause between two transfers belonged to one leadership. A target whose packets queued ended that leadership without keeping its own, and the source won again and transferred at once.

**Fix.** The pause now outlasts the term. A replica that leads again within 3 s of its transfer waits for 2 s, and twice as long after each further failure, up to 16 s. A store that must give up its shards, as when it stops, does not wait.

**Cost.** A degraded store leads for that long, unless a healthy quorum deposes it.

**Tests.** `TestShardKeepsALeaderWhileItsTransferTargetCannotWin`. [The run's analysis](../fleet-recovery.md) has the figures.
