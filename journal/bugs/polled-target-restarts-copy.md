# A copy never finished while requests created and deleted its target's root

**Found by.** A model tester, on real processes.

**How it showed.** With a handler that deletes an empty room, polling the target every 100 ms kept a copy of 32 MiB from finishing.

**Cause.** Each request discarded the keys that were staged in place. The next attempt would have staged behind the prefix, but only if the root still existed.

**Fix.** The discard leaves an empty state, and an attempt that finds one stages behind the prefix. That also covers two senders that take turns.

**Tests.** `TestCopyFinishesWhileRequestsCreateAndDeleteTheRoot`.
