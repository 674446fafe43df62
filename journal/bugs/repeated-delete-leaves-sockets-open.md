# A repeated `delete` left the room's sockets open

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** The first `delete` could not reach the owner and failed. The second exited 0, and a listening socket stayed open on the old owner with its old state.

**Cause.** The first command released the room, after which the header no longer named the host that had not been told. An unfinished duty of a command must survive that command.

**Fix.** The `RestoreRecord` names the replaced owner. Every later `delete`, `import`, `restore` or abort first tells that host, if it is still a member, so the record needs only one. For a room that is still restoring, it first tells all hosts.

Releasing only after the answer would keep the room unavailable beside a stopped owner. Always telling every host would cost rooms times hosts messages.

**Cost.** One more message for a room that was replaced before. An interrupted restore cannot be continued or aborted while a listed host is unreachable.

**Tests.** `TestRepeatedCommandFencesTheOwnerThatTheFirstDidNotReach`.
