# One incremental checker for benchmarks, files and the simulator

**Problem.** A benchmark must verify millions of deliveries per second in bounded memory, and a
recorded history must be checked against the same promises. Two implementations would drift apart.

**Decision.** The whiteboard's versions state the serial order, so `history.Room` needs no search. It
keeps the versions between its slowest and fastest socket, and folds older ones into a model of the
state. Porcupine was not made the main check, because it needs the whole history and is exponential
in the worst case; that option was not measured. It runs per key afterwards, under a budget of steps
instead of a timeout, so that a seed's verdict is deterministic.

`BenchmarkCheck`, one run on a busy machine: 967, 643 and 279 ns per record at 3,000, 30,000 and
300,000 edits. The last is lowest because its keys exceed the search's limit. `roomd check` took
4.7 s for a 144 MB `studio` history, and decided all 33,675 keys.

**Unknown outcomes.** An edit can commit while every socket is closing, so that no client sees its
version. A snapshot may then differ from the model, but only by edits with an unknown outcome, and by
no more of them than there are unobserved versions. 300 seeds against a correct in-memory service
with broken connections give no violation.

**P5 is weaker from outside than it reads.** A client cannot tell a handoff (2 s) from a stalled
store (10 s), so the default limit is 13 s, and a run with only host faults should lower it.

**Found.**

- On the first `studio` run, one room of 3,000 ended with a socket that lacked a `leave`. A socket had
  joined during the gateway's fan-out round and used up another socket's visit. The next broadcast
  would have hidden that, so only the end-of-run check of an idle room showed it. The report counted
  the room without naming it; it now names an example.
- A false violation: an overloaded generator left a socket unread for 13 s, and P5 blamed the cluster.
  Each loop now measures its own stalls, and the checker subtracts them.
