# Presence of sockets that change gateways

## The problem

Model testers showed eight bugs on release 0.6.0, in which cursors were lost, stale or left behind. They had two causes.

- A new owner got a value only from the gateway of its socket. A suspended socket, or one of a crashed gateway, had none.
- A transferring client carried a list of all values. That cost sockets times cursors, and said nothing about departures.

The simulator had missed all eight. Its whiteboard has no `Departure`, and its checker requires a cursor only at sockets that had joined before it was sent.
`TestPresenceConvergesDuringFaults` now sets values in five ways, some of them only once, and ends with a later joiner and a last user. Five of its 13 default seeds fail on 0.6.0.

## Who holds a value

| Option | Consequence |
|---|---|
| Store it in the socket's record at a suspension | The engine has no values, and a crashed gateway's sockets are suspended only 30 s later. |
| Each gateway attaches with all values | An ordinary move would send the new owner gateways times values, ahead of the events. |
| **Each gateway offers what the owner has not sent back after 250 ms** | Chosen. An ordinary move sends nothing more. It needs no new message, so a host of 0.6.0 accepts the offers. |

A planned move also carries the values if a socket has no gateway, because the room may have no other. If crashes lose every copy of a value,
its socket closes 3 s after its rebind, and the new one sets it again. The client's position or summary says that there was one.

## What a client has

| Option | Why not |
|---|---|
| Send all values again | 25 million frames for 5,000 cursors, and a cursor can jump back. |
| Keep the list, but store only its differences | It fixes the memory. Each client still downloads and uploads about 150 KB. |
| Number values at the host | A gateway relays its own sockets' values before the host has them, and each owner would number them anew. |
| One version per source gateway | It needs delivery in order, which held, postponed and offered values all break. A mistake would be silent. |
| Number values for the client, which drops repetitions | Every cursor grows, and every client must change. |
| An invertible Bloom filter of the values | The old gateway must guess the size of the difference, and decoding can fail by chance. |
| **List the recent values, and send a digest of the others** | Chosen. It is a proof that depends on no order, and clients do not change. |

Only the last was built. The new gateway can be ahead in a value that rests on the old one. Each entry therefore keeps its digest from before its last burst of changes,
and the gateway reverts its changes, from the newest, until the digests are equal.

**Wrong guess: that this proof fails only under faults.** In simulated rooms of about 280 cursors it failed for 54 of 377,000 transfers, also in plain deploys.
Each examined case had a gateway that had got the room's values within the last 2 s, and lacked the earlier value of a cursor that had just moved or closed.
The values that fill a table now count as settled, and a stream lists all values at up to 33,000 per second, which covers the first sockets of a drain.
None of the next 616,000 transfers repeated a cursor. It remains possible, and the client then gets the current values.

## Departures

A gateway used to discard a departure that another had requested. The owner already knows which departure of a socket is the first, so now every gateway delivers that one.
This deleted the wait of a transfer for pending departures, and the abort that ended it. A summary lists the departures that are due, and the new gateway closes the socket if one takes 10 s.

A replay has no summary. Its gateway instead sends no position while the owner may lack one of its values. In a type with a `Departure`, a socket's first relayed value
also revokes its neighbours' positions, until the owner returns that value with its next write.

## Cost

A gateway with 5,000 Go clients, each with a cursor, restarted on three CPUs, and then on two. The figures of 0.6.0 are the tester's, on up to eight.

| | 0.6.0 | Now, two runs |
|---|---|---|
| Longest wait of an edit | 22 to 25 s | 50 and 207 ms |
| Output on the new gateway | 610 to 660 MiB | 6 and 7 MiB |
| Its resident memory | 1.4 GiB | 118 and 121 MiB |
| Unrelated readers that closed | 7 of 64 | 0 |

The steady load had 400 sockets, 171 edits/s and 38,000 cursor deliveries per second. Alternating runs differed by up to 45% in one build's median edit latency, because other work shared the machine.
So 0.6.0 with and without these changes ran side by side on the same two CPUs, six times.

| | Without | With |
|---|---|---|
| Gateway CPU per edit, cursors included (µs) | 1,502 to 1,584 | 1,484 to 1,561 |
| Host CPU per edit (µs) | 839 to 892 | 827 to 892 |
| Median edit latency (ms) | 12.9 to 24.1 | 12.7 to 22.5 |
| Median cursor latency (ms) | 21.8 to 32.3 | 20.0 to 31.2 |

The first version cost the gateways 2% more, in two map lookups: the digest of the empty scope, and a socket's own value at each write. Both are gone.
A table's entry has about 30 more bytes. The audience of 50,000 was not measured, because it needs 32 cores.

With one gateway of each release, and hosts of both, six restarts transferred 1,703 sockets. None closed, and no cursor was repeated.

## What stays

- A replay delivers all current values, which can be older than those of the lost gateway. Preventing that needs a position after each write of cursors, and
  the client would keep a value that no other socket has.
- A message that set a value without a commit can run again on the socket's next connection, so its peers can see that value after a later one.
- The cause of the [fleet's repeated cursor](fleet-deploy.md#the-fifth-run) was never shown. It followed a cut that took gateways and hosts together, which is when values had no holder.
  The new runs check for repetitions, and found none in rooms of up to 256 values. No fleet has run since.
- During an upgrade, a host of 0.6.0 does not return a first value, so a type with a `Departure` may get no replay there.
  A gateway of 0.6.0 still discards a requested departure, so a socket that moves to it just as its room moves can miss one.
