# Pending messages had no limit per host

**Found by.** A model, in a review of the journal's limits.

**Symptom.** While a receiver is down, each of its senders kept up to 8 MiB in its host's memory, also during hibernation. In the simulator, a host with a cache of 1 MiB held all 3.2 MiB of eight rooms.

**Fix.** The channels of a host share a budget of an eighth of its cache limit. Beyond it, a channel keeps 16 KiB and one message, counts the others, and reads them from the store when it has settled those.
Refusing `SendMessage` was rejected, because one room's backlog would fail the turns of others, and a takeover could still exceed the limit.

**Cost.** None within the budget. Beyond it, a channel needs one read of the store per 16 KiB.

**Limits.** That minimum applies to each pair of rooms, so a room with thousands of unreachable receivers still holds most of its messages. So does a room that waits for the end of a restore.
A new owner briefly holds all messages of a room, while it lists them.

**Test.** `TestMessageBacklogsStayWithinTheHostsBudget`.
