# Unread HTTP responses failed the requests of other rooms

## Who found it

An independent tester, a model, in the area stress.

## How it showed

One client left 40 responses of 4 MB unread. For a minute, every request to a room of the same event loop got 503.

## Cause

A limit must act on whoever holds the memory. The gateway counted responses only per loop, and at that limit refused new requests and reset new responses.

## Fix

Responses are also counted per room. Above the room's limit, stalled ones are reset. At the loop's limit, stalled ones are reset first, and then those of the room that holds the most.
If sockets hold most of it, the sweep closes the slow readers among them. No request is refused because of output.

Resetting every response above the room's limit would have failed 17 steady downloads of 4 MB on an otherwise idle gateway.

## Cost

In an overload, a request that would have got 503 now runs, and its response may be reset.

## Tests

`TestUnreadResponsesDoNotFailTheRequestsOfOtherRooms` and `TestStalledResponsesAreResetAtTheRoomOutputLimit` in `internal/gateway`.
