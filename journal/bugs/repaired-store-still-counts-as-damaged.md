# A repaired store still counted as damaged

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** A store replaced its corrupt database after a canceled forced recovery, and was restored from its peers. `unrepairable_damage` stayed 1, and a later `force-recover` called its replica damaged.

**Cause.** The flag described one database, but outlived its replacement.

**Fix.** Opening the empty database clears the flag, and the gauge follows it.

**Cost.** None.

**Test.** `TestReplacedDatabaseIsNoLongerUnrepairable`.
