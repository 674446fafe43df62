# A failed repetition of a query made a session drop its next message

## Who found it

Two independent testers, both models, in the areas core and clients.

## How it showed

A host crashed with the large reply to a session's query. The query ran again on the next owner and failed, and the socket closed with 1011 `frame N:`.
The client gave number N to its next edit, and the resume said `committed: N`. That edit was confirmed and never ran. Both client libraries ended with a protocol error instead.

## Cause

The rule is that a gateway reports about a message only what the store has, and otherwise an unknown outcome. `frame N:` says that N is not counted,
but the first run had counted it. An earlier change preferred a queued 1011 to the 1013 for a lost payload, to give a more specific reason.

That preference also overrode the host's guard for small replies, so they were miscounted too, and a test expected it.
It also let the failure of a later message confirm earlier ones whose replies had been dropped.

## Fix

The preference is deleted: a lost payload always closes with 1013. `internal/gateway/roomclose.go` names a failed frame only if its number is above the count in the room's close.
That also covers a repetition that is first handled without effect, and fails when a second crash replays it.

Decrementing the count was considered and rejected. Later queries may have been counted as well, and the count would no longer only rise.

## Cost

The client of such a query sees `lost output`, not the handler's failure. After the resume, the query counts as committed without a reply, as after any lost connection.

## Tests

`TestCloseNamesNoFrameThatTheSessionHasCounted`, `TestHandlerFailureDoesNotHideALostReply` and `TestFailureAfterARepeatedQueryFollowsItsReply` in `internal/gateway`.
For small replies, `TestRepeatedQueryThatFailsIsNamedOnlyIfNoSessionHasCountedIt` in the simulator, which replaces the test that expected `frame 1:` for a session.
