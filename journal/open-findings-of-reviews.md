# Open findings of earlier reviews

No fix was attempted since the linked notes. Each test states the correct behavior, and is an expected failure.

| Bug | Notes | Test |
|---|---|---|
| A migration always fails if it exceeds 16 MiB with its stored closes, and their `OnClose` needs a large migration of a descendant. | [Reviews](independent-check.md) | `TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant` |
| While a child's migration fails, the work of its retries is quadratic in its closed sockets. | [Reviews](independent-check.md) | `TestRetriesOfAFailedMigrationAreLinearInClosedSockets` |
| Sockets close if their rooms move just before a mass wake that the store limits. | [Mass wakes](mass-wakes.md) | `TestDrainBeforeAStoreBoundMassWakeClosesNoSocket` |
| A socket closes if its host fails during a large reply, and an edit follows the query. | [Large replies](large-replies.md) | `TestSocketSurvivesTheLossOfALargeReplyThatPrecedesAnEdit` |
