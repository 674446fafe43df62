# Client TLS, and memory under bad clients

An idle TLS socket may cost 10 KiB of RSS, also after large frames. `tls.Conn` keeps its input buffers at
their largest size, and has no method to release them.

All figures are from a shared machine at a load average near 100, so the CPU figures are rough.

## Idle sockets

One gateway, 15,000 sockets in rooms of five. Growth of its RSS per socket in KiB, three runs each. The second column
is 4 s after every socket has sent one frame of 32 KiB.

| Variant | After connecting | After the frame |
|---|---|---|
| Plaintext | 1.23, 1.24, 1.25 | 1.48, 1.67, 2.66 |
| crypto/tls unchanged | 13.6, 13.2, 13.6 | 44.4, 45.4, 45.0 |
| A pooled buffer is lent for each read | 7.7, 7.6, 7.6 | 9.3, 10.4, 9.8 |
| The same with `GOGC=50` | 6.2, 6.1, 6.0 | 7.2, 7.5, 8.4 |

Lending needs `unsafe` for two fields, which are found by name and type. The alternative, a record layer of our own
after the handshake, was not built: it would be cryptographic code to maintain.

Lending alone was expected to suffice, and missed in one run. The live heap is 4 KiB per socket, 62% of it AES-GCM state
and `tls.Conn` itself, and the collector doubles that. So a gateway lowers `GOGC` unless it is set.

**Lending leaked plaintext, and was removed.** It assumed that a `Read` with space for a whole record leaves nothing behind.
But if the next record is an alert, `Read` processes it too, and after a warning alert it decrypts the record that follows, in
place. A connection that then paused got whatever the buffer's next user had written there.

At first crypto/tls then kept its own buffers, and reads ended at record boundaries, so that a buffer held one record instead of two.
Gateway RSS per socket in KiB, on an idle machine, with `GOGC=50`:

| Variant | Idle, in rooms of five | While each socket sends about 1.7 edits of 17 KiB |
|---|---|---|
| Lending | 5.0, 5.1, 5.0 | 12.0, 11.4, 10.9 |
| No shared buffer | 9.0, 8.9, 8.9 | 27.7, 27.7, 27.9 |

**Now an empty buffer above 1 KiB is dropped.** The leak came from reusing the memory, not from taking it away: whatever crypto/tls still
refers to, the collector keeps. An idle socket costs the gateway 5.5, 5.6 and 5.6 KiB, against 5.1 with lending in the same runs. Records
below 572 bytes fit the buffer that stays; larger ones cost two allocations per read. The code for record boundaries is gone.

## CPU

A connection with its join costs the gateway 0.9 to 1.1 ms with TLS (P-256 certificate) and 0.2 ms without.
Per edit, in µs, from `roomd bench --rooms 400` at 5,000 edits/s, with the three variants of each round run together:

| Variant | Gateways | All servers |
|---|---|---|
| Plaintext | 28, 56, 73 | 103, 196, 249 |
| `--tls`, `GOGC=100` | 38, 58, 73 | 135, 202, 245 |
| `--tls`, `GOGC=50` | 41, 67, 80 | 132, 213, 251 |

Rounds differ more than variants. Within a round, TLS as shipped adds 7 to 13 µs at the gateways, 4 to 9 of them from `GOGC`.

## Bad clients

Peak RSS of a gateway that starts at 30 MiB, one run each. A new client joined after every run.

| Clients | Peak |
|---|---|
| 15,000 unfinished request headers of 16 KB | 271 MiB |
| 15,000 unfinished ClientHellos of 48 KiB, which crypto/tls allows | 1,814 MiB |
| The same at 16 KB, once handshakes were limited to 16 KiB | 416 MiB |
| 1,000 TLS sockets that send fragments without end | 456 MiB |
| 1,000 TLS sockets that send pings and never read | 73 MiB |
| 2,000 sockets that never read a 1 MB snapshot, with `--output-limit 32MiB` | 69 MiB |

At the limit of pending handshakes the oldest is dropped. Refusing the newest would let 8,192 idle connections block everyone.

A blocked socket held up to 128 KiB outside the output limits. Only counting that would close a crowd that downloads
one snapshot slowly. So it is counted, and fragments shrink to 2 KiB once it fills a quarter of the limit. Without the
shrinking, 200 blocked downloads hold 13 MB under a limit of 2 MiB.

Found by reading, and fixed: a five-byte link header reserved 64 MiB; replies to TLS key updates accumulated until the
next write; responses to HTTP requests that were already admitted ignored the output limit; a header could have thousands
of fields. Found by a simulated ping flood: pongs reached 14 times the socket's limit before the flush checked it.

## A deploy with TLS

All runs of this section and the next had four cores of a busy machine, and stores on tmpfs. This one is `deploy` with 1,000 rooms on three server cores.
Hosts are replaced about twice per second, so their starts weigh more than in the full workload.

In a profile at 1,400 moves/s, TLS took 5.3 of the servers' 49 s of CPU time: 2.2 s in handshakes, 1.7 s in reads and 1.4 s in writes. Collections took 1.0 s more than in plaintext.

- **Input buffers.** 0.5 s of the reads grew buffers that the previous read had dropped. A link now keeps them until its next tick. Client sockets still drop them at once.
- **Handshakes within a pause.** A gateway predials a new host only at its next sweep, and a host dials a store at its first command. A third of the gateways' links were
  dialed with an attach waiting, and a new host's first commands waited too. With TLS, such a link took 3.5 to 4.8 ms at p50, against 0.7 ms without. Of the slowest 1% of pauses, 37% overlapped
  the first kind of handshake and 57% the second, against 9% and 14% of all pauses.

The variants alternated, at 600 edits/s and about 800 moves/s. Each value is the p99 of the edits that met a move in one run, in ms.

| Variant | p99 |
|---|---|
| Plaintext | 21, 20, 19 |
| TLS | 25, 25, 44 |
| **TLS, and links keep their buffers** | 26, 21, 21 |
| That, and gateways predial at each view and hosts at their first | 34, 44, 23 |

Runs differ more than variants, so these figures prove no gain. **Predialing was not adopted.** In a traced run, no attach and no command on a data link waited for a handshake any more,
but the p99 did not fall. It should be measured again on idle cores. It also changes the simulator's schedule, and `TestReadOfAllRoomsEvictsNobody` then failed with its default seed.
That test failed for 4 of 21 seeds both with and without the change. In the traced failure, both hosts of the weakest machine were evicted for a heartbeat age of 550 ms. That remains.

## A mass reconnect with TLS

This is `reconnect-all` with 8,795 sockets, two server cores and two generator cores. All four gateways are down for 1 s. The generator resumes no TLS session, so every handshake is a full one.
The variants alternated. No promise was violated, and only the gateways' exits closed sockets.

| Time until a client has its snapshot (s) | Plaintext | TLS |
|---|---|---|
| p50 | 2.9, 2.7, 3.2 | 5.0, 4.6, 4.1 |
| p90 | 4.1, 3.8, 4.2 | 6.9, 6.2, 5.5 |
| p99.9 | 8.1, 8.8, 8.5 | 8.0, 7.4, 6.9 |

TLS delays most clients by 1 to 3 s, and not the last ones. The shorter tail was not explained.
