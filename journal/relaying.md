# Partial partitions: relay or move

## Problem

On 36ae850, a cut between one host's machine and one gateway's closed 3,647 sockets. A store leader that was cut from
all hosts, or two zones that were cut from each other, left half of the writers without an acknowledgment until the
repair. `chaos` missed that, because its faults ended after 6 s. The profile `lasting`, in it and in the simulator, keeps one
fault until the load ends, and allows no close and no pause above 2 s.

## Options

*Moving* evicts a host that gateways or stores cannot reach, and elects another leader. *Relaying* redials a link through a
third node, which forwards the bytes. `node.Config.DisablesRelaying` selects the first.

| Seeds 1 to 200 of the simulator's `lasting` profile | Seeds that failed |
|---|---|
| Moving | 29: 14 with cuts between random machines, 13 between two zones, 2 others |
| **Relaying, and moving if no path exists** | 0 |

Moving fails where no host reaches all of a room's gateways, or where too few gateways complain to justify an eviction.
A relay needs no decision by the controller, changes no epoch, and serves every pair of roles with one mechanism.

## Choosing a path

The first design raced end-to-end handshakes, eight peers at a time. It worked on ten nodes. On the reference fleet, a zone cut
evicted nine hosts before they had a relay, and closed two sockets in one of two runs. `BenchmarkPartialPartition` has 300 hosts and
200 gateways, and charges each end 1 ms of CPU time for a handshake. Each row is one run:

| Design | Result on 300 hosts |
|---|---|
| Handshakes through three to nine relays, one of them a controller | Two zones: 11,808 connections on one controller, and 29,903 closes. A gateway cut from all hosts: 332 closes |
| One relay after another, 40 ms apart; waiting peers take the winners without a test | Two zones: 10,482 connections on the controller, which was every race's third choice |
| A controller is no likelier than any other relay | The gateway: no close. A host cut from all gateways: 2,617 connections and an eviction |
| **A test is a TCP connect, which the relay makes and reports** | That host accepts 170 handshakes, one per link |

Test handshakes made the peer late, and its late replies started further races. With connects, the peer pays for no test. A bare
connect is charged a fifth of a handshake; at the full cost, and 10 to 20 tests per second and route, it overloaded a controller too.
A route now has at most five.

A proxy accepts connections for a peer that it cannot reach, so handshake races remain for a peer that acknowledges every byte and is silent for 400 ms.
In `chaos`, which cuts with proxies, three random relays closed 14 sockets in six zone cuts, and eight closed none in eight. The number now falls with the cluster's size.

| What else failed | Change | Effect |
|---|---|---|
| On bandwidth-limited machines, every link was late after an outage, and races kept the cluster from recovering | Late is relative to the node's median round trip. Handshake races have a budget, and need acknowledged bytes | The last rule: from 14 of 16 seeds that recover in time to 16. They take 44-98 s, against 35-75 without relaying |
| Under a one-way cut, the dialer still received keepalives | A probe without an echo makes a link late | From 8 of 200 seeds to none of 500 |
| After a store's isolation had healed, hosts were evicted while their links waited out TCP's backoff | A link fails 1.2 s after an expected reply was due | In 24 heals, from 5 evictions and 4 closes to none |
| With 5% loss, three losses in a row stalled a connection for 1.4 s, while three races found its path working | A stalled connection is replaced, unless the node is congested | Evictions under 1% loss fell from 5 of 120 seeds to 1 of 240 |
| In a zone cut among 300 hosts, a race waited as long again as a busy relay had taken to answer | After a connect, it waits at most 50 ms, and a second relay is in the third zone | Before, one of three runs closed a socket and another evicted a host |
| A transfer that saturated its path lost the race to an idle relay, restarted, and then lost it back | A link with heavy input is not raced | No change of route in its test |

## Beating the eviction

A host is evicted after 500 ms. It now looks for a relay once a heartbeat is unanswered for 150 ms, and redials at once. The first relayed
handshake that reaches the controller doubles the timeout of all hosts for half a second, since others may be about to follow. A dead host causes no such handshake.

Not built: standbys that vouch for hosts, which needs a controller in the third zone; and probes from the controller through relays, as in SWIM,
which would cost it a hundred handshakes when it has the least time.

## A wrong guess

Lowering the tolerance from 400 to 150 ms passed 1,500 seeds, and then closed 1,150 to 3,780 sockets in four of six cuts on the reference fleet.
A handshake that spanned a tick counted as a round trip of 200 ms, and bulk links get no later sample. So one in twenty looked slow for good, its races backed off
to 5 s, and the real cut waited for that backoff. Each new stall now starts a new search, and round trips expire.

## A quiet link under a one-way cut

In seed 7064076, an edit and its probe were lost, and then the echo of an older probe arrived, which ended the wait. The gateway wrote nothing more for a while,
and needed 1.5 s to find a relay. Tracking each probe would still miss a write that has none, and a probe after every write would add packets.
So probes now report the count of received messages, and any message without that receipt makes the link late. A relay then takes at most 0.9 s.

## Races sustained an overload

`TestHostsWithLimitedBandwidthRecoverFromAnOutage` had failed 2 of 18 seeds. Counting the bytes that one host wrote showed why: test handshakes took up to
186 of its 200 kB/s. Sixteen gateways each raced nine paths to it, three times. The outage itself closes 5,262 sockets, and the limit is 100 s.

| Variant | Seeds | Recovery (s): median, slowest | Runs with over 7,000 closes |
|---|---|---|---|
| Before | 1-18 | 59, 82 | 13 |
| No handshake races while most of the node's links have queues | 1-18 | 73, 113 | 14 |
| At most 4 pending joins per stream instead of 32, added to that | 1-18 | 58, 81 | 11 |
| None for 5 s after a late answer | 1-36 | 31, over 120 | 6 |
| Both rules for races | 1-36 | 28, over 120 | 4 |
| One per route and 5 s | 19-36 | 49, 119 | 9 |
| **Only after a stall of 400 ms plus eight times the queueing delay**, added to that | 19-36 | 27, 68 | 2 |
| The same, and resent joins need a permit | 19-36 | 28, 58 | 2 |
| The same without the 5 s | 19-36 | 28, 59 | 2 |
| No handshake races, so no relaying behind a proxy | 19-36 | 26, 105 | 2 |

Only the rule in bold was kept. Alone, it recovers in all of seeds 1 to 36, with a median of 27 s and at most 68. It has no state, and one late answer delays a relay instead of preventing it.

Two guesses were wrong. No single large room caused the overload, as the limit on joins shows. Nor did the minute in which the controller moves
nothing after an overload: without it, 12 of 18 seeds missed the limit.

The remaining collapses are probably the simulator's. A write reserves its receiver's interface from the time at which it leaves the sender's queue, so one
congested host blocks every host that it writes to. With independent queues, the second variant had 2 runs with over 7,000 closes instead of 14, but its one host stayed
congested for 88 s or more. The model is unchanged.

## The cost of a dead zone

On the slice, a zone cut raised the gateways' CPU from 15 to 24 cores although there was less traffic. `TestZoneHealOverFiniteInterfacesClosesNoOtherSocket`
has 180 gateways, and counts the handshakes between nodes in a cut of 10 s. Each row is one seed, and includes the rows above it.

| Change | Handshakes in the cut |
|---|---|
| None | 24,609 |
| Three futile races, then one per second; none by a degraded node or to a store that is down | 21,776 |
| Every link's timeout includes its round trip. In the first 4 s after the heal, the zone's gateways made 1,100 handshakes with hosts instead of 2,500 | 21,776 |
| A route waits 5 s after two futile races, and a gateway's redials back off to 3 s | 10,064 |

About half were no races: the zone's gateways redialed its isolated hosts five times per second, and each refusal followed a handshake.
`BenchmarkPartialPartition` still passes for two zones, with a slowest edit of 1.05 s. Its other cases were not repeated.

**The first version of that test collapsed because of the simulator.** It charged receivers for writes on blocked routes and unconnected sockets, and a
congested sender reserved its receivers' queues. With twice the bandwidth, all 9,000 sockets closed; with the model corrected and no other change, only the zone's did.

**The heal remains marginal.** The first round of rejoins queues for 2 s, because 180 loops each keep their minimum of permits, and with 70% of the bandwidth
the cluster does not recover. Pausing one host's permits after a queue changed nothing, since a gateway has only about two joins per host.

## What is left

- With 5% loss between zones or random machines, 1 of 2,000 seeds once closed sockets. Its room moved five times in two seconds, and the gateway stayed one move behind.
  None of 4,000 later seeds did, but [two of 25,600 lasting faults of all kinds](simulation.md#seeds-with-the-oracle-for-lasting-faults) had that cause.
- Behind a proxy, a host that is cut from the controller is still evicted before it has a relay. Three futile races also block further ones for 20 s.
