# One injected event loop for every role

## Problem

Two requirements pull on the same code. The simulator must run the production roles deterministically, so they can
have no goroutines, clocks or sockets of their own. And the CPU budget of an edit is about 50 µs over five processes,
of which 32 µs are client system calls, so a goroutine wake-up per hop (several µs each) would be a large share.

## Options

These were compared by reasoning and by earlier library measurements, not by building each one.

| Option | For | Against |
|---|---|---|
| Goroutines and channels, `net.Conn` for links | Ordinary Go | Not deterministic. A reader and a writer wake-up per link and hop. |
| Pure state machines that return I/O requests (the style of `raft.RawNode`) | Deterministic | Each role needs two drivers, and the real one is then not simulated. |
| gnet for client sockets, something else for links | A maintained library | No hook at the end of an iteration, which is where batching happens. Two I/O stacks. |
| One `env.Loop` interface over byte streams, implemented on epoll/kqueue and in virtual time | Framing, handshakes and backpressure are simulated too. No lock or wake-up inside a process. | About 900 lines of our own reactor. Roles are written with callbacks. |

The last was chosen. The load generator turned out to fit the same interface, so the simulator has the benchmark's
clients and checks without a second implementation.

## Application code on the loop

A turn usually takes microseconds, but may take half a second (a 64 MiB snapshot) or never return. Worker goroutines
would cost two wake-ups per turn. `Loop.Compute` instead runs the work on the loop's goroutine, and a watchdog starts
a new goroutine for the loop if the work spans a whole period: 2 ms, or up to 16 ms under CPU pressure.
Callers must treat the work as concurrent in
either case, and the simulator gives it a random duration to hold them to that.

A turn that misses the cache suspends as a coroutine. The starting design kept unacknowledged writes in an overlay
that survives rollback and eviction. A simpler rule replaced it: a load waits until all earlier turns have committed.
It costs a miss at most one more commit, and lets the cache drop anything between turns.

## Where the protocol departs from the starting design

- A gateway does not wait to learn the watermark. It sends its retained events right behind the attach, and the host
  drops duplicates. This removes a round trip from every move.
- The source of a planned move redirects its gateways on links that already exist. The target would have to dial them.
- A host has one loop. With a loop per core, each gateway loop would need a link per host loop: 8 x 300 x 8 = 19,200
  descriptors per gateway at full scale. Machines run several hosts instead.
- A gateway moves each socket to the loop that its room hashes to, so a room has one stream and one highest epoch per
  process, without a lock.

## Found later

- Pausing reads after `OnData` is too late when 5,000 sockets flood at once: each can deliver a 256 KiB read first.
  `env.ReadLimiter` lets the handler bound the read beforehand.
- The kernel accepts megabytes per socket before a write falls short, which hides slow readers from the gateway's
  limits. Accepted sockets now set `TCP_NOTSENT_LOWAT` to 128 KiB.
