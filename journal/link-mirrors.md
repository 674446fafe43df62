# Mirrored links

## Problem

In the [second fleet run](gateway-packets.md#machine-104), one starved gateway machine closed 4,400 mostly idle sockets while its median link had a round trip of 0.2 to 0.65 s.
Each pair of machines has its own queue there. Its probe to one host machine took 2.6 s while those to seven others took at most 0.9 s, and a few seconds later 0.3 s.

A client of a room that has not moved needs no close before 10 s. The gateway closes it at 1.8 s only because its one source of evidence is late.

## Options

Only the last was built. The others were reasoned.

| Evidence | Cost | Verdict |
|---|---|---|
| The controller lists the hosts that have lost no room, and hosts repeat that in their confirmations | No packet | Useless while load shedding moves rooms on every host, and it needs three conversions of clocks |
| Another host reads each room's epoch from the store | One read per room and second | It confirms a crashed host until its takeover, which weakens the 2 s |
| The owner's confirmation, with its undelivered `Detach` messages, through another host | One message per link | Exact for rooms that stay. A moved room's attach still waits on a late route, and a link that lags by over 2 s needs a new rule for the 10 s. |
| Redial through a [relay](relaying.md) | A handshake, and an attach per stream | Too slow at these round trips, and the late routes change every few seconds |
| Close no idle socket while Close frames are late | None | Weakens a documented limit |
| **Copy the link's bytes through other hosts** | 10 writes per second, direction and forwarding host | Chosen. No deadline changes, and edits, redirects and attaches gain too. |

## Results

All figures are simulated closes, from `sparsegateway_test.go`, by seed. The gateway has 2,500 sockets and 66 links.
With **stalls**, one direction of each route to a host is blocked for 2 to 3.5 s at a time, for a tenth of 21 s, while a host restarts every 3 s.

| Case | Before | After |
|---|---|---|
| Stalls, and a round trip of 100 ms | 668; 675; 565 | 0 in six seeds |
| Stalls, and 600 ms | 697; 803; 620 | 0 in six seeds |
| Steal time for 10 s, and then 38% of the packets | 1,413; 1,467; 1,558 | 0; 0; 0 |
| Suddenly 50% of the packets | 2,306; 2,260; 2,322 | 0; **41; 2,316** |

The steps, each with the case that showed its need:

| Step | Case | Before | After |
|---|---|---|---|
| Mirrors through two hosts | Stalls, 400 ms | 575; 634 | 0; 0 |
| A drained host's link stays open for its queue's length, up to 0.5 s. In the same build, hosts keep the best clock sample of 16 to 32 s, and gateways send none during a handshake. | No stalls, 600 ms; 800 ms | 23; 256 | 0; 0 |
| | Stalls, 100 ms, seed 2 | 34 | 0 |
| A mirrored link writes to its own connection once per second | Suddenly 55% of the packets | 43; 0 | 0; 0; 0 |
| Three forwarding hosts, and a clock sample before a link's first attach | Stalls, 400 ms, for a fifth of the time | 0; 27; 0 | 0; 0; 0; 0 |
| Carriers write every 100 ms instead of 50 | Suddenly 55% of the packets | 0; 2,240; 1; 0 | 0; 0; 0; 0 |

The second step was a surprise. The view that removes a drained host overtook that host's redirects, so the gateway discarded them, guessed an owner, and needed a second round trip.

With every link of `TestSeeds` forced to mirror and defer, 200 seeds violated no promise. 14 never became healthy, because deferral adds 25 to 115 ms to a link's round trip, which no longer ended.
That run had no wire monitor, which expects each message on its own connection. The ordinary seeds have at most 8 hosts, and so mirror nothing.
`TestMirroredLinksKeepThePromisesDuringFaults` therefore kills, pauses, restarts and isolates 16 hosts at random while a gateway mirrors. 20 seeds violated no promise.

On real processes with TLS, 12 hosts and a gateway that was stopped for 85% of the time, all 12 links were mirrored, and a deploy kept every promise (one run). The [fourth fleet run](fleet-fourth-run-deploy.md#mirrors) was the first with mirrors.

## Decisions

- **Only a degraded gateway with a queue mirrors.** In a general overload none is degraded, so copies cannot feed it. A late link alone usually means a slow host, which three more handshakes would burden.
- **All links are mirrored from a queue of 150 ms on.** Noticing a late link takes 0.7 s, and with a round trip of 0.6 s too little of the 1.8 s remains.
- **Carriers are separate connections.** Two data links that carried each other's copies would multiply them.
- **The offer shares the Hello's packet.** As a write of its own, it changed every seeded run with over 8 hosts, and 2 of 24 runs of `TestZoneCutBesideStarvedMachinesLeavesAMargin` missed its p99.
  The one that was traced had no mirror, so that margin is probably missed by some seeds anyway.

## What remains

- A link's handshake is not mirrored. If the route to a restarted host stalls just as rooms move there, their sockets close.
- With a round trip of 800 ms on all routes, moves take over 2 s. An intermediate build closed 37 sockets with stalls, and exceeded the limit without them.
- Mirrors do nothing for routes to clients. Machine 104's took up to 10 s, and its later 6,700 closes were a lack of capacity, which probably remains.
- A forwarding host gets a handshake with every other host, 200 per second, and all of that gateway's link traffic. The simulator charges no CPU time for either.
- **The probe still measures the fastest client.** The median would start the byte limit, which closes spectators, and pause the transfers that saved a third of machine 104's sockets.
  The [third run](fleet-third-run-gateways.md) had no case that it would have helped, so it was not built.
