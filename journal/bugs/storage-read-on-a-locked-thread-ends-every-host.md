# A load on a locked thread crashed every host

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** An alarm read an uncached key under `runtime.LockOSThread`, and each owner died of a fatal error.

**Cause.** A load switched coroutines inside application code, which Go forbids on a locked thread. The runtime must not restrict what a handler does with its
goroutine.

**Fix.** A short-lived goroutine makes the switch. Up to eight locks that a turn leaves behind are released after it. Replacing the coroutines by channels was
rejected without a measurement, because each batch would pass through the scheduler twice.

**Cost.** One goroutine per load.

**Test.** `TestTurnMayLoadAndReturnOnALockedThread`.
