# A paused leader stopped all three replicas with a false "two histories"

**Found by** two model testers, on real processes: one under random faults, and one by reading the check.

**How it showed.** A store paused for 2 s after it had sent an entry, and before it had applied that. When it resumed, every replica of the shard stopped for good with
`the shard has two histories`. For the system shard, no controller was active from then on. Only `force-recover` ended it.

**Cause.** The successor committed the entry, and named it to the hosts with the old term and the old leadership's count of entries. The former leader got that evidence before any message of the new term.
It compared the count with its *applied* entries, and took its own lag for another history. The other replicas adopted the verdict without a check.

**Fix.** A leader judges only entries that are not after its applied one, by term and index. For any later entry it steps down, and a leader of a later term decides.
That replaces the rule for later terms, and loses no detection: an entry beyond the log is still missed, one election later.

| Rejected (reasoned, not built) | Why |
|---|---|
| Decide by the log if the entry is not applied | Two histories can reuse a term and an index, and nothing would repeat the check after the apply |
| Confirm the leadership with a read barrier first | A true second history would acknowledge writes during that round |

## The other durable verdicts

| Verdict | Its proof | Result of the review |
|---|---|---|
| Two histories, from a report or a snapshot's offer | Two committed prefixes that no log can have both of | Sound: lag changes neither prefix |
| Two histories, at a sole voter | A committed configuration that its own log lacks | Sound: only it can commit one |
| Two histories, from a peer's verdict | That peer's proof | Unsound if the peer runs 0.6.0; see below |
| Rolled back | A heartbeat of the current term names an acknowledged entry that the log lacks | Sound: only a later term truncates a log, and acknowledgments follow the sync |
| Log or state lost | A gap, or a record that does not continue the position | Sound |
| Removed | A quorum's durable configurations | Sound |

## Shards that 0.6.0 has stopped

Its record does not say why a replica stopped. Records and reports now have a trailing flag for a proven verdict, which 0.6.0 ignores. A verdict without it spreads only together with a conflicting prefix,
unless it is from a sole voter, which no other leader can replace. On disk, it makes a cold start wait for `confirm-disks`, and a replica whose peers serve simply catches up.

Discarding the old mark without an operator was the first plan. But the evidence of a true verdict can be a host's memory, and a controller syncs only the latest commit of each shard, so the upgrade's restarts would erase it.
`confirm-disks` asks for exactly the missing fact: that no old disk has served. Any evidence that remains stops the shard again.

## Why the simulator missed it

It would have noticed the outage, but its schedule did not produce it. The fault must begin in the millisecond between an append and its acknowledgment. No commit with data may follow in that shard
until a host has reported the old entry, which under load holds only for the system shard. And the evidence must arrive before the peers' messages, whereas a resumed process got all its messages at once.
The simulator aimed faults only at the steps of a handoff. The random tests of package `replication` never passed on acknowledged commits at all.

A new profile freezes a leader as its append arrives, and reconnects its peers last. Every seeded run now checks that no replica reports two histories, or damage without a disk fault, which the repair would otherwise hide.
With the stores of 0.6.0, 8 of the first 50 seeds of that profile fail. A first version, with freezes that overlapped and also began at random times, failed in 0 of 20.

**Tests.** `TestLeaderStepsDownIfItsSuccessorHasCommittedItsLastEntry` and `divergence_test.go` in `internal/store/replication`, and `TestStaleLeadersStopNoReplica` in `internal/lab/sim`.
