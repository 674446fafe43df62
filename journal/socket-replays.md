# Replaying what a lost connection missed

## The problem

A lost connection cost an `OnClose`, an `OnOpen` and a snapshot, although the client lacked a few frames or none. When three gateways were killed under 11,402 clients,
each rejoin received 74 KB on average, and the median took 4.8 s.

## Where the missed output lives

| Option | Consequence |
|---|---|
| Keep acknowledged output in the stored outbox | It survives a host's crash. But a store rewrites a room's record at each checkpoint, and a move carries the outbox in its pause, so every edit and deploy would pay. |
| Let gateways acknowledge only what clients have received | It needs an acknowledgment from each client, or a system call per socket, and one slow client would hold the outbox. |
| **A copy of each encoded commit in the host's memory** | Chosen: one allocation per commit, without pointers. A change of owner loses what every gateway had acknowledged. What a crashed gateway had not is still in the outbox. |

Only the chosen option was built.

## What a client names

A number in each message would need another compressed variant of each broadcast. A position at the end of each write is about 8 bytes, and the client counts the frames after it, for a write that is cut off.
Presence is not in the room's output, so it got its own kind.

An idle client's position falls behind with every join on another gateway, and the tail does not reach back that far. Sending positions to idle clients would cost packets, and a counter per socket a write
per send. Instead, a commit that does not end with a broadcast stores the range of outputs since the last one, with a 64-bit filter of their recipients. An ordinary edit stores nothing:
`TestEditAddsNoLogBytesForItsReplay`.

## Who decides

The turn must choose between a rebind and a new socket, but only the host has the tail, and an earlier turn of the same batch can add to it. Ending the batch at each resume would slow a mass reconnect.
The host therefore predicts before the batch, and selects the frames after it. If the prediction was wrong, the connection closes, and the next attempt gets a new socket.

The frames are one message, and the log omits it above 1 KiB. As separate logged outputs, 1,600 sockets of a busy room that each miss 200 KB would write 320 MB.

A cursor names its connection. Following the socket through a rebind whose welcome was lost would need the walk to skip earlier replays, so that case gets a new socket.
So do a change of tags after a tagged broadcast, and a departure, for which only the lost gateway knew what it delivered.

## Measurements

The servers and the generator shared three cores of a machine with a load of 30 to 60.

Three gateways were killed for 1 s under 11,402 `roomd.v1` clients in 2,501 rooms, one of them with 500. Each column is one run. A join includes the outage and the client's backoff.

| | Without | With |
|---|---|---|
| Bytes per reconnect | 74,227 | 2,010 |
| Join: p50, p99 | 4.8 s, 8.1 s | 2.5 s, 3.8 s |
| Replays | 0 | 11,278; 124 were refused |
| Deliveries that a client never got as a frame | 14,691 | 9,500, all but four in the large room |

`studio` ran at 1,000 edits/s for 15 s, alternately. The noise between runs exceeds any difference in CPU time.

| | Without | With |
|---|---|---|
| All servers, µs per edit | 996, 1,326, 1,296 | 1,225, 1,073, 1,110 |
| The hosts' share of that | 22.4, 23.4, 23.7% | 22.9, 22.9, 23.1% |
| Peak RSS of the hosts, GiB | 1.1, 1.1, 1.2 | 1.3, 1.3, 1.3 |

The memory is noticeable. The probable cause is the preload, which sends about 300 MB as edits just before the measurement, and so fills each host's 64 MiB of tails.
The edits themselves would fill about 45 MB in all, over 35 s. Neither figure was read from `roomd_host_tail_bytes`.

## What the change exposed

The positions shifted the timing of every simulation, and two fault tests then failed at their default seed.

- **A stall of a gateway's network was noticed only by chance.** The probe needs three writes to clients, and a stall stops the output that causes them. All 2,380 sockets closed. A loop that hears no host now pings three clients.
- **At 5% loss an edit took 1.8 s.** One cause was a link that was replaced just before its second retransmission, and whose successor met two more losses. Links of a lossy machine now retransmit linearly.
  The slowest edit of twelve runs fell from 1.80 s to 0.78 s. Another cause remains: three losses on a link with over three segments in flight to a degraded host. Redialing those earlier gained 0.3 s, and was dropped.
  A first trigger, `HasRecentLoss`, changed no run.
