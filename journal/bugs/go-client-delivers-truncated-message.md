# The Go client delivered a part of a message as the whole

**Found by.** A model tester, which killed gateways during downloads.

**How it showed.** After a gateway's crash, `OnMessage` got the first 1 to 17 MB of a 20 MB reply. A truncated broadcast counted for the cursor, so the replay skipped it.
A connection that ended just after a frame's header ended the socket for good, with "empty message".

**Cause.** coder/websocket 1.8.17, the newest release, reports the end of a message for every read error that wraps `io.EOF`. In a compressed final frame it does so for `io.ErrUnexpectedEOF` too.
The end of the TCP stream is such an error.

**Fix.** Package `wsdial` replaces both errors below the library, in the body of the 101 response. The client, the benchmarks and the tests all dial through it.
Comparing lengths above the library was no option, because it exposes no frame's length.

**Cost.** One more call per read of the connection.

**Test.** `TestConnectionThatEndsAtAnyOffsetDeliversNoPartOfAMessage` cuts whole, fragmented and compressed messages at every offset.
