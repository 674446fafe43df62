# A benchmark's setup got no join for 40 s, and its last refusal was a 503

**Status.** Open. The cause is unknown, and no attempt reproduced it, so it has no expected-failure test.

**Symptom.** One of three runs of `bench/run.sh gateway-upgrade --warmup 4s` on 210b023ae failed before its first restart:
`only 6106 of 11898 sockets joined, and none for 40s`. The last dial had got status 503. Other clusters ran on other CPUs of the same virtual machine. The logs are lost.

**What the message shows.**

- The refusal lacked the header that marks a gateway as unready, because the generator words that case differently.
- The generator had one loop, so 32 clients that cannot join stop it. Each retry goes to a random ready gateway, so one faulty gateway cannot cause that.
- Over 3,300 of the joins were into existing rooms, so the preload had largely ended. The plan has no large room at that position.
- The error is that of the first generator to fail. The other two may have stalled as well.

## Every 503 for an upgrade

| Reason | Can it last without load? | Fits? |
|---|---|---|
| The gateway drains, or is not a member | Until it exits, or a view lists it | No: marked as unready |
| The gateway is degraded | The refusal outlasts the overload level on purpose, until the controller returns the gateway to service. At most a third are degraded. | No: marked as unready |
| The gateway's socket limit | Yes, while its sockets stay open | Only if five gateways took almost no client. One gateway with 20,000 descriptors holds 18,000 sockets, which is about three times 6,106. We found no way for five to stay unready. |
| The socket limit of a room, an address or a subject | Yes | No: far above 500 sockets, or not set |
| Too many joins: rate, pending joins or authorizations | Only if a count leaks. We found no leak. | No: at most 96 joins were pending |
| Too many joins: no permit for 5 to 20 s | Only while a host or a shard does not answer | Possible. It was a minority of the failures with slow disks or links. |
| The stream ends while the join waits: handoff timeout | While no host answers | **Yes.** It is the usual last failure if all hosts are paused or dead. |
| The same: the room stopped committing, the gateway was suspended, or storage is full | While that cause lasts | Possible, but most such joins are upgraded first, and get a Close frame. Full disks gave no 503 at all. |
| The same: output was lost, or the gateway was removed | No | No |
| A transfer is refused, or a token's key is unavailable | Only the latter | No: the setup has neither |

The descriptor reserve closes connections without a response. Overload levels refuse nothing on a gateway that is not degraded.
The states of the permits all end without new joins: a permit expires after 1 s, a cooldown within 1 s, and the scale returns to 1 after 2 s.
A stalled host or shard always admits one probe, which its stream's deadlines end. The limit is at least 2 per loop.

## Attempts to reproduce it

| Attempt | Result |
|---|---|
| The workload's setup on real processes, twice, on a heavily shared machine | All sockets joined. |
| Six setups of 6,000 smaller rooms. For 12 s, all nodes or random halves were stopped in bursts with means of 50 ms to 2 s. | All sockets joined, in 22 to 33 s. One of these runs violated the bounded pause in 11 rooms; the checker did not know that gateways were stopped. |
| 110 simulated setups of 900 rooms with 11 kinds of fault: pauses of any role, slow disks, workers or links, and full disks, for up to 80 s | All sockets joined, at most 11.4 s after the fault's end. |
| All three hosts killed during the setup | The same message, with the reason `handoff timeout` |
| `--max-sockets 100` | The same message, with the reason `the gateway is at its socket limit` |

**Change.** The error of a refused upgrade now quotes the response's body (`TestRefusalErrorNamesTheReason`), so the next occurrence selects a row above.
Keep the directory that the failed run names, and its output, which reports each node that exits.
