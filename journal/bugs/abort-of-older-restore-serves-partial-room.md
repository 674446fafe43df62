# `--abort` released a partial room of an earlier release's restore

**Found by.** It was known from reading. An independent tester, a model, which tested the known bugs, showed it on real processes.

**How it showed.** A restore by aa4d36d was killed within a 6 MB document. After an upgrade, `--abort` exited 0, and the document was served with 2.7 MB.

**Cause.** aa4d36d wrote in place. The abort assumed that a room without an undo copy is whole, which holds only for later releases. It guessed where it had no evidence.

**Fix.** A restore now encodes the state of the content in the owner with which it acquires the room: previous, replaced or unknown. Nothing else is stored atomically with that step. An owner without this tag and without an undo copy means unknown, a repeated restore inherits that, and the abort leaves such a room unavailable and names it.

Comparing the room with the file would need no tag, but gives a wrong answer if the abort gets another file.

**Cost.** A small room that 697cb97 left unavailable looks the same, so the abort refuses it too. Repeating the restore, or aborting with that release, works. A run's ID has 32 random bits instead of 63.

**Tests.** `TestAbortOfAnEarlierReleasesRestoreNeedsAnUndoCopy`.
