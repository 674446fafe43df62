# A slow download ended with `token expired`

**Found by.** A model tester, on real processes.

**Symptom.** A snapshot took 105 s at 1 Mbit/s, and tokens lasted 60 s. The socket closed after it, although the client's token function worked, and the next socket did the same.

**Cause.** The request for a token waits behind the socket's output, and the clients sent a token only when asked.

**Fix.** The welcome has the gateway's time. A client sends a token when that clock reaches the `exp` of its last, which leaves the 30 s of allowed skew, and retries every 5 s. Without a backlog, the gateway's request comes first.

| Other option | Why not |
|---|---|
| Keep the socket until its request has been written | A client that reads slowly would extend its own access. |
| The first token's lifetime in the welcome | Later tokens can have another, and a message with that would wait behind the download too. |
| The client's own clock | A browser's can be wrong by hours. |

**Still open.** Clients of 0.6.0 and Hocuspocus providers send a token only when asked, so they still reconnect in this case.
`TestClientThatAnswersTokenRequestsKeepsItsSocketAfterADownload` has that as an expected failure.

**Test.** `TestClientThatHasNotBeenAskedSendsATokenAtItsExpiryByTheGatewaysClock`, and its counterpart in `sdk/js/test/token.test.js`.
