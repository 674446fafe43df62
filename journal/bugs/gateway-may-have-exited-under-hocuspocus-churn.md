# A gateway may have exited once under Hocuspocus churn

**Found by** a model tester. In 1 of about 50 runs that attached and detached documents at random, a gateway's monitoring port refused connections. No log was kept.

**Not reproduced.** These ran on release 0.6.0, without an exit, a panic or a data race:

| Search | Extent |
|---|---|
| The same workload on real processes | 11 runs with 240,000 operations, one of them with the race detector |
| Random messages, closes, stalls and limits in virtual time | 1,500 seeds |
| Reading | The connection, its pipes and output, and the ring of batched sends |

Five more runs and 390 seeds had the same result on the current code. `FuzzSharedConnections` remains as a test.
