# The load generator abandoned an edit during a transfer

**Found by** a model, when another schedule made `TestGatewayWhoseDelayIsIndependentOfItsBytesKeepsItsSpectators` report an infinite latency without a close.

**Cause.** A client with a `session_duration` left while its socket was transferring. Its last edit waited to be resent on the new connection, so no room received it, and it counted as lost. roomd was not at fault.

**Fix.** A client stays for another session if it has an unanswered request during a transfer. The test is unchanged.
