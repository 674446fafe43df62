# A client's text in a panic named the room to isolate

**Found by.** An independent tester of the guards, a model, on real processes.

**Symptom.** A goroutine header at byte 4,096 of a panic's value got another room isolated, and the faulty one kept ending hosts.

**Cause.** The parser took each part of a long line for a line. Only the start of a line is certain to come from Go's runtime.

**Fix.** It discards the rest of a long line.

**Cost.** None.

**Test.** `TestTextOfAPanicCannotNameOrHideARoom`.
