# Healthy suspects can exceed the memory for isolated rooms

**Found by.** An independent tester of [the fix for unattributed crashes](panic-in-timer-callback-ends-every-host.md), a model, on real processes. It
is a regression of that fix.

**Symptom.** One crash made suspects of 180 rooms of 7 MiB. Their process was then killed about 800 times in 15 s, which interrupted all their tasks.
Edits were answered, and no socket closed.

**Cause.** Up to 256 rooms become suspects, whatever their size, and must then fit in `--max-isolated-memory-bytes`. They reopen without backoff.

**Fix.** Open, and not attempted yet. The choice of suspects needs a bound on their memory. The fix that caused this stays, because the earlier bug
ended every host.

**Test.** None yet.
