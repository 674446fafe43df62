# The monitoring port of a backup listened on all interfaces

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** `backup --continuous --monitoring-listen :PORT` served its metrics to the network, although its help says loopback.

**Cause.** Only the nodes' copy of the address logic added the default host.

**Fix.** Both call `normalizeMonitoringAddress`.

**Cost.** A remote scraper needs an explicit host in the flag, as documented.

**Test.** `TestMonitoringPortWithoutAHostIsOnLoopback`.
