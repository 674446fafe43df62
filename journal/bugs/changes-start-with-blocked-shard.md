# `changes --follow` exited if it started during an outage

**Found by.** A review.

**How it showed.** Without a cursor, it exited 1 after 30 s while a shard had no quorum.

**Cause.** The first cursor and the first list used the bounded retry, although `--follow` must outlast any outage.

**Fix.** Those reads use the same retry rule as the later ones.

**Cost.** The feed starts only once every shard has answered.

**Tests.** `TestFollowWithoutACursorOutlastsTheTimeout`.
