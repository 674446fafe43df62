# A storage write in `OnUpdate` made a Yjs document unreadable

**Found by** a review.

**Symptom.** The hook stored the key `last-modified`. The update got 204, and every later `GET` got 500.

**Cause.** The application shares the document's storage, and the document parsed every key that starts with `b`, `e` or `l`. It must read only its own.

**Fix.** It recognizes its keys by their whole form: a record's key has a fixed length and ends with a chunk index below 8, which no text does.
The few reserved keys are documented, and a hook that overwrites the marker fails its turn. After a wake, the old code took the log's position from
the application's key, and stored later updates behind it. Any position is therefore accepted, so those documents open whole.

A separate key space for the hook would have hidden what applications have already stored, and moving the document's keys would have prevented a rollback.

**Cost.** One cached read per update if `OnUpdate` is set. A wake still scans the application's keys that start with `e` or `l`.

**Tests.** `TestOnUpdateSharesTheStorage`, `TestLogThatAnEarlierReleasePutBehindAnApplicationKeyIsRead`, `TestOnUpdateCannotOverwriteTheMarker`.
