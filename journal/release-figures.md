# Measuring the release

**Problem.** Most figures of the performance page were from 0.2.0 to 0.5.0. Each was measured again, or [moved](earlier-figures.md#the-performance-page-before-d526486b).

| Commit | Measurements |
|---|---|
| 210b023a | Busy rooms, `hot-room-move`, handlers, roomd's memory, messages, backups, gateway restarts |
| cf0b5306 | `failures`, `host-crash`, `audience`, `overload-3x`, Yjs beside y-websocket |
| d526486b | `studio`'s CPU time, the peers' memory, Yjs beside 0.5.0, and the shared runs below |
| 2ebf487e | `deploy` and `small-rooms`, with the machine to themselves |
| fd814904 | `move-rate`. One run of `flood` closed 2,605 sockets. |
| 8d291891 | `drain`; `flood`, alternately with 0.5.0 |
| 9bab4ef0 | `mesh`, from [prompt input](prompt-input.md#result) |
| See [its entry](fleet-deploy.md) | The fleet |

The other sections are from the commits that added their features.

## Sharing the machine was a wrong guess

To save time, two or three benchmarks ran at once on disjoint CPUs. That works for memory and for light loads. With two heavy clusters, the hypervisor withheld up to ten of the 32 cores,
and all clusters waited for one disk. Whether the load caused the steal time is unknown.

| d526486b beside a second benchmark | This build | 5ba02f37 or the peer |
|---|---|---|
| `deploy` on 12 server cores: p99 of edits that met a move (ms); cores withheld | 21, 299, 221; 0.1, 5.3, 4.2 | 17, 15, 20; 1.1, 0.3, 0.6 |
| The same with TLS, at the same time | 28, 688, 492 | 33, 38, 65 |
| `awake-deploy`, both builds at once: moves/s | 76, 81, 125 | 81, 108, 141 |
| Its p99 (ms) | 190, 336, 123 | 150, 299, 93 |
| Its longest pause of a move (s); the rooms were idle, and no promise was violated | 5.7, 1.2, 1.2 | 4.4, 0.6, 0.6 |
| `small-rooms`, beside the Yjs benchmark: edits/s | 9,681, 11,617, 16,729 | centrifuge: 16,432, 15,000, 15,000 |

## Discarded runs

One run of `gateway-upgrade` on 210b023a failed in its setup: one generator had joined 6,106 of 11,898 sockets, and then got only status 503 for 40 s.
Its logs were lost, and three more setups on three CPUs did not repeat it.

On 2ebf487e, the first round of the `small-rooms` search exceeded a timeout of 180 s and left no output. That timeout also ended centrifuge's search in the second round, and the third did not run.
Two runs of `drain` exceeded a timeout of 70 s, which included their setup. `mesh-steal` and the search with `-steal` did not run.
