# An event of an isolated room ended three processes instead of two

**Found by.** A test that failed intermittently on a busy machine.

**Cause.** The count of an event's crashes was local to one turn. If the repetition after a crash asked for a migration, the event's next turn counted from zero.

**Fix.** The room keeps the count, and the process that was opened for the event, while the event's turns ask for migrations.

**Test.** `TestCrashCountOutlastsTheTurnsOfMigrations`, whose handler needs its children only after its first exit. Without the fix it counts three exits.
