# A gateway dropped the value that a socket set just before it lost its connection

**Found by.** A model tester, on real processes.

**How it showed.** In 22 of 25 rounds, peers on the sender's gateway kept the previous value of a replayed socket, while the others got the new one.

**Cause.** The gateway discarded a value of a connection that had closed. That was right only while a socket always closed with its connection.

**Fix.** It stores the value. If the socket has closed, its clear follows.

**Test.** `TestValueOfALostConnectionReachesItsOwnGateway`.
