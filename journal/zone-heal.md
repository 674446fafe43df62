# Recovering from a zone's cut on saturated machines

## Problem

When a zone heals, 115,000 of the slice's 366,000 clients reconnect, while the other zones' hosts still run all rooms. On some sets of
machines that closed 16,000 to 24,000 further sockets, which the cut had not affected. Packets are the limit: a machine's tunnel
carries 32,000 to 55,000 per second each way, depending on its processor, and a gateway machine needs 26,000 without any fault.

The goal is to serve 99.9% of the clients within 20 s, while open sockets keep within twice their p99. **It is not met.** The collapse is gone, but the
recovery takes 15 to 24 s, the p99 rises fivefold or more, and the slowest gateway machine can still close a few hundred sockets.

## One silent gateway ended the pacing of busy rooms

After a cut, healthy gateways made 32,000 to 43,000 writes/s per machine instead of 16,000, for the same frames. A room was exempt from its
[host's round](host-pacing.md) while its outbox held over 1 MiB, on the theory that such output fills its packets anyway. But one gateway that acknowledges nothing fills the outbox
in about 10 s. The exemption is deleted. In the test, a gateway then gets at most 10 writes for 90 edits, instead of 90.

**That alone did not prevent the collapse,** as the first row below shows.

## Join permits

Each row is one run of a timetable with only the cut. The first four ran on the same machines, as did the last two, which also have the changes below.
The p99s are those of sockets outside the zone, in ms, and were 70 to 100 before the cut.

| Least permits per loop; target delay | Closes outside the zone | 99.9% served after (s) | p99 in the first 3 to 4 s; afterwards |
|---|---|---|---|
| 16; 100 ms | 16,148 | 24.6 | 3,703; 4,719 to 7,274 |
| 2; 20 ms | 0 | 18.3, and 20.8 in busy rooms | 631; 152 to 203 |
| 1; 10 ms | 0 in the 29 of 36 generators with a result | Over 28 | 487; 145 to 217 |
| Always 1 | No result in time | Over 28 | |
| 3; 20 ms | 12 | 15.2, and 18.7 in busy rooms | 737; 352 to 492 |
| 2; 20 ms | 606 | 23.7 | 418; 266 to 2,195 |

The minimum decides, because the limit hardly leaves it. But two permits would be far too few for a loop that has a machine to itself. The slice has twelve loops
per machine and the full fleet two, so a machine's loops now share 36. With 48, two runs of the whole timetable needed 21.0 and 23.5 s, where 36 had needed 23.7 to 28.2 s.
That was reverted, because the [simulated heal](admission.md) then collapsed.

A join that timed out in the queue was told to return after 1 to 5 s, when the queue was often empty. It now returns after 1 s. That was not measured alone.

## Shedding packets

Neither change was measured alone, and the machines differed between the runs.

- **Presence waits for ten times the links' queueing delay,** up to 400 ms. It is 41% of the links' writes. The recovery took 28.2 s in the run before, and 24.9 s with it.
- **The gateways' pacing was inactive on the fleet.** It measured the queue only if a room needed more than one iteration of the loop, and each gateway has only 28 sockets of a busy room.
  It now also measures while the links queue. In a later run, the slowest machine wrote 13,000 times per second where the fast ones wrote 25,000. It still closed 912 sockets.

## Stores

- **A degraded store delayed the evictions.** It lets other replicas campaign first, even if the cut has left no quorum without it. The view that evicted the zone's hosts then took 1.1 s to commit,
  and 60,155 sockets of the other zones closed. That cause is inferred from the logs. It now campaigns at once in that case. In 48 simulated cuts with a degraded store,
  those with an edit above 0.9 s fell from 7 to 3. None of the seven later cuts on the slice closed such a socket.
- **A capped follower slowed its leaders.** Raft repeats a probe with up to 1 MiB of entries for each answered heartbeat, and each batch of reads causes one. A repeated probe now has no
  entries. A simulated follower received 8.1 MB of copies beside 5.5 MB of new entries, and now none. From 5 s after the cap, the slice's p99 was 1,278 ms before, and 61 to 129 ms in five runs since.
- Wrong guess: that a deposal is slow when the candidate lacks an entry. Letting the follower that refuses it campaign at once changed none of 48 simulations by more than 20 ms.

## Late Close frames

Four runs violated P5 in three to six rooms. The first trace of each was a Close frame after 2.2 to 2.35 s. A cut-off machine closes 24,000 sockets through one interface, but each of its twelve loops
allowed only for its own 2,000, plus 300 ms. Counting a loop as cut off when half of its sockets wait, instead of three quarters, did not help by itself. The slack is now multiplied by the loops
of the machine, which replaces the two constants for contention. None of the four later cuts had a late close as its first violation.

## Runs of the whole timetable

Each column is one run of `timetable-slice.yaml` on different machines, with the changes up to that point. None passed.

| | Pacing and permits | Stores | Presence | Fewer handshakes | Slack, probes, 48 permits | Stronger evidence of stalls |
|---|---|---|---|---|---|---|
| Closes in the plain deploy | 0 | 0 | 0 | 0 | 0 | 0 |
| Under the three caps | 0 | 0 | 0 | 68 | 0 | 21 |
| Outside the zone, in the cut; after it | 62,398; 0 | 0; 9 | 0; 0 | 0; 94 | 0; 0 | 0; 2 |
| In the final read | 9 | 121 | 4 | 0 | 13 | 0 |
| 99.9% served after (s) | 30.9 | 28.2 | 24.9 | 23.7 | 21.0 | 23.5 |
| Rooms that violated P5 | 6 | 3 | 3 | 4 | 1 | 0 |

This timetable is harder than a cut alone. The machine that was capped last is still in quarantine, so only five of nine host machines carry the recovery.

## What remains

- **The healed zone stays idle.** Its hosts had 1% of the rooms after 10 s and 13% after 20 s. Its gateways get only a third of the reconnects, so the others keep 1.35 times their sockets.
- **A saturated gateway machine keeps taking joins.** It reports that it is not ready, but the generator has no load balancer. Untried: such a gateway refuses joins after 1 s instead of 10 s.
- **Single sockets exceed the 2.2 s after a heal:** in three of the last four cuts, by up to 1.1 s. Two had been cut off from their gateway, so their outage may have been measured too short. The other nine
  rooms were in a run with a saturated gateway machine. The cause is not established.
- With two thirds of a gateway machine's CPU taken by a busy process, it closed 14,000 sockets in 20 s. That was before all changes above, and was not repeated.
