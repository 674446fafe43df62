# Presence that is relayed during a close has no departure

**Found by.** An independent tester, a model, which tested the application interface.

**How it shows.** A room closes a socket that has `RelayPresence`, and the client sends its first cursor before the close has committed. Other clients of that gateway get the cursor and never a departure. This needs no fault, and affected 61 of 65 such cursors.

**Cause.** The host reads the socket's last value at the end of the closing turn, and ignores later ones. `tryRelayFrame` in `internal/gateway/relay.go` publishes locally until the close arrives. The broken rule: a departure follows the close of each socket that has presence.

**Fix.** The close's output names the version from which the host derives its departure. A gateway with a newer value discards that departure, and [requests its own](move-or-crash-skips-departure.md).

**Cost.** One more turn and commit for such a close.

**Tests.** `TestValueThatIsRelayedDuringItsSocketsCloseGetsADeparture` in `internal/host`, and `TestDepartureFollowsTheLastCursorThatIsRelayedDuringAClose` in the simulator.
