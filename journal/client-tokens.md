# Client tokens

These choices follow from reasoning, not from measurements.

**Expiry on an open socket.** Closing at `exp` would bound revocation. But a browser puts its token in a URL, where it
should be valid for minutes, and 18 million sockets with ten-minute tokens would rejoin 30,000 times a second, each with
a snapshot. A token therefore admits a socket and no more. A room that needs revocation has the claims, alarms and `Close`.

**Room scope.** One claim with `*` as a wildcard is the usual form. A backend that signs whatever ID a user chose for a
new room would then sign `whiteboard/*`. Exact rooms and prefixes are separate claims, and an empty prefix grants nothing.

**Where to verify.** The hook first ran on the room's loop, where a signature or a key fetch would delay edits. It now
runs on a goroutine, with a bound per loop.

**An unknown key ID.** keyfunc returns "not found" whether the key set lacks the ID or the fetch failed. That would be a
1008, on which clients stop for good, during a rotation that coincides with an outage. Failed fetches are counted, and
only a fetch that succeeded can refuse an ID.

**Origins.** The usual default, `Origin` equal to `Host`, fails on loopback, because any site can resolve its own name to
127.0.0.1. An anonymous loopback gateway admits only loopback origins, at the cost of pages opened from a file.
