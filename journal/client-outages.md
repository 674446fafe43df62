# Telling a client's outage from a broken promise

**Problem.** The 248-machine run ended with 485 reported rooms, nearly all on generators that the test network had cut off from a
gateway ([fleet.md](fleet.md)). The checker saw only that an open socket lacked a frame. The advice was to add twice the partition's
length to the limits, which also excuses every real pause of that length on every other socket.

## Options

| Option | Verdict |
|---|---|
| Record the injected partitions | The network also cut machines that no plan named |
| Whether TCP had acknowledged the edit | Covers senders only. A receiver has nothing in flight |
| A ping from each waiting socket | The pong also waits for a stopped gateway, which is a defect. Writing it could flush output that the gateway forgot, and such a bug has occurred |
| TCP keepalive probes | Whole seconds, and too many unanswered ones close the socket |
| The gateway's own `TCP_INFO`, joined afterwards | The best evidence for output, but each generator would have to keep every suspect pause |
| **An unsolicited pong and the client's `TCP_INFO`** | Chosen. Only the gateway's kernel answers it |

That leaves one case. During a partition the gateway writes a cursor, and its TCP backs off. An update becomes due after the repair, the
probe is acknowledged at once, and the update still waits for the next retransmission. So a proven timeout marks the route to that machine
for as long again as it lasted. In that time the probe is a ping, and the socket counts as cut off until the pong.

The evidence can begin up to one probe interval, 1 s, before the failure. A failure that ends between two probes, or that loses only the
gateway's segments while probes are acknowledged, leaves none, and the pause is reported as a violation.

An independent review found that the first version hid these defects:

| Hidden defect | Fix |
|---|---|
| The gateway of 0.2.0 overflowed a queue of 10,000 packets/s with 600 sockets at 200 edits/s. The timeouts excused all pauses above 2.2 s, in 5 rooms | A timeout counts only if no waiting socket to that machine gets an acknowledgment. So the loss of single connections can be reported as a violation |
| A gateway that stalled within the route's backoff, even on sockets that had recovered | A socket's backoff starts no earlier than its last received data |
| At the end, only the first socket that lacked a frame was examined, and it could be a cut-off one | All are |
| A room ends 1 s after a missing frame is overdue, so any longer deduction hid lost output | An outage restarts the settle timeout |
| An outage during a gateway's pause or a frame's transfer was deducted twice | Once |

The simulator cuts no client off, so its TCP model reports no timeouts.

**Forgotten peers.** A closed peer was forgotten 45 s after its first leave. It is now kept while an open socket that overlapped it lacks that leave.

## Measured

In a network namespace, with 2,000 sockets, 50 edits/s, cursors, churn and a limit of 2.2 s on every pause, one run each:

| Fault | Before | After |
|---|---|---|
| Both directions lost for 8 s | 242 rooms violate P5 | 309 outages, no violation |
| Both directions for 2 s | | 22 outages, no violation |
| Only the clients' or only the gateway's packets, for 8 s | | 303 and 570 outages, no violation |
| SIGSTOP to the gateway for 4 s | | No outage, 77 rooms violate P5 |
| 8,000 sockets at 200 edits/s, cuts of 3, 15, 50 and 75 s | | 264 to 5,157 outages, no violation. After 75 s, 12 rooms were still waiting at the end |

## A backoff that the kernel no longer reported

After most [zone cuts](zone-heal.md), single sockets exceeded the 2.2 s by up to 1.1 s. The cuts above had never shown that, because their network was perfect afterwards.
The reproduction relays packets between two network namespaces with a round trip of 20 ms. It drops all for 10 s while two hosts drain, and then a few at random. It has 4,500 sockets and 200 edits/s.

Samples of `TCP_INFO` showed the same state in nine of ten traces; the tenth had no sample left. The client's kernel had not sent the socket's edits, and waited for a retransmission timeout of 7 s.
But `tcpi_retransmits` had returned to zero once the gateway's data arrived, which is within 2 s of the heal. The generator took that for the end of the outage, up to 5 s early.
**The gateway was not late: it had not received the edit.** A segment now also counts as timed out while `tcpi_backoff` is positive and data is unacknowledged. A stopped gateway
causes no such state, because its kernel acknowledges the data or closes the window.

| Loss after the heal | Rooms that violated P5 before | After |
|---|---|---|
| None | 0 (one run) | |
| 1% | 2, 5, 0 | 0, 0, 0 |
| 3% | 6, 0, 0 | 0, 0, 0 |

A [review](independent-check.md#review-of-the-backoff-rule-and-of-repeated-queries) found that this excused too much. That state is now an input delay, which postpones only the frames that the gateway lacks.

A violation now lists the socket's TCP state, sampled twice per second. Unacknowledged bytes mean that the gateway lacked input, and segments out of order that it had written output which was lost.
