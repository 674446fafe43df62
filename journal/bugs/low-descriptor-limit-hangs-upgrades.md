# With few descriptors, a gateway left upgrades waiting and closed its sockets

**Found by.** A model that tried situations from other projects' bug reports on 5ba02f37, on real processes.

**Symptom.** Under `prlimit --nofile=100`, 140 of 200 upgrades got no answer, and a host's restart closed editors.

**Cause.** The gateway kept a tenth of its limit for everything but clients, and its loops and links needed more.

**Fix.** It [reserves descriptors for its links](../process-environment.md#few-descriptors), and resets a connection that it cannot keep.

**Test.** `TestGatewayWithFewDescriptorsRefusesUpgradesAndKeepsItsSockets`.
