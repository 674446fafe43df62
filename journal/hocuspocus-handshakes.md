# What opens a Hocuspocus document

A model tester found nine bugs on shared connections with one cause: any message could open a document, and the room trusted every update after a state vector.
The source of providers 2.15, 3.4 and 4.11 shows why neither holds.

| What a provider does | Consequence |
|---|---|
| Resets its count of unsynced changes with each state vector | The acknowledgment of an earlier update confirms a later one. |
| Sends its vector even if its token function has thrown | A vector without a token is not its last reset. |
| Answers a request for a token without a vector | A token is no handshake. |
| Queues messages per connection, and sends them after the server's first message | The updates, tokens and Close message of a destroyed provider follow the handshake of its successor. |
| Repeats everything in its `SyncStep2` | Earlier updates can be discarded. |

## The rules

1. **The gateway opens a document only for a token and then a vector** (`hocuspocus/provider.go`). A notice then follows only a handshake, so an application that
   answers each notice with `authenticate()` never has two handshakes in flight.
2. **The room stores no update between the vector and the `SyncStep2` that can be from another lifetime** (`yjs/deferral.go`).
3. **The provider's last token decides its access** (`gateway/socket_providertoken.go`).

The connection's first message still opens its document at once, because a client with one document may write without a vector.
For that document, and for a URL with a name, the room acknowledges no update from before the token, and has the provider reconnect.

## Options

These were reasoned from the providers' source. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Whose Close message is this? | Send a notice for each one within a handshake | Rejected. A successor that awaits its token would begin a second handshake. |
| | Ignore it if a `SyncStep2` follows | Rejected. The room has by then acknowledged the predecessor's updates to the successor. |
| | Probe with a state vector | Rejected. The answer is a whole copy, which the room would acknowledge. |
| | Probe with a request for a token | Chosen. Only an attached provider answers, and a surplus token is harmless. One without token sync reconnects 30 s after its next message. |
| Which updates wait for the `SyncStep2`? | All | Rejected. A client that only writes never answers. |
| | Those for a deleted or restored document, and those of a page without the marker | Chosen. An ordinary reconnect stores its queue as before. |
| How does a notice spare version 2? | Detect the version | Only version 4 names it. Versions 2 and 3 send the same bytes. |
| | A denial before the notice | Chosen for both. It detaches version 2, which then does not get the notice. |
| Can a ping order a handshake after a notice? | | No. A browser's network stack answers it before the page has seen the notice. |

## What no server can do

**A second handshake on an open socket** resets the count while acknowledgments are on the wire, as `forceSync` does. A provider that replaces another takes such acknowledgments too.
`yjs/test/provider-limits.test.js` shows both without a server.

**A provider without a token of its own has that of the URL.** After a logout, its next connection sends the same bytes as a provider that never had the option `token`.
The room could remember the URL's token at the logout and refuse it. That was rejected: one token can be in a link that many users share, and any of them could then lock out the rest.

## Cost

- An edit through a connection with four documents, in virtual time with its client and host: 3.5, 3.2 and 3.2 µs before, and 3.4, 3.4 and 3.6 µs after, with the same allocations.
- A client with the framing of Hocuspocus must send a token message on a URL without a name, and a vector for every document but the connection's first. It must answer the room's vector to write to a deleted or restored document.
- A provider's token is verified even if the URL has one: one more signature per document.
- A provider of version 3 gets `onAuthenticationFailed` before each permanent notice, and no 3 s after a retryable close. It has no `authenticate()`.
