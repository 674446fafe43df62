# Moving a socket between gateways

## The problem

Every role but the gateway could hand over its work. Restarting six gateways in turn under 36,000 sockets closed each socket 1.63 times, because a closed client can land on a gateway
that restarts later, and rejoins took up to 13 s. Each close costs an `OnClose`, an `OnOpen` and a snapshot, and the peers see a user leave.

## Where the socket's record lives

| Option | Consequence |
|---|---|
| Keep the record under its first key, and add the current stream to it | Every frame needs a second lookup. Frames and closes need an attempt number, to tell a late one of an earlier connection on the same stream. The end of a stream needs an index of its own. |
| **Move the record to the new connection's key** | A gateway never reuses a socket number, so a late event finds no record, and events need no new field. The end of a stream finds its sockets by prefix, as before. Only a lookup by ID needs a second key, and a rebind rewrites the socket's tag index. |

The second adds nothing to the path of an edit. The relay was not stored before. It now is, for the sockets that can move, because only the old gateway had it, and a client must not be able to forge one.

The old connection's end is an ordinary close output with a reserved code. All rules about closes then apply unchanged: no acknowledgment passes a discarded frame, and a lost
reply or blob replaces the end with `1013 lost output`. The client gets no last message in that case, so it resumes.

## Which connection a transfer replaces

An attempt number alone is not enough. Suppose that attempt 2 rebinds the socket after the client has given up on it. Attempt 3 is higher, but the output that went to attempt 2 is lost.
The ticket therefore names the connection to replace. It also lets a gateway refuse its own sockets without asking the room, and without a state of "giving up sockets".

## Presence

This is the design of release 0.6.0. [A later one](presence-continuity.md) has replaced the list, and the wait for departures.

The first design cleared the value of the old connection, and set it again for the new one. It was written and then deleted before it ran, on reading the checker's rule that a socket never gets
a cursor twice or out of order. Moves keep that rule today. A transfer breaks it in three ways:

1. The new gateway would send the socket every current value again, or an older one, since a gateway relays its own sockets' values before the host has them.
2. The host's copy of the moving socket's value can be older than what its neighbours on the old gateway have seen.
3. The client resends its last cursor, which its peers may have.

| Option | Why not |
|---|---|
| Allow repetitions after a transfer | A cursor would jump back, and the checker would be weaker. |
| Rename the entry on every gateway at the rebind | Two gateways can then hold different payloads under one version, and nothing says which is newer. |
| Let the old gateway say whether the last cursor took effect | After a crash of the host, a cursor can have reached peers although its turn never committed. |
| Let the old stream issue the rebind, behind the client's last message | Exact, but two commits, and a resume without the old gateway cannot use it. It does not solve the first case. |
| **Keep one key per socket, and rank values by rebind count and version** | Chosen. A rebind does not touch presence, and late values of the old connection still count. |

For the first case, the old gateway lists the ranks that it has delivered in its last message, and the client passes that list on. For the third, a value that equals the one from an earlier connection is stored but not delivered.
Without the list, the simulator's fourth seed and the first run of `chaos` both found a repeated cursor.

**Wrong guess: that a gateway needs the list for only 10 s,** after which its stream has caught up or has closed. A [full fleet](fleet-deploy.md#the-third-run) repeated a cursor in 22 rooms, all after its zone cut.
The cut takes a source's gateway and the room's host at once, so the new owner lacks that value until its client resumes and resends it. A recipient that transferred in between had lost its list by then.
That cause is inferred from the times, and a test shows the repetition. A gateway now keeps the list until its own table has caught up, for at most 7 minutes.

A departure runs a turn after its close, so a rebind can fall between the two. If the owner changes then, the old gateway requests the departure, and a new gateway that never held the value discards it.
Failing every transfer that meets a pending departure would be simple, but in a large room with plain sockets a drain causes one in almost every batch. The last message waits for those departures
instead, normally for one commit, and the transfer fails only if one of them had to be requested.

## Time limits

A resent frame is new to its gateway, so its 2 s or 10 s begin again. The old gateway could pass the frame's age on, but it cannot know how long the client waited for the welcome.
The checker therefore checks the three parts of such a wait apart.

## Pacing

With only `roomd.v1` clients, the first version met the goal at once. With half of the clients on plain WebSockets it missed it by far, and the cause was not the transfers.
A drain closed at least 2,000 sockets per second and loop, and their snapshots delayed everybody.

Three gateways with two loops each restart in turn, under 8,795 sockets and 400 edits/s. The servers and the generator share four cores, and each row is one run.

| Clients with `roomd.v1` | Pace | p99 between those clients | p99 of a rejoin | Their closes |
|---|---|---|---|---|
| All | 1,000 transfers/s | 17 ms | | 0 |
| Half | 1,000 transfers/s beside 4,000 closes/s | 623 ms | 2,261 ms | 0 |
| Half | 1,000/s for both together | 46 ms | 60 ms | 0 |

The rate belongs to the gateway and not to a loop. A share per loop would have made a gateway with one busy room and 32 loops take all of `--drain-duration`.

## Load balancers that hash

Room affinity sends a transfer's second connection to the gateway that asked for it. The plan was to let the client retry until that gateway fails its health check.
That works for a restart, but a rebalancing gateway stays ready, so its clients would never leave it.

Two pages in Chromium edited one room behind HAProxy 2.6 while three gateways restarted in turn. Each page moved twice.

| Configuration | Attempts per transfer | A gateway that stays ready |
|---|---|---|
| Hash only (`inter 1s fall 2`) | 6, over about 2 s | Refuses every attempt |
| **`retry-on 503` and `option redispatch 1`, for transfers only** | 1 | HAProxy picks another gateway |

Retrying every 503 was rejected, because a room's own handler can return that status after it has changed its state.
The Kubernetes manifests needed no change: the `preStop` delay removes a pod from the Service before it asks its clients.

## The TypeScript client

It stops sending once it knows of the rebind, because the room ignores the old connection from then on. A `close()` in that interval waits for the switch, so that the room gets
its code. The client used `URLSearchParams` for its parameters, which rewrites the whole query (`%20` becomes `+`). With parameters on every first connection, that would have changed
what rooms read, so it now appends them.

## Six gateways under 36,000 sockets

`gateway-upgrade` with a warmup of 4 s ran three times on 32 cores. The three variants ran side by side, each with eight server cores, and two or three for the generator. The old servers are 344bd37b
and the new ones 1dd3a6d7, so they also differ in compression and in the loop period. The host withheld 68 s of CPU time in the first run, and 11 and 7 s in the others.

| Servers | Clients with `roomd.v1` | Their closes | p99 between them (ms) | p99 of a rejoin (ms) | p99 of the generator's lateness (ms) |
|---|---|---|---|---|---|
| Old | Half | 29,413, 29,527, 29,509 | 647, 762, 795 | 1,950, 2,064, 2,048 | 166, 172, 193 |
| New | Half | 0 | 67, 75, 69 | 131, 147, 139 | 21, 27, 24 |
| New | All | 0 | 55, 82, 72 | | 18, 35, 30 |

No client closes, but the p99 misses the goal of 50 ms. The cause is not established. The plain sockets are not it, since the last row is no better. The generator was late by a third to a half of that p99, and the
latency includes that. The restarts also overlap, because they begin every 8 s and the drains take 6 to 16 s: each gateway also has the sockets that earlier ones have handed over.
The next step is a run with more cores for the generator, and a profile of the rooms' wakes.

## Cost

The small workload above ran at 10 edits/s for 28 s, with and without its three restarts, on four cores of a busy machine. The difference includes starting the three processes.

| | Server cores | Per socket that moved |
|---|---|---|
| No restart | 0.26, 0.32, 0.28 | |
| 13,900 transfers | 0.63, 0.61, 0.80, 0.77 | 0.7 to 1.0 ms |
| 13,900 closes and rejoins | 0.85, 0.96, 1.00 | 1.1 to 1.4 ms |

A session's state in a gateway grew from 40 to 48 bytes, which is the same size class, and a socket that has moved has 48 more. A presence value grew by 16 bytes. These are sizes of types, not measurements of RSS.
For 10 s after a transfer, or longer while its gateway lacks one of them, a socket also holds the list of its presence values. The store has the relay of each socket that can move, and about 75 bytes more once it has moved.

## Two mistakes that a tester found

- **A limit of 2 s on the wait for `x` lost output.** `x` follows the old connection's backlog. At 1 MB/s, about half of the clients with a large reply pending
  aborted a connection that was still delivering, and lost up to 29 of 61 replies; with 1012 they had lost none. A browser sees no progress within a message,
  so the wait now has the liveness timeout. A gateway that dies silently during a switch therefore costs 30 s, as at any other time.
- **`close()` during an upgrade reached the room as 1006,** in about a quarter of the closes at a round trip of 80 ms. The request in flight took the socket,
  and a connection that is not open cannot send a Close frame. `close()` now waits for that upgrade, which takes at most 3 s.

## The missed p99 was mostly the generator's

With eight cores for the generator instead of three, the same servers had a p99 of 35 ms between `roomd.v1` clients, against 17 ms without restarts. The generator was still 51 ms late at its 99.9th percentile.

A traced build logged every callback above 8 ms, in a smaller run. The generator's loops had 875 long iterations, and no gateway more than 27, most of them in the final read of every room.
A profile showed what a rejoining plain socket costs the generator's loop, which meanwhile neither sends nor times the edits of its other clients:

| Cost | Share of the generator's CPU time | Change |
|---|---|---|
| The JSON library reads each string of a snapshot byte by byte | 17% | Search for the closing quote, which leaves 2% |
| The buffer of a large message grows in steps, and is then joined | 4% | A client allocates the frame's declared length |

The checks are unchanged. The two changes were timed only together, in three runs of the full workload with three cores for each generator. Old and new ran side by side.

| Generator | p99 between `roomd.v1` clients (ms) | p99 of its lateness (ms) |
|---|---|---|
| Old | 65, 58, 67 | 25, 18, 17 |
| New | 34, 39, 45 | 6, 5, 5 |

**A wrong guess.** One `accept` took 24 ms, which suggested the growth of a new process's descriptor table. The six new gateways had only one long `accept` among them.

**Not explained.** With `roomd.v1` clients alone there is no snapshot. A run with two cores for three generator processes still had a p99 of 61 ms, with the generator 24 ms late and 106 s of CPU time withheld.
