# An endless turn that loaded pages never timed out

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** A handler listed a room of 48 MiB forever. After a minute it still ran.

**Cause.** The clock restarted after each load. The timeout must cover the whole turn.

**Fix.** The clock spans loads. That alone did not end the turn within 60 s, because it mostly waits for the store. The wait for a page that the turn has loaded
before now counts too, up to 5 ms, and the room served again after 8.5 s in one run. Counting all waits was rejected, because a slow store would isolate healthy
rooms.

**Cost.** A turn that reloads over 1,000 pages can time out.

**Test.** `TestTurnTimeoutSpansLoadsButOmitsTheirWaits`, `TestOnlyReloadsCountTowardsTheTurnTimeout`.
