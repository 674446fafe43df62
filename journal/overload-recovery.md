# Recovering from an overload of the hosts

## Problem

On 1,000 one-core machines, a restart by timetable closed 1.6 million sockets. Hosts were evicted 606 times, 12 million
dials failed, and the cluster did not recover.

## Reproduction

Forty one-core machines ran 8 hosts with 3,000 rooms and 352 gateway links each, and 108,000 sockets. They were as busy
as the 1,000 (about half a core each), but a restart of all hosts within 8 s closed no socket. A limit on the hosts'
bandwidth gave the collapse, with the same evictions and failed dials. It is a substitute for the large fleet's
limit on packets, so **these fixes are untested at that size.**

The runs below have 20 Mbit/s per host, small states and edits, that restart, and then a 4 s stop of all hosts, which
closes every socket. Each is one run, and all but the first two had different machines. None violated a promise.

| Changes, cumulative | Closed by the restart | Sockets open after the stop |
|---|---|---|
| None | about 105,000 | 22% after 45 s, but 3% of deliveries; 52 evictions |
| One throttle for the cluster; evictions postponed | 36,000 | 57% after 95 s, and oscillating |
| A throttle per host | 67,000 | 74% after 125 s |
| Gateways ignore the deploy's weights; a throttle counts as CPU load | 45 | 74% after 145 s |
| Throttled hosts shed surplus rooms | 0 | 97% after 130 s, then 70% |
| An overload lasts until its last host has recovered | 69,000 | all after 155 s |

The restart is at the limit of these hosts: it passed in two of the last three runs. In the last, the generators' final
read of every room overloaded the hosts again, so most rooms' final state was not checked.

## Causes

| Feedback | Change |
|---|---|
| During a deploy, the weights sent almost every join of the cluster to the few new hosts, which asked the store and redirected it | Only drains use the weights |
| A slow host is evicted for silence, without a budget if a gateway agrees, and its rooms slow the others | 10 s instead of 0.5 s during an overload |
| Closed sockets become joins, ends of streams and redials, which time out after doing their work | Gateways admit a share of each, which falls while the host's heartbeats queue |
| The first hosts to return take most rooms, and rooms without clients use no CPU, so shedding left them there | Shedding by room count |

The existing join window needs four slow joins on one shard and gateway loop, which 350 gateways rarely have. A share
works with any number of gateways.

## What failed

- **One throttle.** A single host collapsed below the threshold of two. Its gateways asked the other hosts for its rooms,
  5,900 times per second.
- **Suspending shedding during an overload.** The imbalance is part of the overload.
- **Evicting the last congested host** once the others had recovered. They collapsed again.
- **12 Mbit/s with `studio`'s sizes,** and the first throttle: 12% of sockets were open after two minutes. That run's setup
  was incomplete, and it was not repeated.
- **An absolute round trip as the signal.** A review found that it would throttle a distant host forever.

`BenchmarkHostOverload` has 5,300 sockets. After an outage with 100 kB/s per host, the old code committed nothing in 70 s,
and with a throttle per host 96% of the sockets were back after 100 s. With 50 kB/s, only a fifth were back 100 s after a restart.

## Costs

- A host that pauses during an overload keeps its rooms for 10 s, so their sockets close.
- A host's own throttle refuses a join after the upgrade, without `Retry-After`. In the 300-host deploy that was 3 of 5,200 joins per second.
- The share grows until queues form again, so a host near its limit closes some sockets repeatedly while it recovers.
- Overloaded gateways and stores do not raise the throttle.
