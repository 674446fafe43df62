# `rollout start` accepts a new child type

**Found by.** An independent tester, a model, which tested upgrades.

**How it shows.** A canary's build adds an entry to `ChildTypes` without a new `Schema`, and a room creates such a child there. After `rollout abort`, every request that reads that room's children gets 500, until a build with the type is deployed. No data is lost, and `status` does not name the room.

**Cause.** Hosts announce only their root types in `protocol.RoomType`, so `checkSchema` in `internal/controller/rollout.go` cannot see the difference. The broken rule: `start` refuses if a room could not return.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Announce the child types of each root type in a trailing field, and compare them like the roots.

**Test.** `TestStartRefusesABuildThatAddsAChildType` is an expected failure.
