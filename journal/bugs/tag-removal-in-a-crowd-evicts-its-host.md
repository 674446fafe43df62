# Removing a relay's tag from a crowd evicted its host

**Found by.** A model tester, in the unreleased fix of [the departures of a lost tag](socket-that-loses-a-tag-gets-no-departure.md).

**How it showed.** One turn removed a tag from 5,000 sockets with a value each. In both runs, on three CPUs, a host missed its heartbeats and was evicted with all of its rooms, and the departures were lost. With 2,000 sockets none was evicted.

**Cause.** The host's loop created an event for each socket and each 64 values at once, which made 395,000 events.

**Fix.** From a length of 16,384, the queue gets one event per socket and scope, and each queues its successor. No host was evicted then, and the slowest edit took 195 ms.
The 25 million frames remain: about a third of them were delivered after 45 s. The room's alarms and other departures wait for the queued events.
A first version had no such threshold. A later close's departure could then overtake the events, so a socket that regained the tag got neither. Above the threshold that remains possible.

**Test.** `TestTagRemovalBoundsTheQueueAndDeliversAllDepartures`.
