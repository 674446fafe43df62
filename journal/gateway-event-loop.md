# An own event loop and an I/O-free WebSocket codec

## Problem

A gateway holds 450,000 mostly idle sockets, with a budget of 2 KiB each (10 KiB with TLS), and its
code has to run in the deterministic simulator.

## Options

These figures come from a comparison made before the gateway existed (15,000 sockets, 4 cores, no
application state). They were not measured again.

| Server | RSS per socket | With TLS | Runs in the simulator |
|---|---|---|---|
| epoll with gobwas/ws | 0.2 KB | 7.9 KB | yes, behind `env.Conn` |
| gnet with gobwas/ws | 0.6 KB | not measured | no: it owns the loop and the clock |
| nbio | 1.0 KB | 13.9 KB, with a fork of crypto/tls | no |
| coder/websocket | 16.4 KB | 25.9 KB | no: a goroutine per socket |

## Decision

The first. It is the only one measured within both budgets, and it keeps the standard crypto/tls.
Sockets and links share a loop, so an edit takes no lock and no wake-up. TLS wraps
`env.Conn` below HTTP, so the codec does not know of it.

Less of gobwas/ws is used than expected: header validation and masking. Its header reader and its
upgrader need an `io.Reader` that blocks until more input arrives, and the upgrader cannot serve the plain HTTP
requests that share the port. So net/http parses a complete request header, and the frame header
parser is ours, fuzzed against gobwas's.

## Measured

`go test -bench . ./internal/gateway`, one run on a shared machine, without system calls or the
connections' own memory:

| | |
|---|---|
| Heap per idle socket, 450,000 sockets in 100,000 rooms, streams included | 479 B |
| The only periodic step of that loop, every 100 ms, without pings | 0.28 ms |
| An edit in a room of 5 sockets, without the link's encoding | 2.2 us, 6 allocations |

On real sockets at 30,000 edits/s, system calls were 71% of the gateway's CPU profile.
