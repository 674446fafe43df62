# Telling a late link from a lost owner

## Problem

A gateway learned that a room still has its owner only from the data link to that owner. When the link stalled for 2 s, it closed every socket on it, although the owner was alive and no handoff had begun.
The controller therefore had to classify every stall within a second. Three runs of the fleet closed 2, 100 and 774 sockets in the deploy, and each was answered with more rules for eviction.

## Options

| Design | Result |
|---|---|
| The gateway trusts its view: no takeover has begun while that lists the owner | Breaks P5 in four ways: a drain or a move behind the stalled link, a stall just after a takeover, output that has already waited 8 s at the host, and a new epoch after a full disk, which needs no view. 134 of 950 cases failed. |
| The controller relays a host's confirmation, and the 2 s count from the later of both paths | At most 9 closes in the five faults below. But a socket can wait out a stall and then 2 s of a handoff, which lengthens a limit. One move also ended all confirmations of its host for 10 s. |
| **A relayed confirmation only suspends the deadline, while it is under 0.5 s old** | Chosen. No deadline moves, so a stream that is past its 2 s closes as soon as the evidence ends. |

The first two rows are from a model's earlier prototypes.

- **A claim lists the rooms that moved,** as up to 128 hashes of 16 bits. A host of a large fleet sheds several rooms per second, so a flag per host would rarely be set.
- **The host dates its claim** by a lower bound on the controller's clock. If the controller estimated the host's clock instead, a lasting queue would make claims look fresh.
- **The gateway asks** for the hosts whose confirmations are 0.6 s old, so a healthy cluster relays nothing.
- **Evidence is always somewhat old.** A handoff can begin up to 0.5 s before a long wait ends. Only a lease would exclude that, and it would delay every eviction and move by as much.

## Closes

The simulator has 12 hosts on 6 machines, 18 gateways and 4,500 sockets. Each figure is one seed. For an empty removal budget, `removalBudget` was patched to refuse everything.

| Fault | Before | After |
|---|---|---|
| Three machines' writes to gateways take 2.5 s, for 1 s | 98, 133, 155 | 0, 0, 0. In ten seeds, 10 in all. |
| One machine's do, with an empty budget | 0, 0, 44 | 0, 0, 0 |
| They do for 4.5 s, the machine is evicted, and one gateway's round trip rises to 0.7 s | 24, 44, 42 | 40, 43, 31 |
| The same with an empty budget | 250, 229, 339 | 42, 43, 31 |
| One machine has 20% loss and 120 ms each way for 12 s, with an empty budget | 74, 267, 1. In ten seeds, 777. | 16, 357, 118. In ten seeds, 658. |

**The third and fifth rows gain nothing.** Their heartbeats are as late as their links, so no evidence is fresh. With a limit of 1 s instead of 0.5 s, an earlier build closed 8, 11 and 8 in the fourth row,
and 0, 0 and 27 in the fifth, where it had closed 0, 0 and 46. The third did not change. That was rejected, because a handoff could then add 1 s to a stall.

On real processes, with two loops per gateway, proxies held all bytes of the hosts' data links for 3 s. All 30 sockets closed in each of three runs before. None closed in six runs after, three of them under the race detector.

## Checks

`go test ./internal/lab/sim -run ChangesBehindAStalledLink -stall-case-stride 1` runs 950 cases, in which the owner is evicted, killed, degraded, drained or told to move its rooms behind a stalled link. None violates a promise.
The default runs every 23rd. Each of these changes fails a test in `stalledlink_test.go`: ignoring the moved rooms, the age of the evidence, the output's wait at the host, or the time just after a handoff.
Two further safeguards are within the checker's 0.5 s, so only `TestLongLinkWaitEndsAtTheFirstSignOfAHandoff` covers them: a detach and a new epoch end the wait at once.

## Cost

`BenchmarkRelayConfirmations` has the controller's work for one heartbeat of a gateway, with 300 hosts. It ran on shared cores. The last column is calculated for 180 gateways with ten heartbeats per second.

| Hosts that the gateway asks for | Time | Reply | The controller's load |
|---|---|---|---|
| None | 0.6 µs | No further bytes | None added |
| Six, each with 70 moved rooms | 8 µs | 1.3 KB | 1.4% of a core, 2.4 MB/s |
| All 300 | 69 µs | 3.0 KB | 12% of a core, 5.4 MB/s |
| All 300, each with three moved rooms | 83 µs | 5.7 KB | 15% of a core, 10 MB/s |

A reply has at most 1,024 hashes. A host's heartbeat and its acknowledgment each grow by about 12 bytes, and the heartbeat by up to 3 more per moved room. A stream has 16 more bytes.

## What remains

- **A late eviction or a drain closes the sockets that are past their 2 s,** idle ones too, because the gateway cannot know whether they lack output. A claim that also listed the rooms with undelivered output could advance the deadline of all others.
- **Late heartbeats end the wait.** The evidence is up to 0.25 s old without any delay. The fleet's read of all rooms delayed heartbeats by 950 ms, so this design would not have helped there.
- **Thousands of sockets can lose their evidence at once,** and closing them takes 40 µs each. That time comes on top of the 0.5 s.
- No rule for eviction has been deleted. Reporting a lost link's lag for longer [caused late evictions](bugs/dropped-link-erases-its-lag.md).
