# A Yjs copy with a value just below 6 MiB was refused

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** A text and an image were stored as two updates. As one update, in a `POST` of the copy or after offline edits, they got 413 or 4413.

**Cause.** The limit of a value was applied to a run, which also has the operations before that value. A limit must not depend on how updates are batched.

**Fix.** If a run exceeds the limit, its largest single value is measured. Starting a new run for a large item would have missed the elements of an array, which share an item.

**Cost.** None. Compaction already wrote such runs.

**Tests.** `TestValueLimitIgnoresPrecedingOperations`.
