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

## What stays

- A replay delivers all current values, which can be older than those of the lost gateway. Preventing that needs a position after each write of cursors, and
  the client would keep a value that no other socket has.
- A message that set a value without a commit can run again on the socket's next connection, so its peers can see that value after a later one.
- The cause of the [fleet's repeated cursor](fleet-deploy.md#the-fifth-run) was never shown. It followed a cut that took gateways and hosts together, which is when values had no holder.
  The new runs check for repetitions, and found none in rooms of up to 256 values. No fleet has run since.
- During an upgrade, a host of 0.6.0 does not return a first value, so a type with a `Departure` may get no replay there.
  A gateway of 0.6.0 still discards a requested departure, so a socket that moves to it just as its room moves can miss one.
