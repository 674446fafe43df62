# Bounding the links between gateways and hosts

## Problem

Each gateway loop had a link to every host. With 600 hosts and 40 gateways of 24 loops that is 576,000 links, and a restarted host accepts 960 TLS
handshakes from gateways. With millions of rooms every link has streams, so its host confirms them every 400 ms, and most packets carry nothing else.

The loops' period had just reduced the cost of packets, so the cost of a link was measured again first. Each cell is one run of 10 s on four cores, with two gateways,
6,000 rooms of two sockets and 200 edits/s, and gives the cores of all servers.

| | 12 hosts | 120 hosts |
|---|---|---|
| 2 loops per gateway | 0.56 | 1.34 |
| 24 loops per gateway | 0.75 | 2.11 |

What neither the loops nor the hosts explain alone is 0.58 cores for 4,968 links, or 0.12 cores per 1,000. That would be 67 cores for 576,000 links. It is an upper
estimate, because these processes are so idle that each packet wakes one. A host process costs 0.007 cores by itself.

## Options

Only the last was built. The others were rejected on paper, except for an earlier prototype of groups without faults or deploys.

| Option | Links | Why not |
|---|---|---|
| Fewer loops and hosts | In proportion | It is the first thing to do, and [the manual](../docs/capacity.md) says so. But a loop is limited to one core. |
| Dial on demand, and close idle links | No fewer | Every link has streams, and a takeover would wait for handshakes. |
| Fewer keepalives | No fewer | [500 ms caused false evictions](fleet-packets.md#links-that-are-dialed-in-advance). |
| One link per gateway and host, shared by the loops | 24 times fewer | Every message would cross threads, and a busy loop would delay the other loops' confirmations. Placement would stay free. |
| Fixed groups of hosts, each served by one loop | Up to 24 times fewer | The prototype saved 13% of the CPU time on sparse links. But the controller must assign, balance, split and merge groups, for gateways with any loop counts. A host that is lent to another group has none of its links. Hashing hosts to groups of 75 would instead vary their sizes by 11%. |
| **A window of 40 hosts that slides over a ring** | 5.3 times fewer, and 9 times fewer with streams | Chosen |

Windows overlap, so there are no groups to manage, and no lending: the ring is a function of the view, and a change of the host count shifts it gradually.
Hosts are spaced by rank and not by hash, which gives each the same share. Each zone is ranked separately and the zones are interleaved, so the loss of one shifts no other host.
A window of 40 and a margin for half of the hosts is about the largest that still gives a fifth of the links.

The view has one new field, which turns windows on. A fleet of gateways with one loop would save no link and only get the less even deploys, so it needs a gateway of 8 loops.
A gateway with fewer still dials every host, and still assigns rooms to loops as before.

## Deploys

The [weights of a deploy](deploy-placement.md) assumed that any room can go to any empty host. Each cell is one seed of `BenchmarkRollingDeployWithHostWindows`:
moves per room, and the fullest host relative to the initial mean. Each row includes those above it.

| Variant | 120 hosts, 6 at once | 300, 30 at once | The same with 30 spares |
|---|---|---|---|
| No windows | 1.05, 1.14 | 1.10, 1.20 | 1.00, 1.08 |
| Windows, with the same weights | 1.06, 1.56 | 1.10, 1.83 | 1.02, 1.92 |
| Weights are lowered until the rooms that are expected from nearby drains fit | 1.05, 1.33 | 1.10, 1.60 | 1.02, 1.42 |
| Drains are projected onto the ring of active hosts, and a full host gets less than the usual weight | 1.05, 1.45 | 1.10, 1.49 | 1.02, 1.31 |
| **A preference ends at the mean instead of 1.15 times that** | 1.06, 1.28 | 1.11, 1.37 | 1.02, 1.24 |

**Wrong guess: that the remaining excess came from too few rounds of lowering.** 140 rounds instead of 30 gave 1.27 and 1.37. The cause was not established. The benchmark's drains take a second, while weights
change every 500 ms from reports that are 200 ms old, so one error of the estimate lasts for half of a drain. Load shedding evens the hosts out afterwards.

A drain normally limits itself to 16 targets. With windows, that would give a preferred host more than its weight says, so a target stands in only for one of equal weight.
The benchmark does not model that limit.

## Faults

In the simulator, 150 hosts in three zones serve gateways of 24, 8 and 2 loops. After the loss of a host and then of a zone, and in a deploy of 15 hosts at a time, no attach
needs a new link and no socket closes (`TestTakeoversWithHostWindowsUsePredialedLinks`, `TestDeployWithHostWindowsUsesPredialedLinks`).

On real processes, 56 hosts and a gateway of 12 loops went through a kill, a pause and a deploy of 8 hosts at a time, once. No socket closed, and the longest pause was 77 ms.
A deploy of 48 hosts from 0.5.0 closed none either; it stayed at format 5, and so without windows. With 96 hosts and TLS, four busy cores were too few, and the builds with and without windows both failed.

## The saving of CPU time is not measured

Every comparison of the two builds failed:

- With 300 hosts, three gateways of 24 loops and 8,400 edits/s on 32 cores, the hypervisor withheld much of the CPU time. The build with windows had a median edit of 2 s or more, and closed sockets in two of three runs.
  The one without never connected all 31,700 sockets. Probably its 7,200 links per gateway, and the descriptors that it reserves for them, left too few of a limit of 20,000, as in a smaller run.
- With 120 hosts on four cores of an overloaded machine, the build without windows finished no run.

The first table predicts up to 60 cores for 600 hosts and 40 gateways. A gateway still reserves descriptors for a link from each loop to each host.
