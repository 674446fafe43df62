# `rollout start` accepted a new child type

**Found by.** An independent tester, a model, which tested upgrades.

**How it showed.** A canary's build added an entry to `ChildTypes` without a new `Schema`, and a room created such a child there. After `rollout abort`, every request that read that room's children got 500, until a build with the type was deployed.

**Cause.** Hosts announced only their root types, so `checkSchema` could not see the difference. The broken rule: `start` refuses if a room could not return.

**Fix.** A type's settings end with the names of its child types, and `start` refuses a build that adds one. Earlier releases forward settings unchanged and ignore their end. Their hosts announce no child types, and are not compared: refusing would block the canary of every application with children during the upgrade.

**Cost.** The view grows by those names for each host.

**Test.** `TestStartRefusesABuildThatAddsAChildType`.
