# `--safe-shutdown` forgets an announced stop

**Found by.** An independent tester of [the fix for silent peers](safe-shutdown-exits-when-peer-blips.md), a model, on real processes. It is a
regression of that fix.

**Symptom.** A store stopped cleanly, and the controllers were restarted. When the whole cluster then got SIGTERM, the controllers kept running. A
second signal ends them, and nothing is lost.

**Cause.** Only the processes that heard an announcement know of it. A later one takes that store for crashed.

**Fix.** Open, and not attempted yet. Peers could pass announcements on. The fix that caused this stays, because the earlier bug stopped needed
stores.

**Test.** None yet.
