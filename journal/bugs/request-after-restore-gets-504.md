# A request just after `restore` can get 504

**Found by.** An independent tester, a model, which wrote applications against the manual.

**Symptom.** An HTTP request that was sent after `restore --overwrite` had exited 0 got 504 `the room ended this gateway's stream`, if its gateway had served the room in the last second.

**Cause.** The restore fences the owner and ends the room's streams. The gateway learns of the end only from its next successful attach, up to 200 ms later. A request that arrives meanwhile joins the ended stream. `handleEnd` fails it, because the gateway does not track whether an earlier attempt ran a request. `delete` works in the same way, but rarely shows it.

**Fix.** Partial. A request does not join an idle stream that has lost its owner. It starts a new stream, as it would a second later. No request is sent twice.

**Still open.** If the stream has a socket or an earlier request, a new request joins it and can get 504. The answer is safe: it says that the outcome is unknown. A complete fix would move the requests that no owner has accepted to the renewed stream, where a mistake would run one twice.

These requests were sent as soon as the command had exited, on one machine:

| 504 after `restore` | Before | After |
|---|---|---|
| No socket | 40 of 500 | 0 of 500 |
| One socket on the same gateway | 145 of 500 | 126 of 500 |

**Cost.** A request that meets an idle stream during a move also starts a new stream, which the room must commit.

**Test.** `TestRequestAfterARestoreIsServed`, whose case with a socket is an expected failure, and `TestRequestThatPrecedesARestoreIsNotRepeated`.
