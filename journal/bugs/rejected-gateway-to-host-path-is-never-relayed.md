# A path that failed with an error was never relayed

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A firewall answered one gateway's packets for one host with resets. Sockets closed, and that gateway answered 504 for as long as the rule
stayed. Links from hosts to a store failed in the same way. A firewall that dropped the packets closed nothing.

**Cause.** Any broken path must start a search for a relay, but only silence did. A connect that fails at once is never late.

**Fix.** A dialed link whose connection fails before the handshake starts the same search, for every role. The existing budget limits futile races.

**Cost.** A process that has exited now causes the same few races as one whose machine is silent, until the view drops it or lists it as down.

**Test.** The case `rejection` of `TestLinkTakesARelayAndReturnsAfterTheFault`. The simulated network can now reject connections.
