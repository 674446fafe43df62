# A leak in the host confirmed healthy suspects

**Found by.** An independent tester of the isolation, a model, on real processes.

**Symptom.** One room leaked in a host that ran suspects. Up to 13 healthy rooms were confirmed for exceeding a limit of about 1 MiB.

**Cause.** The limit for child processes is what the host leaves free, and each kill at that limit confirmed the process's room. Only evidence may confirm a room.

**Fix.** The kill confirms a suspect only if its process used over half of what was free at its start, and over half of `--max-isolated-memory-bytes`.
Any other kill of a suspect's own process fails no event. A new process is tried every 500 ms.

**Cost.** On a nearly full host, a suspect that leaks is confirmed only if its turn times out.

**Test.** `TestGrowthOfTheHostConfirmsNoSuspectAndFailsNoEvent`.
