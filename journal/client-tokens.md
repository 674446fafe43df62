# Client tokens

These choices follow from reasoning, not from measurements.

**Expiry on an open socket.** Closing at `exp` would bound revocation. But a browser puts its token in a URL, where it
should be valid for minutes, and 18 million sockets with ten-minute tokens would rejoin 30,000 times a second, each with
a snapshot. Up to 0.5.0, a token therefore admitted a socket and no more. Now the gateway asks for a new one where the protocol allows, and closes the other sockets only with `--close-expired-sockets`.

**How a room learns of new claims.** A method of the handler would need the instance, so every refresh would wake its room: 3,300 wakes a second at 2 million sockets.
`OnToken` is a field of the type, so gateways know whether it exists. Without it they compare a hash of the claims, and only a change reaches the room, which closes the socket.
The event is a volatile frame with a request, so ordering, replay after a crash and failures needed no new case. The socket's later input waits during the verification, as it does for an inflation.

**Transfers and replays.** They present a new token and run no application code. A demoted user could have kept the old role for ever, by reconnecting with each new token.
The socket's record therefore has the hash, and other claims get a new socket. An issuer that adds a random claim other than `jti` loses transfers and replays.

**Room scope.** One claim with `*` as a wildcard is the usual form. A backend that signs whatever ID a user chose for a
new room would then sign `whiteboard/*`. Exact rooms and prefixes are separate claims, and an empty prefix grants nothing.

**Where to verify.** The hook first ran on the room's loop, where a signature or a key fetch would delay edits. It now
runs on a goroutine, with a bound per loop.

**An unknown key.** Clients stop permanently on 1008, so an unknown key gets 503 unless the token has expired. The first
design refused an ID that a successful fetch did not list, on top of the keyfunc library. An issuer that published a key one
second after signing with it locked clients out for five minutes. That library also took any JSON object for an empty set,
and rejected a set for one key that it could not parse. The cache is now our own, and jwkset only parses single keys.

**Origins.** The usual default, `Origin` equal to `Host`, fails on loopback, because any site can resolve its own name to
127.0.0.1. An anonymous loopback gateway admits only loopback origins, at the cost of pages opened from a file.
