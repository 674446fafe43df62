# A gateway that was short of CPU closed sockets after more than 2 s

**Found by** models, with the benchmark's checker, which reported closes after 2.2 to 2.3 s in mass wakes.

**Cause.** Closing began 100 ms before the limit, plus a time for each waiting socket. A delayed loop reads a frame late, and notices its deadline late again.
With delays of 180 ms, a test's socket closed after 2.22 s. The runs of the benchmark were not repeated, so that this was their cause is inferred.

**Fix.** The slack includes twice the delay of the loop's ticks, up to 200 ms each, if two late ticks came within 2 s. A single pause predicts no other, and adds nothing.
On real processes, a gateway was stopped for 190 of every 200 ms while a host was paused. The latest of six closes came after 2.03 s before, and after 1.75 s now.

**Cost.** Such a gateway waits for a takeover for as little as 1.58 s, instead of 1.9 s.

**Open.** A gateway does not know the packet rate of its interface. [24,000 closes at 30,000 packets/s](../handoff-deadline.md#closing-24000-sockets-through-one-interface) need 1.6 s, so they would have to begin
before the takeover of a single host could end. Longer delays of the loop than 200 ms also make a close late. Without a limit on packets, 18,000 sockets closed within 2 s on four cores that also ran their clients (one run).

**Tests.** `TestLoopThatIsRepeatedlyDelayedClosesWithinTheHandoffDeadline` and `TestOnlyRecentRecurringTickDelaysAddToTheSlack`. `TestMassCloseThroughASlowInterfaceMeetsTheHandoffDeadline` is an expected failure.
