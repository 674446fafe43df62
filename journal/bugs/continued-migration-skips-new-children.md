# A build that finished an earlier migration never migrated the children that it created

**Found by.** A model tester, on real processes.

**How it showed.** A root's migration from 1 to 2 moved entries into new children, and a build with schema 3 finished it. Those children were recorded with schema 3, and had data of schema 2.

**Cause.** Every object that a migration created or used got the build's schema.

**Fix.** A descendant gets the schema of its parent, which during a step is `Step.ToSchema`. Using its instance migrates it to the build's schema first. Refusing instances, as a revert does, would have broken working migrations.

**Tests.** `TestStepsOfAnEarlierMigrationGetDescendantsWithTheirOwnSchema`.
