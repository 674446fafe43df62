# Starved gateways in the full fleet

**[M]** is measured, and **[I]** is inferred. Times are seconds of the run of 19a2a38d, whose figures are in [the fleet's deploy](fleet-deploy.md).
Each gateway machine had four cores, two gateways, 23,000 sockets and 612 links. Its packets passed a tunnel on its own cores, so stolen CPU time became a queue with loss.

## What closed

[M] From the logs, between the connect phase and the loss of a gateway:

| Machine | When | `owner` | `handoff_frame` | `output_lag` |
|---|---|---|---|---|
| 111 | 82 to 92 | 7,636 | 28 | 3 |
| 117 | 287 to 309 | 6,690 | 78 | 392 |
| 142 | 142 to 144 | 140 | 0 | 0 |
| 110 | From 207 | 0 | 0 | 189 |
| 101 | In the later fault phases | 0 | 0 | 192 |

`owner` closes every socket of a room. [I] Few of those had a frame due: only 106 senders closed for their own frame, and 80% of the rooms have no edits.

### Machine 111: one stall, and an early limit

| Second | Round trips to hosts, p50 and maximum (s) [M] | The gateways [M] |
|---|---|---|
| 65 to 79 | 0.05 to 0.19, and 0.56, from 76 on | Degraded, with 2.8 cores stolen. They refuse the busy rooms' joins, and alternate between `limit_output` and `refuse_joins`. |
| 80 | 1.4, 2.2 | |
| 81 | 1.3, 4.9 | Both **fall** to `slow_spectators`, with a delay of 0.1 s |
| 82 to 83 | 0.8, 1.6 | 6,655 sockets close within one second. Their links had mostly been silent for only 0.6 to 1 s. |
| 83 to 84 | 0.3, 0.7 | `transfer_sessions`, and 969 more closes |

- [I] **The policy was blind.** It sampled only the writes to large rooms, and this machine had almost none. A link's round trip changes only when an answer arrives.
- [I] **The closes came after about 1 s, not 2.** If most sockets wait, the loop assumes that it is cut off, and [closes early](handoff-deadline.md#slack-for-closing) so that the last Close frame is in time.
  A stall of the whole machine looks the same. But its Close frames wait in that very queue, and add to it.

### Machine 117: less capacity than its small rooms need

[M] Its round trips rose from 7 ms to 1.2 s between 284 and 286, and its links lost up to 25% of their packets. The level reached `transfer_sessions` at 286.3.
Until 300, 20 to 400 sockets per second and gateway closed. [I] Those were single links in TCP's backoff. [M] At 302, one gateway closed 5,657 at once, and the other 11.
No probe then took over 1.4 s, so [I] that was the early limit again.

### The load that remains

[M] Per second and machine. A packet has up to 60,000 bytes here.

| Machine and seconds | Cores stolen | Packets sent | MB sent | Writes to clients | Frames from clients | Edits and other events |
|---|---|---|---|---|---|---|
| 130, healthy, 62 to 68, before the busy rooms | 0.6 | 15,955 | 3.2 | 6,023 | 2,539 | 383 |
| 130, 83 to 93 | 0.5 | 17,921 | 26.0 | 9,367 | 2,012 | 437 |
| 111, 68 to 83, at `limit_output` | 2.8 | 11,357 | 2.7 | 3,261 | 2,127 | 298 |
| 117, 318 to 326, with 15,400 sockets left | 2.8 | 7,410 | 1.8 | 2,217 | 1,348 | 209 |
| 101, 346 to 356, closed only for lag | 2.1 | 11,787 | 12.1 | 4,555 | 1,858 | 299 |
| 138, 356 to 360, closed nothing | 2.2 | 12,863 | 12.8 | 4,934 | 2,333 | 319 |
| 147, 318 to 326, closed nothing | 2.2 | 10,315 | 13.0 | 4,312 | 1,600 | 221 |

The busy rooms are nine tenths of the bytes, but few of the packets. With every step taken, **about 70% of the small rooms' packets remained.** Machines that lost 2.2 cores
carried that, with 0.6 to 0.8 cores idle, and those that lost 2.8 had no reserve. [I] Of machine 111's 11,400 packets:

| Kind | Per second | Can the gateway save them? |
|---|---|---|
| Acknowledgments of clients' frames and pongs | 2,700 | No; most frames are cursors |
| Acknowledgments of hosts' writes, of which up to 1,500 are keepalives | 3,000 | Only with fewer links |
| Edits to clients, and events to hosts | 1,400 | No |
| Presence to clients | 1,500 | Yes |
| Presence to hosts | 1,100 | Partly |
| Pings | 640 | For a while |
| Retransmissions, joins, closes and control | 1,000 | |

### Machines 110 and 101: a byte limit that could not help

[M] Machine 110's median round trip was 60 to 270 ms from 197 to 211. Machine 111 had as much with no spectators at all. [I] That delay comes from stolen time, and not from bytes.
The limit aimed at 100 ms, so it fell to its minimum, and the spectators closed after 6 s of lag. It saved no packet, because a spectator gets one write per second at any quota.

### The connect phase's 1,070 stalls

They were not the gateways' fault. [M] They were frames that waited 9.25 s, on all 90 machines, and mostly from 22 to 28. Of the 763 rooms that the logs name, 579 are on shards 51 and 135, of 144.
Stores 5, 16 and 32 hold both. Stores 16 and 32 were degraded from 15 to 40. Store 5 was not, although 1.5 of its cores were stolen.
Store 16 "won an election although out of service" for shard 51 twelve times within 10 s, mostly in every second term. [I] It transferred the leadership to store 5 each time, which was too slow to keep it.
Most of the other rooms are on the shards of one more replica set. A store now waits after such a failed transfer (`transferbackoff.go`).

### The 38 closes with the cause `room`

[M] They are spread over 30 mostly healthy machines, and occur only in phases with transfers, at about one per 1,000. [I] Each is the second connection of a transfer whose
socket had just closed, which the room refuses. No client loses a socket. They now have the cause `transfer_refused`, which the fleet's verdict does not count.

## Changes

Each simulated figure is one seed.

| Change | Case | Closes before | After |
|---|---|---|---|
| Every write to a client can be a sample. A machine whose writes to both clients and hosts wait 300 ms is *congested*, and its links get 1.8 s, like those whose confirmations are only late. | 1,000 sockets with the slack of 100,000; no confirmation for 1.6 s, and a queue of 0.6 s | 900 | 0 |
| The byte limit's target rises from 100 to 250 ms while the lag rises from 1 to 3 s | A round trip of 150, 200, 250 and 300 ms for 15 s, whatever the bytes; about 100 spectators | 0, 93, 94, 94 | 0, 0, 29, 84 |
| From `limit_output` on, presence waits 4 s for clients and shares other writes to hosts, and pings wait 10 s more. Transfers begin at 250 ms instead of 500, last as long as their level, and pause above a queue of 300 ms. | 900 sockets in small rooms, with 72, 70, 68, 66 and 64% of their packets for 15 s | 0, 0, 804, 798, 805 | 0, 0, 0, 36, 826 |

A gateway that reaches its clients but no host still closes early. A congested one begins at 1.8 s, so if it is also cut off from its hosts, its last Close frames are late.
The time limits already exclude a gateway whose network does not deliver. At 30% of the bandwidth for 30 s, 22 to 25 spectators now close, against the [earlier 34](slow-gateways.md#the-simulator).

**What this would have changed.** [I] It addresses the 12,300 closes that came in two single seconds, and most of the 380 for lag on machines 110 and 101.
Links that were over 1.8 s late would still have closed, which is about 1,000 sockets on machine 117, 140 on machine 142 and an unknown part of machine 111's. **Such a run would still fail.**

## What failed

- **Earlier transfers without the pause.** A transfer costs more packets than it saves within seconds. At 70% of the packets, they closed 33 sockets, against none without any transfer.
- **Transfers from `slow_spectators` on** did not lower the share of packets that suffices. Half of the sockets cannot move, and a sudden shortage leaves no time.
- **Wrong guess: that presence and pings are enough.** With the pause, they lower the minimum from 70 to 68%. Most remaining packets arrive at the gateway, or acknowledge those that do.
- **Longer rounds for spectators at all times** were not tried again. Machine 111 closed the most sockets, and had almost no spectators.

## Must an idle socket close?

Yes, if its gateway hears nothing for 2 s. Any evidence that no frame is due comes from another machine, and passes the same queue. A priority does not survive a tunnel or a hypervisor.
A lease would need no message, but a host that promises not to move a room can still crash, and is replaced in half a second. Closing the least active rooms last only makes a violation less likely.

## What to build next

1. **Test the backoff of leadership transfers with two degraded stores and a starved third,** as in the connect phase. [A later entry](join-capacity.md#leaderships) has the result.
2. **Fewer links per gateway.** Keepalives and their acknowledgments are about 3,000 packets per second and machine, and on sparse links almost no two messages share a packet.
3. **Let the gateway slow its clients' cursors.** A `roomd.v1` message that names a minimum interval for volatile frames would remove up to half of the cursors, with their acknowledgments and relays.
4. **Confirm a link through any host.** One lost segment and TCP's backoff expire a link, while 300 others deliver. Confirmations in datagrams, with the link's last sequence number of a redirect,
   would show that no room has moved. Only the 10 s would then apply. This is the only item that addresses machine 117's single links.
5. **Extend the links' timeout on a congested machine.** Only three links timed out here, but a sudden stall of over 1.2 s resets all of them.
6. **Decide whether a stall of the machine's network counts as a stop.** A gateway that is stopped for 8 s closes nothing, while one whose packets stop for 2 s closes everything, with frames that nobody can receive.
   Omitting that time would end the `owner` closes of idle rooms in a stall. It changes a documented limit, and the rooms that move meanwhile would still exceed the 2 s.
7. **Size a gateway machine for three times its packets.** A machine that keeps 1.2 of 4 cores cannot carry 23,000 sockets here, and no step can change that within a second.
