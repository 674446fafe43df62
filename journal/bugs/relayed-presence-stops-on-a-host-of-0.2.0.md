# Relayed presence stopped on a host of 0.2.0

**Found by.** An independent tester, a model, once during an upgrade. It repeats in every run of the steps below.

**How it showed.** A socket opened on an upgraded host, and its room then moved to a host of 0.2.0. Its cursors reached only the sockets of its own gateway until the room moved again.

**Cause.** The socket kept its relay, and 0.2.0 ignores the relayed values in `Events`.

**Fix.** That release accepts values in an `Attach`. A gateway that has new values for such a host attaches again, at most once per second, when none of its events is outstanding (`internal/gateway/oldhost.go`).
Ending the relay was rejected, because other gateways would keep the relayed value, whose version is higher than any that a handler sets.

**Cost.** On such a host, cursors reach other gateways about once per second. Each attach counts as a handoff.

**Test.** `TestHostOfTheFirstVersionGetsRelayedPresenceInAttaches`.
