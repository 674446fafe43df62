# A handshake with a document of two million client IDs got its host evicted

**Found by** a model tester, on real processes.

**Symptom.** The turn exceeded its 5 s, or the host missed its heartbeats, and the room was isolated.

**Cause.** One turn loaded the document and answered. It sorted and copied state vectors three times, and grew slices of two million runs.

**Fix.** The vector is encoded from the sorted runs, only the entries that are ahead are sorted, and slices are allocated once. A turn that has waited 250 ms for the document leaves the answer to the next.

| 2,080,000 clients, in process on 3 shared CPUs, after a move | Before | After |
|---|---|---|
| Handshake with an empty vector | 5.5 s, 4.3 GB allocated | 1.7 s, 1.5 GB |
| Handshake with a current copy | 3.6 and 4.7 s, 2.8 GB | 2.6 and 2.9 s, 1.2 GB |
| `GET` | 1.3 s, 3.0 GB | 0.6 s, 1.1 GB |

These include the load, which is now a turn of its own. Most of the rest is lookups in the two vectors' maps. It still runs in a turn, so a machine that is twice as slow has no margin.

**Test.** `TestHandshakeAllocatesLittlePerClientOfTheHistory`: 152 bytes per client, against 523.
