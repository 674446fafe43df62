# With few descriptors, a gateway left upgrades waiting and closed its sockets

**Found by.** A model that tried situations from other projects' bug reports on 5ba02f37, on real processes.

**Symptom.** Under `prlimit --nofile=100`, 140 of 200 upgrades got no answer, and a host's restart closed editors.

**Cause.** The gateway kept a tenth of its limit for everything but clients, and its loops and links needed more.

**Fix.** It [reserves descriptors for its links](../process-environment.md#few-descriptors), and resets a connection that it cannot keep.

**Test.** `TestGatewayWithFewDescriptorsRefusesUpgradesAndKeepsItsSockets`.

## A lost spare

That test once failed after 62 s on a busy machine, which is one wait of 60 s. Its log was not kept, so this cause is from reading the code.
At the limit, the listener closes a spare descriptor in order to accept and reset a connection. Another thread can use that number for a moment, as for a dial or a reading of the CPU supply.
The spare then failed to reopen, and the next connection got its number and kept it, so all later upgrades waited.
The listener now reopens the spare before each accept, and keeps no connection without one. `TestConnectionDoesNotKeepTheDescriptorOfALostSpare` covers that.
