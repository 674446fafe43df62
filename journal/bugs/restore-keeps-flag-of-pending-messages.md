# `inspect` misreported the pending messages of a restored room

**Found by.** A model tester, on real processes.

**How it showed.** After `delete` or `import`, it printed a count of 0 and a failed load, or omitted messages that were pending.

**Cause.** A restore kept the header's `HasPendingMessages` of the replaced content. A receiver could then also delete a receipt that a restored message needed.

**Fix.** The restore sets that flag from the keys that it writes, and has a host activate a room that has it.

**Tests.** `TestRestoredHeaderAnnouncesPendingMessagesAndTheRestore`.
