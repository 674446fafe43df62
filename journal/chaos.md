# Faults on real processes

**Problem.** The simulator replaces the event loop, the sockets and the file system, and keeps most disk faults away
from Pebble, whose goroutines it cannot replay. Those parts needed faults too, in a command that runs without root.

## Design

These choices were reasoned, not measured against each other.

- **Proxies, not a firewall.** Each node advertises a proxy, which learns the dialer from the Hello and sees handoff
  messages. A blocked route holds bytes and the end of the stream, as TCP does. The first version accepted connections
  for a killed node. That hid `ECONNREFUSED`, the failure detector's fastest signal, so a kill now closes the listener.
  One difference from a real network remains: that refusal also crosses a partition.
- **A polled file for disk and clock faults,** not an HTTP endpoint, so that nothing remote can turn one on.
- **Rounds, not one random stream.** The simulator decides from the cluster's health whether a fault fits the failure
  model. Here that would make the schedule depend on timing. A round is planned from the seed alone, and the wait after
  it checks recovery many times per run. The cost is that no fault begins during a repair that outlasts its round.
- **No code is shared with the simulator's faults.** Each is a few lines against a different machine model.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| A flipped bit in a table stayed hidden while the cluster reported itself healthy. It was first read for the snapshot that a second damaged store needed, and every shard lost its quorum. | `--faults bit-flip --seed 1`, rounds 11 and 13. The simulator damages footers, which any read notices. | A scrubber, at startup and every 6 hours |
| With the scrubber, chaos still damaged a second store too early: the first looked healthy for the 1.4 s until its scrub found the flip. | `--faults bit-flip --seed 2` | `bit-flip` waits for the metric `roomd_store_scrub_passes` |
| `ENOSPC` on Pebble's `MANIFEST` ended the store with a panic. | `TestStoreSurvivesAFullDiskAtItsManifest` | The write waits for space. A failed sync is still fatal, because repeating one is unsafe. |
| 30 of 45 runs failed for lack of ports on machines whose ephemeral range starts at 16384. | The first runs on other machines | Local clusters reserve ports below 8000 |

Two multi-process tests had each failed once, and load was blamed. It was the cause of neither:

- `TestDrainEmptiesEveryHostButTheLast` waited a minute for a drain of the last host to print "Waiting", but the
  controller refuses that drain. The test was wrong, and had been corrected in 0397b7d.
- `TestForceRecoverRestartsShardsFromOneStore` called `force-recover` before the stores' first reports had arrived, so
  the shard seemed to have no leader and no replica. That was a real bug, fixed by 3a5a20c.

## Overload

Eleven clusters ran at once on 14 shared cores, at a load average near 300 and median latencies of up to seconds. Of 19
completed runs, one was the bit flip above. Two `single` runs closed sockets, and one `outage` run saw a pause of 2.56 s
against its limit of 2.5 s. All three failed in the same ten seconds, so the likely cause is a stall of the machine. No
safety rule was violated, and the limits were left unchanged.

## Removed safeguards

| Removed | Verdict | Faults |
|---|---|---|
| `output-gate` | P1 in 11 of 20 rooms | `kill-role`, `isolation`, 15 s |
| `deduplication`, `input-replay`, `outbox-replay` | P2 in 2, 11 and 5 rooms | `single`, 10 to 15 s |
| `gateway-fencing` | P3 in 2 rooms, and P2 in 2 | `broken-link`, 60 s |
| `child-ownership` | P4 in 14 rooms | `single`, 10 s |
| `handoff-deadline` | P5 in 12 rooms | `outage` with `kill-role`, 20 s, second seed |
| `replica-recovery` | P6 in 16 rooms | `stale-quorum`, first round |
| `store-epoch` | Not caught in the one run tried | `pause`, `isolation`, 20 s |

P3 was the hardest. Isolating or pausing a host was the wrong guess: its output waits for commits that never complete.
The old owner must keep committing while only its link to a gateway is held, so `broken-link` now pairs a gateway only
with a host. Old output that arrives before any output of the new epoch looks like a duplicate, and counts against P2.
In runs of 20 s, `broken-link` later missed with all of 10 seeds. `one-way-isolation` violated P3 with 2 of 2 seeds,
`delay` with 1 of 2 and `partition` with 0 of 2, so the test uses `one-way-isolation`.

`TestChaosCatchesARemovedSafeguard` accepts any of ten seeds, so it does not show that a fault exposes a removal reliably.
`TestDirectedFaultCatchesARemovedSafeguard` adds one scripted run for each of its four safeguards, and a control with the safeguard. It also catches `store-epoch`:
a proxy delivers a dead owner's commit just before the next owner's first one, which the store then acknowledges as a retry. A read before
that write hid the loss in the first version.
