# A deep Yjs value is refused

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** An `undefined` at depth 300 gets 400.

**Cause.** Values deeper than 256 are stored as JSON, for earlier releases.

**Fix.** A deep value that JSON cannot represent is stored unchanged, from stored format 5 on. Until then it gets 1013 or 503, so its author repeats it after the upgrade.

**Cost.** 697cb97 cannot read such a value from a backup. Below format 5, each update is parsed once more.

**Tests.** `TestDeepValueThatIsNotJSONIsAccepted`, `TestDeepValueThatIsNotJSONWaitsForTheEndOfAnUpgrade`.
