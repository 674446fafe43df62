# The idempotency key of a task lacked the room's type

**Found by.** A model, by reading.

**Symptom.** The manual recommended `Task.RoomID` and `Task.ID` as an idempotency key. The first tasks of `order/42` and `invoice/42` have the same
values, so a system that receives both would skip the second.

**Cause.** A room is identified by its type and its ID, and a task function that two root types share could not learn the type.

**Fix.** `Task.RoomType` has the root's type, and the manual includes it in the key. Putting it into `RoomID` was rejected: that breaks programs that
use the ID otherwise, and changes the key of each task that the upgrade itself interrupts.

**Cost.** A program with several root types must add the field to its keys itself.

**Test.** `TestTasksOfNamesakesInTwoRootTypesHaveDifferentIdempotencyKeys`.
