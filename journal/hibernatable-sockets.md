# Sockets are stored state

## Problem

A socket has to outlive the room's instance, its host process and its machine, and each accepted socket
needs exactly one close event. The question was where its identity, tags and attachment live.

## What other systems taught

- **Durable Objects** give sockets to a hibernation manager that outlives the instance. That establishes the
  programming model: no per-socket closures, only handlers, tags and an attachment, and a constructor that
  may run under open sockets. The manager is memory on one machine, however, so a move closes the sockets.
- **Rivet 2.3** holds sockets in a gateway, as roomd does. It keeps them alive with a periodic database write
  per socket and reconciles the two lists on activation. At 18 million sockets and a 90 s validity that is
  at least 200,000 writes per second. It also acknowledges a frame before its save is durable.

## Options

These were compared by reasoning; only the last was built.

| Option | Defect |
|---|---|
| Gateways hold the state and send it on attach | A move costs O(sockets). A dead gateway takes the attachments that its close handlers need. |
| One stored record with all sockets | A join to a 5,000-socket room rewrites 5,000 entries. |
| One key per socket in the room's key space | One more write per join and leave. |

## Decision

One key per socket, ordered by gateway and stream. A socket is open exactly while its key exists, so the
single close event, the discarding of frames after a close, and the rollback of a refused open all follow
from the atomic commit. Nothing is reconciled and there is no keepalive: the end of a stream is a range
scan, one socket per turn, so one failing close handler cannot affect another.

Tags have an index in the same key space, and gateways get a copy as a numbered output. A broadcast is
therefore one output, and tags can change after the accept.

An edit, a join and a leave together took 23.5 µs with 5 other sockets and 28.6 µs with 5,000, with 66
allocations in both cases (`BenchmarkEditJoinAndLeave`, one run on a shared machine). Finding a socket by
tag took 1.1 µs among 100 sockets and among 10,000.

## Corrections

- The first version began a new session under the client's own ID when a resume found none. A client that
  missed that answer would then resume successfully at a count of zero and apply its frames twice. This was
  found while specifying the subprotocol. The new session now takes a different ID.
- A frame that timed out or crashed a host is consumed without running application code, which would have
  lost its socket's close event. That event is now stored as a timer and runs in its own turn. Reading that
  code again showed that it could reach the successor of a room deleted in between, so it records the
  highest object ID.
