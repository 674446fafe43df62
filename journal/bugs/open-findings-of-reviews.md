# Open findings of earlier reviews

No fix was attempted since the linked notes. Each test states the correct behavior, and is an expected failure.

| Bug | Notes | Test |
|---|---|---|
| A migration always fails if it exceeds 16 MiB with its stored closes, and their `OnClose` needs a large migration of a descendant. | [Reviews](../independent-check.md) | `TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant` |
| A socket closes if its host fails during a large reply, and an edit follows the query. | [Large replies](../large-replies.md) | `TestSocketSurvivesTheLossOfALargeReplyThatPrecedesAnEdit` |

Two others have been fixed: the [quadratic retries](../failed-migrations.md) of a child's migration, and the closes after a move just before a [mass wake](../mass-wakes.md) that the store limits.
