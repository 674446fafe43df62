# Two imports of one room both succeeded

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** In about 60 of 200 pairs without `--overwrite`, both commands exited 0, and one content was lost.

**Cause.** The first command ignored a fenced release. Also, the second one's takeover was conditional only on the epoch, which a release does not change, so it could replace a room that had just been completed.

**Fix.** A command whose release is fenced reads the header, and fails if another restore has the room. Without `--overwrite`, a takeover starts with a transfer, which the store refuses after any commit or release. A stricter `OpRestore` would have needed a new stored format.

**Cost.** One more write per interrupted room.

**Tests.** `TestRestoreSkipsARoomWhoseConcurrentRestoreFinishesFirst`, `TestRestoreFailsIfAnotherTakesOverBeforeItsRelease`.
