# A child's copy waited until a host of 0.6.0 was upgraded

**Found by.** A model tester, on real processes.

**How it showed.** With one host of each release, 8 of 24 calls of `RestoreFrom` had no result after 16 s, and finished when the last host was upgraded. Their sources were idle rooms with a lower schema.

**Cause.** The target's host asked the source's host for a migration, with a message that 0.6.0 skips. Each attempt held one of the host's 16 slots for 5 s.

**Fix.** Below format 7, the host first checks the release in the link's handshake. If that is 0.6.0, it takes the source itself.

**Cost.** If it cannot, because a host of 0.6.0 owns the source or a rollout assigns it there, the copy fails, as it does for a host with a lower schema.
Waiting would let `RestoreFrom` replace all edits of the meantime.

**Tests.** `TestSourceMigrationDoesNotWaitForAHostOfRelease6`.
