# Whole-cluster simulation

## Problem

Each role had tests against scripted peers. Those cannot show that two authors read the protocol the same way, and
real processes give about one fault per second and no way to repeat a failure.

## Design

`internal/lab/sim` runs the production roles on `simenv`, with the benchmark's load generator and history checker and the
feature probe as clients. A seed draws the cluster's size, latencies and limits as well as the faults, so that
snapshots, eviction and hibernation are common. A third of the faults fire on a handoff message. A monitor decodes
every link and checks that epochs, commits and outputs fit one history.

Pebble runs for real, on its in-memory file system. Its compactions are not deterministic, so faults that draw random
numbers per file touch only the Raft log. Its own partial crash clone iterates over a map, so the simulator tears log
sectors itself. A test compares digests of all link traffic between two runs of a seed.

## Was it strong enough?

The first 1,500 seeds found nothing, which said little. Builds with one safeguard removed showed why: only 4 of the
10 were caught by the clients' history within 500 seeds.

| Missed | Cause | Change |
|---|---|---|
| Fsync, store epoch check, output gate | The monitor ended the run before a client saw the effect | The run continues after a violation |
| Replica recovery | Random faults almost never roll a disk back while the only other copy is cut off | A compound fault, `stale quorum` |
| Handoff deadline | Profiles that pause gateways or slow stores must allow long pauses | A profile with only host and controller faults, and a limit of 2.2 s |
| Gateway fencing | Output numbers and closing a removed host's link each mask it | The unsafe build removes all three |

All ten are now caught, and CI checks that. The new profile then found most of the bugs.

Seeds 200,000 to 299,999 (about 55 million edits and 1.3 million faults) had ten failures at 3a9260c and none at 5da03d0. The
stall rule was tightened after that run, on review. On real processes, 48 runs of `roomd chaos` passed at 3a9260c.

## Bugs found

| Seeds | Defect |
|---|---|
| 71153 | An owner that attached and died before any output restarted the 2-second deadline. The pause was 2.98 s. |
| 30614 | The first fix let an echoed cursor end the pause, although an edit still waited. |
| 130745 | The second fix let output for other sockets end it. The pause now lasts until the waiting events have committed. |
| 110429 | A socket that its gateway was closing got broadcasts from after its own close event, its own `leave` included. |
| 70686 | A controller kept reporting "ID in use" for a store that another controller had admitted. |
| 215839, 247759 and seven more | Alarms seemed not to fire after a clock step. At least five were the checker's error (below), but reading the code for them showed that a timer set under a slow clock could be up to an hour late. |
| 132472 | After five takeovers in a row, the crash-loop guard discarded an innocent close event (crash-loops.md). |

## Failures that were the simulator's

A model that had not written these changes reviewed each one.

- A client of a powered-off gateway never learned of it, because the model had no TCP keepalive. The review found that
  the real dialer had keepalive off too, and turned it on.
- The monitor did not know that an acknowledged transfer confirms the commits before it.
- Seed 140223: an attached owner stalled for 0.9 s, made a little progress and then failed. A slow owner is not a
  handoff, so such a stall of the room's own host is deducted from the pause. The limit did not change.
- Seed 284607 showed two gaps in that accounting: overlapping isolations, and a stall that only keepalives followed.
- Stalls were then still recorded per room and confirmed by any attached link. They are now per stream, and count only if
  the socket's own attachment began before the stall and survived it. Seeds 300,000 to 302,499 pass with that rule.
- The probe took an alarm for late when a host's clock had been about 10 s ahead. It now also compares epochs.

## What it cannot find

Virtual time has no CPU. The turn timeout that counted time in the run queue, the drain pacer that collapsed under
noise, and the evictions of overloaded hosts all appeared only on real machines (fleet.md). Nor did it repeat `init`,
which is how the independent check lost writes (independent-check.md).

## 100,000 seeds at 7421278

Two failed, both through the check of unattended alarms. In seed 68452 a resumed gateway delivered an old `delete-alarm`
after the check had set its alarm; the check now starts again. In seed 90218 the alarm fired while a clock was 10 s ahead,
which gave it a time 0.6 s after the later request's; any such time now counts as earlier.

## After relays, credits and workers

38,400 new seeds, and 9,600 of the profile `lasting`, ran at 0ec5333. None violated a promise. Two failed:

- **2046641** left a replica behind for a whole term. Its stale append responses arrived in the batch that elected the leader, so Raft
  requested a snapshot before the leader had a record of that follower. The leader now reads the need from Raft's progress at each tick.
- **2013522** closed four sockets under the profile `single`, and is not fixed. A host that had just paused got an extended
  timeout, and was evicted 1.05 s after it lost power. Another host paused 0.2 s later, probably before the same handoff had ended.

## Seeds with the oracle for lasting faults

At 2b313ff, 100,096 new seeds and 25,024 with a lasting fault had three failures, and none lost or reordered data:

| Seed | Failure | State |
|---|---|---|
| 7042802 | An alarm did not fire | The probe's error: a late command had deleted the alarm's object. Fixed and reviewed |
| 7002400 | After a copied disk's repair, one store was lost and all others restarted. A shard had no leader 3.3 s later | A removed leader transferred to a new replica that did not know its promotion to be committed, which cost 700 ms. The commit index now precedes the transfer |
| 7064076 | In a one-way cut between zones, a socket closed after 2.002 s | A gateway [noticed the cut late](relaying.md#a-quiet-link-under-a-one-way-cut). Probes now carry receipts |

Seeds 7570650 and 7580545 then received a cursor twice. A value that was decoded from a socket's backlog had overwritten one that was being sent.

At 1d0e2a2, which fixed that, 102,400 seeds from 8,000,000 and 25,600 with a lasting fault had three failures:

| Seed | Failure | State |
|---|---|---|
| 8016393 | A cut began between a link's connect and its Hello. The link never became overdue, and three sockets closed | Its tolerance had grown with the age of the handshake. Fixed |
| 8068972 | A full disk postponed three `OnClose` calls, and then their object was deleted | `Delete` now runs them. 36ae850 dropped them too |
| 8020540 | The linearizability search exceeded its budget for two keys | It passes with 64 times the budget, which is unchanged |

At ee1faf7, as many seeds from 9,000,000 had three failures. None lost or reordered data:

| Seed | Failure |
|---|---|
| 9032149 | A partition began 7 ms after a store had received a move's transfer. The target served the other side. The source lacked the reply, and kept confirming its membership without reporting an outage, which counts only beside an active controller. A socket stayed open for 2.17 s of that handoff, until its client left. Fixed: in a store outage, a host confirms no time after an unanswered transfer. That also covers sockets that only receive, but can close those of the host's other rooms |
| 9018561, 9063969 | With 5% loss, a gateway got no answer for a stream for 1.15 s, during a series of at least three moves of its room. Two sockets closed, and one. [Fixed](#two-seeds-with-late-redirects) |

In each of the last two runs, about 90 of the seeds for lasting faults injected none.

## Removing the gateway's fence on real processes

Ten seeds of `one-way-isolation` once showed no P3 violation without the fence, and neither did six more runs. Cutting a host from the gateways
200 ms before its other links gave 3 of 10 seeds, but those repeated in only 4 of 18 runs. With `delay`, seed 4 showed it in 5 of 10 runs, and
seed 5 in 6 of 10. Repeating those two seeds for up to 20 runs was slow, and could still miss.

The first `takeover` profile held all of a host's output for 20 messages, killed the host, and released the output after 100 messages of others.
That left several things to chance: the host could own no busy room, the gateway could replace the silent link and so never read the held bytes,
and a stale cursor could violate P2 first, which ends the checks of its room.

The proxy now holds one message that acknowledges an edit, and passes on one byte of it per 50 ms, so that the link stays in use. It releases the
rest when the gateway has acknowledged an edit of the next epoch on that stream. With three such clusters on two CPUs, every room
with a complete takeover violated P3, in 11 of 12 runs. In the twelfth, the only takeover timed out on that starved machine. A run reports that, and the test is
decided by its first run with a complete takeover.

## Directed faults for rare safeguards

The search for a seed that exposes a removed `fsync`, log mark or lineage token needed 700 to 1,400 seeds, and 48 minutes on 8 CPUs. The gateway's
fence needed 238. Any change to the roles moved those seeds. Each now has a scripted fault under the same load generator and checker, which takes under
a second. It must violate its promise without the safeguard, and none with it. Both held for all of 40 seeds.

Two first versions were wrong. Without any sync, a power loss also erases the shards, so the cluster never serves again and clients see no
violation; the scenario now writes the log back once. A run that continued after its violation took 4 minutes, so it now stops there.

## Two seeds with late redirects

Seeds 9018561 and 9063969 passed once the [deadline rule](handoff-deadline.md) had changed, but any change alters a seed's execution. Their traces at aa4d36d show two causes.

| Seed | Trace | Cause | State |
|---|---|---|---|
| 9018561 | A redirect arrived 1.03 s late, and the next attach 0.54 s late. The owner answered, but its reply to two edits took another 0.2 s | The 2 s lasted until the waiting frames had committed, although the socket had received acks meanwhile | Fixed by that rule |
| 9063969 | A redirect arrived 0.55 s late, after two further moves. The gateway attached to a host that had transferred the room 0.17 s earlier. That host asked the store for the owner, on a link that lost packets, and answered after 1.15 s | A former owner forgot where it had sent the room | Was still there. A host now keeps that route for 2 s |

`TestSlowCommitAfterASlowHandoffClosesNoSocket` and `TestFormerOwnerRedirectsALateAttachWithoutTheStore` script them. Both fail at aa4d36d, and the second also
failed with the new rule. A longer deadline was no option, because the socket really had no owner for 1.9 s.

## Copies, migrations and restores in one run

The seeds of messages and of copies ran apart, copied only roots, and had no migration and no operator. So they could not find a child's copy that took a part of its source, or a restore that discarded other rooms' messages.
`RunRestores` combines them. It stores rooms under one schema, restarts the hosts with the next, and restores children from rooms that are staging or migrating, while an operator begins and aborts restores.

| Check | Seeds 1 to 6 on release 0.6.0 |
|---|---|
| A handler sees all entries or none | 4 fail |
| A source that exists is found | 6 fail |
| No message is unconfirmed without a rewind | 6 fail |

The operator sends the store commands itself, because the real client blocks on goroutines. A mistake in that client's own order of steps is therefore left to the tests on real processes.
