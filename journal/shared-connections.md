# Several Hocuspocus documents on one connection

Two providers that shared a `HocuspocusProviderWebsocket` got 4400 forever, and the second document was never stored.

## Where to divide the connection

| Option | Result |
|---|---|
| One socket with several streams | Rejected without a trial. Budgets, deadlines, backlogs and the broadcast log all assume one room per socket, and the rooms can be on different loops. |
| An ordinary socket, which hands its connection to a demultiplexer when it sees a second name | Rejected, although one document would cost nothing. A socket reads nothing while its open is pending, and discards input once it is refused. A slow or refused first document would hide all others, in every reconnect. |
| A demultiplexer of whole messages | Rejected. It would need its own copy of the reassembly budgets, for messages of 65 MiB. |
| A demultiplexer of frames, from the first message on (chosen) | Each document gets an `env.Conn`, and passes the ordinary admission. The socket has no case for it. |

The connection runs on the loop of its first document, and passes bytes to documents on that loop without a copy. Browsers compress every message,
so the name is only visible after inflation. A small message is therefore inflated once, by the connection, and forwarded uncompressed.

## What one document costs

These are three alternating runs on 4 CPUs of a shared machine, with a browser's headers and a token. The memory is that of 2,000 idle connections.
For the CPU time, 50 connections each made 600 acknowledged edits.

| Gateway | Heap per connection, bytes | CPU per edit, µs | The same, compressed |
|---|---|---|---|
| Before | 914, 882, 912 | 36, 46, 46 | 53, 54, 79 |
| After | 2,185, 2,188, 2,159 | 52, 40, 44 | 70, 68, 65 |

The CPU times differ by less than their noise. The goal of no extra cost is missed by 1.3 KB of memory.

The memory is the upgrade request, which was about 550 bytes, and the state of the connection and the token. A second document and `Authorize` both need that request,
because a cookie can decide the access. Interning it would help only where no cookie, token or `X-Forwarded-For` differs.

## A document that must reconnect

The protocol has a message that closes one document, but none that makes a provider repeat its handshake. A request for a token gets only a token.
The gateway could send a state vector in the provider's name, but only the provider's own handshake resets its count of unsynced changes, and only its real vector shows a stale copy.
So after 1013 the application has 3 s to call `authenticate()`, and then the whole connection reconnects. Leaving the document closed would leave its edits unsaved for good.

## A wrong guess

The first version forwarded a denial at once. A provider can answer that with a new token, as a test of its own suite does. A socket that its room has closed
reads on for up to a second, and would have discarded that token. The denial now waits for the end of its socket.

## The provider's test suite

Hocuspocus 4.11 has 80 tests in `tests/provider` and `tests/providerwebsocket`, of which 19 configure a server hook.
The other 61 pass against a local cluster, as they did before, with a stand-in for the test runner. One of them allows 200 ms for a handshake, and failed once when all 25 files ran together.

With `onAuthenticate` forwarded from `Options.Authorize`, 14 more can run. 74 of those 75 pass, against 71 before. The three new ones retry a refused token on the same connection.
The last also needs the server's `openDirectConnection`.
