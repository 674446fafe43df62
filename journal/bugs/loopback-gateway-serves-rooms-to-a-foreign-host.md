# DNS rebinding reached loopback listeners

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** A `GET` with a foreign `Host` and no `Origin` read a room of an anonymous loopback gateway, and the status page and profiles of its
nodes.

**Cause.** The gateway took a request without `Origin` for one that no page had sent. Browsers omit it from a page's reads of its own site.

**Fix.** For such a read, the origin list applies to the site that `Host` names. Loopback monitoring ports and profiles refuse those names. IP
addresses, `.localhost` and names without a dot pass, because no public DNS serves them, and proxies and containers use them. `Sec-Fetch-Site` cannot
identify browsers here: they do not send it over plain HTTP to such a name.

**Cost.** A proxy that forwards a domain name to an anonymous loopback gateway needs that site in `--allowed-origins`.

**Test.** `TestAnonymousLoopbackGatewayRefusesAForeignHost`, `TestLoopbackMonitoringServerRefusesAForeignHost`.
