# `erase` left the task inputs of a deleted object

**Found by.** An independent tester, a model, which wrote applications against the manual.

**Symptom.** A room deleted itself while its task ran. `erase` exited 0, and the task's input stayed on three stores.

**Cause.** `Delete` removed the keys below the object's prefix. A task's record is outside that prefix, and stays until the task returns or is interrupted.

**Fix.** `Delete` rewrites the records of the subtree's tasks with an empty input. A running function has its own copy. The result reaches no handler, so nothing can retry the task with that input. The record's format is unchanged.

The record itself stays, so that `MaxTaskCount` still bounds a room's goroutines. Until the task ends, it counts against a successor's limit, and `list` shows a deleted room.

**Cost.** `Delete` reads the room's task records, at most 64, unless it has done so since the last `StartTask`. Each rewritten record counts about 60 bytes, the task's name and the object's prefix against the turn size.

**Test.** `TestDeleteRemovesOnlyTheTaskInputsOfItsSubtree`, `TestDeletedRoomStoresNoApplicationData` and `TestRolledBackDeleteKeepsTheTaskInput`.
