# Hosts cannot be rolled back to 0.2.0

**Found by** a model, as finding 16 of the [independent check](../independent-check.md).

**Symptom.** After a rollback of the hosts to 36ae850, some rooms stayed unavailable, and `status` reported no problem. The same happens if the only upgraded host crashes.

**Cause.** Later hosts store the reply to a frame without a write in a form that 0.2.0 refuses. Such a host does not report the room to the controllers.

**Fix.** `status` has a problem if every active host has protocol version 1, and a later host has registered with the controller. Upgrading the hosts again is the remedy that it names.

**Open.** The rooms are still unavailable, because every later release has stored such output. `status` is silent while an upgraded host remains active, and on a controller that started after the rollback.

**Tests.** `TestStatusReportsThatOnlyHostsOfVersionOneRemain`. `TestRoomsSurviveARollbackOfHostsToVersion1` is an expected failure, which first requires that problem from real processes. `make test-upgrade` runs it.

**Closed in 0.6.0.** Nodes of releases before 0.5.0 are refused in the link handshake, so no such host can take a room. The problem in `status` and both tests are gone.
