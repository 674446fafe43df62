# A controller behind a resetting firewall evicted every host

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A firewall answered the packets between the active controller and the hosts with resets. All hosts were evicted, all sockets closed,
and the hosts could not rejoin.

**Cause.** One observer's broken path must not remove a node. The controller took a refused connection as proof of an exit, and an exit is exempt
from every limit on evictions.

**Fix.** After a refusal, the controller asks up to three other nodes to connect, with the test that finds relays. The process has exited only if one
of them answers that it cannot connect, and none can. Otherwise the heartbeat timeout and its limits decide. The hosts meanwhile find a
[relay](rejected-gateway-to-host-path-is-never-relayed.md). Applying the limits to exits was rejected: links close one at a time, so the first
hosts would still be evicted, and a real crash of most hosts would be repaired late.

**Cost.** The eviction of an exited host waits for three parallel handshakes, and at most 50 ms and two round trips after the first answer.

**Test.** `TestFirewallThatRejectsTheHostsEvictsNone`.
