# Faults that still close sockets

**Found by** models, in the reviews and runs of the linked entries. Each case was run again, in the simulator unless stated. No data was lost.
The tests are expected failures, most of them in `internal/lab/sim/closedsockets_knownissue_test.go`. No fix was built for them.

| Fault | Result | Cause | Test |
|---|---|---|---|
| A host dies during a large reply, and an edit follows the query | 3 or 4 closes | The reply is not logged, and a repeated query would see the later edit. A fix must [log or replicate it](../large-replies.md). | `TestLargeReplyWithAnEditBehindItsQuerySurvivesTheLossOfItsHost` |
| One path from a gateway to a host has 25 KB/s | 10 to 17 closes, when their edits have waited for 9 s. A path to a store closes about 4 in half of the seeds. | One witness evicts no host, and a link that delivers gets no relay. Racing such links [sustained overloads](../relaying.md#races-sustained-an-overload). | `TestOneSlowPathClosesNoSocket` |
| A host is paused or cut off while every hop takes 90 ms | 28 to 44 closes, which are most of its sockets | A host that is cut off [stays for 10 s](../overload-recovery.md). A takeover also needs many of those hops, so an earlier eviction may not suffice. | `TestHostThatFailsDuringAnOverloadClosesNoSocket` |
| Two hosts that had paused fail 1 s apart | Up to 4 closes, in three of six seeds | The first has an extended timeout, and the second fails just before it gets those rooms. Both takeovers together take over 1.9 s. | `TestTwoFailuresOfRecentlyPausedHostsCloseNoSocket` |
| A proxy holds the bytes between a host and the controllers | The host is evicted, without a close | Its heartbeat times out before [a race of handshakes](../relaying.md) finds a relay. | `TestHostThatAProxyCutsFromTheControllersIsNotEvicted` |
| A proxy holds a link's bytes after three pauses of the peer | No relay within 2 s | The pauses have used up the budget of races, which protects overloaded peers. | `TestProxyThatHoldsItsBytesIsRelayedAround` |
| A room gets 20 times the edits that it can run | All its senders close | The input limits count bytes, and admit over 10 s of work. | `TestFloodOfCostlyEditsClosesNoSocket` |
| A gateway runs only twice per second | Its close comes after more than 2 s | The [slack](late-close-on-a-delayed-gateway.md) covers delays of up to 200 ms. | `TestStarvedLoopClosesWithinTheHandoffDeadline` |

The last two rows stand for these runs on real processes, whose causes were not examined. Each is one run, on a machine with a load average of about 100.

| Workload | Cores | Result |
|---|---|---|
| `flood` | Four, shared with the generator | No close |
| `flood` | Two, and two for the generator | 121 closes by the 10 s limit, and waits above the checker's limits in 9 rooms |
| `drain`, with 26,000 rooms | Four, shared with eight generators | 53,764 closes, and waits above those limits in 879 rooms |

## Cases that no longer show

| Case | Now |
|---|---|
| Only the store links of a host have 25 or 50 KB/s | It is replaced without a close in six seeds, and `TestHostWithSlowStoreLinksIsReplacedInTime` has both rates. At 100 KB/s no socket closes either, but edits take 6 s. |
| Proxies hold all hosts' bytes to one gateway | The slowest edit took 0.8 s in two seeds. Real proxies were not tried. |
| `delete` beside a stopped owner | On real processes it took 0.64 s, and none of 48 sockets that joined meanwhile closed. |
| Seed 2013522 | It passes, with another execution. |
| All nodes of a role die, on four cores | Ten rounds of `roomd chaos --profile outage --faults kill-role` had no violation. |
