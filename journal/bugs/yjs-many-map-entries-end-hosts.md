# A Yjs document of many map entries ended two hosts

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A minute after 201 MB of small maps were stored, a turn timed out on one host after another.

**Cause.** No document within the limits may exceed the turn timeout, but a sweep, and the first read after a wake, searched all of it in one turn.
For 244 MiB, the search for conflicts took 17 s and allocated 5.7 GiB, and that for deleted types 6 to 11 s.

**Fix.** Those searches only read immutable runs, so above 4 MiB they run on another goroutine. An alarm polls a sweep's search, and edits continue meanwhile:
garbage stays garbage, and each edit schedules its own check. Sweeps use at most half of a host's CPUs. A handshake waits in turns of 2 s, a `GET` gets 503 after one,
and `ReadUpdate` fails after 3.5 s. A Bloom filter also keeps the keys that were set once out of the conflict search, which now allocates 110 MiB, and still takes 15 s.

A faster search would not have sufficed: one pass over that document's headers takes 1.2 s, and a search needs several.

**Cost.** A commit every 100 ms during a search. If such a document wakes before its sweep has ended, its first readers wait or retry, and a socket that waits for 10 s closes with 1013.

**Tests.** `TestConflictSearchDoesNotCollectKeysThatWereSetOnce`, `TestEditsDuringTheSearchOfALargeDocumentAreRetainedAndSwept`, `TestWaitReturnsWhileALargeJobRuns`.
