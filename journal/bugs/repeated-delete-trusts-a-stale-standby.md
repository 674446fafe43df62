# A repeated `delete` or `restore` trusted a stale standby

**Found by.** An independent tester, a model, on real processes.

**Symptom.** A standby was cut off, and a new host got a room. A `delete` could not reach that host, and exited 1. Repeated through the standby, it exited 0, and an idle socket stayed open on the deleted content. `restore --overwrite` did the same.

**Cause.** The command took a host that the status lacked for a removed one. A first attempt checks the status against the view in which the owner acquired the room, but the room's header no longer has that view afterwards.

**Fix.** Unless the status lists the replaced owner, the command reads the committed view's version from the system room, and waits for a status that is at least as recent. A standby with the current view suffices.

**Cost.** Two more reads for a room that is incomplete, or whose last restore or deletion replaced a host that has since left. The command fails for such a room while the system shard is unavailable.

**Test.** `TestRepeatedCommandTreatsAnUnlistedHostAsRemovedOnlyInTheCommittedView`.
