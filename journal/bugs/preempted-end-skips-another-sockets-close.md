# A preempted stream end skipped the close handler of another socket

**Found by.** An independent tester of [the preemption](gateway-crash-closes-editors-of-other-gateways.md), a model, on real processes.

**Symptom.** A gateway crashed, and one socket's `OnClose` hung. Its client resumed meanwhile. The `OnClose` of the next socket never ran.

**Cause.** A timeout marks the end with a failure, which removes the gateway's first socket without its handler. The resume overtook the end and
removed that socket, so the failure applied to the next.

**Fix.** An end with a failure is not preempted. It yields after the turn that consumes the failure.

**Test.** `TestPreemptionOfAStreamEndKeepsTheOrderOfEachGateway`.

The [turn queue](../turn-queue.md) has since replaced the time slices. Their unit tests are now those of `internal/host/turnqueue`.
