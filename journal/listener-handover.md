# Closing a plain socket only once in an upgrade

## The problem

A plain WebSocket cannot [transfer](socket-transfers.md). When six gateways restarted in turn, each such socket closed 1.63 times, because its client could reconnect to a gateway that restarted later.
The old process had to exit before the new one could bind its port, so the old processes could not all be taken out of service first. `--drain-duration` was only an upper bound: a longer one changed nothing.

## Passing the listener

None of the alternatives was built.

| Option | Why it went or stayed |
|---|---|
| `SO_REUSEPORT` | Each socket has its own queue, and closing one resets the connections in it, unless an administrator sets `tcp_migrate_req`. The new process would also get clients before it is ready. |
| The old process starts the new one, as with tableflip | The new one inherits the old command line and environment, and the supervisor must follow a change of the main process. |
| systemd's socket activation | It keeps the listener across a restart, but the old process must still exit first. |
| Passing the open connections too | TLS would need a record layer of our own. |
| **Descriptors over a Unix socket, with a commit** | Any supervisor can start the second process. The old one serves until the new one is ready, and continues if that never happens. |

The monitoring listener moves too, because the load balancer checks it. The Unix listener is passed like the others, so its path never lacks an owner.

The controller admits no second process with a running member's ID. A suffix from the process ID would leave a failed member behind at every crash. A generation number from the predecessor fails
when the newest process crashes: its restart has no predecessor, takes the plain ID, and waits for the oldest process to exit. Each process therefore locks a numbered file, and prefers that of the last owner.

## When the old process closes its sockets

Spreading the closes over the whole time would send the first clients to machines that are not replaced yet. They therefore come at the end, at the pace of an ordinary drain.
Sessions wait too. Transferring them at once would let the old process exit sooner, but would move most of them twice.

One default cannot serve both uses of `--drain-duration`. 15 s is too short to replace every gateway, and a SIGTERM should not take 10 minutes, nor 15 s for three sockets.
Without the flag, each use therefore has its own default. With it, both take the time that it says.

## Measurement

Six gateways under 13,057 sockets and 600 edits/s were replaced 3 s apart, with `--drain-duration 20s`. Half of the clients used `roomd.v1`. All processes shared four cores of a busy machine, and each row is one run.

| Upgrade | Closes of the 6,555 plain sockets | Transfers of the 6,502 others | Failed dials |
|---|---|---|---|
| Restarts in turn | 10,920 | 10,757 | 0 |
| Handovers | 6,555 | 6,502 | 0 |
