# A script's instances had another lifecycle than those of Go

**Found by.** A model tester, on real processes.

**Symptom.** `delete` failed if an `onClose` was `async`. A constructor listed the socket that was opening. A migration that deleted a child ran the root's constructor on old data. A script could catch the failure of a child's constructor, and commit its writes.

**Cause.** Only the outermost call ran promise jobs. The engine's `New` did not construct a child's instance, or one whose room had changed its runtime: the first handler did. A child found its runtime through the root's instance.

**Fix.** `New` always constructs. The runtime is the room's `engine.Environment`, and losing it discards all instances between two transactions. A nested call runs its own promise jobs, and only those.

**Test.** `TestScriptRoomsHaveTheLifecycleOfGoRooms` runs 15 scenarios on a Go type and on a script, and compares what each handler sees. Also `TestConstructorAfterALostRuntimePrecedesTheOpeningSocket`.
