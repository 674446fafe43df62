# The clients and the dev page

## The send buffer

A message gets its number when it is written, not when it is queued. The buffer is therefore two queues: in flight
(numbered, may have committed) and unsent (neither). Each error can then say exactly whether its message may have
committed, and an oversized or failed message is dropped without renumbering. Oversized messages are refused against
the welcome's `max_frame_size` at write time, because gateways may differ.

On expiry, unsent messages could safely go to the new session. They fail too: they may depend on a message whose
outcome is unknown, and a changed token would send one user's edits as another's.

## Cost

On a real cluster, a queue of 100,000 messages of 64 B ran at the gateway's rate limit in both clients (40 to 55 µs
each), so the cluster hides the client's cost. `sdk/js/test/benchmark.js` isolates it with a transport that
acknowledges immediately. Old and new ran alternately, three processes of three runs each, on a busy 32-core machine.

| TypeScript, µs per text message | `TextEncoder.encode` for the size | `encodeInto` a reused buffer |
|---|---|---|
| 1,000 × 64 B (includes JIT warm-up) | 3.3–8.5 | 2.5–8.3 |
| 100,000 × 64 B | 1.8–2.7 | 1.0–1.7 |
| 15 × 1 MiB | 962–1,904 | 90–672 |

In Go, coder/websocket registers a `context.AfterFunc` for each frame if the context can be canceled. One registration
per connection cut allocations from 8.2 to 4.1 per message. The time did not change (38–49 µs before, 37–50 µs after),
since the rate limit decides it. Write system calls were 38% of the client's CPU. The library flushes every message, so
batching needs a wrapper around its connection; that was not built.

## Liveness

A fixed silence timeout would restart a large snapshot forever on a slow link, because only a control frame can
overtake it. Go
counts bytes within a message. A browser cannot, so there each timeout doubles the next.

## Expiry

The tests resume an unknown session ID, since a room deletes an expired one. One run with the real timeout confirmed
that: after 560 s offline a pending message committed, and after 615 s it failed with `session-expired`.

## Wrong guesses

- Two pages failed to converge after a crash of every gateway, which looked like a resume bug. The cause was
  Playwright's screenshot in the preceding test, which hides the caret and leaves `style=""` on one page's inputs, so
  the compared HTML differed. The comparison is unchanged; the screenshot now leaves the caret alone.
- The liveness test failed because Node 20's mock timers ignore `clearInterval` inside the interval's own callback.
  The monitor now chains `setTimeout`.

Killing every gateway again 4 s after each recovery made the recovery take 0.7, 1.0, 1.9, 4.0, 7.8 and over 12 s. That
is the cost of resetting the backoff only after 10 s of stable connection.

## The page server

The controls live in the `dev` process, on a port of their own, so no gateway has a route that kills a host. The
server also provides the bundled client, so a page needs no build step and no copy of the client.
