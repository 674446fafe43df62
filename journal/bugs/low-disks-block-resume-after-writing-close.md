# On low disks, a session could not resume if `OnClose` wrote

**Found by.** An independent tester of the application interface, a model, on real processes.

**How it showed.** `OnClose` stored a small value, and the stores were low. Every resume was refused with 1013 `storage full`, so the client could not even send a delete.

**Cause.** [An earlier fix](postponed-close-follows-resuming-open.md) moved the previous socket's postponed `OnClose` into the resuming open's turn, and its write failed that turn.

**Fix.** The writes of that `OnClose` use the store's budget for migrations, which exists for writes that must precede a read. Resuming ahead of the close was rejected: the application would see a client leave that has just returned.

**Cost.** Resumes share those 16 MiB per store with migrations. Beyond them, such a resume is refused until space is freed.

**Test.** `TestSessionResumesOnFullStorageAfterACloseHandlerThatWrites`.
