# Log pipes, signals and descriptor limits

A model tried situations from other projects' bug reports on 5ba02f37, with real processes.

## A blocked log pipe

Event loops wrote their log lines themselves. With a full pipe as its standard error, a gateway kept its sockets open without replies for over 80 s.

The difficulty is the other requirement: the line before an `os.Exit`, a panic or a kill is the most valuable one, and no code of ours runs after those.

| Option | Result |
|---|---|
| A queue that callers never wait for | Not built. A line that is followed by `os.Exit` races with the writing goroutine. |
| `O_NONBLOCK` on standard error | Not built. The flag belongs to the open file, so it also reaches the shell, the host's children and Go's crash report. It has no effect on files. |
| `poll`, and then a write by the caller | Not built. A host and its children share the pipe, so two can see the same free page, and one then blocks for good. |
| A queue whose callers wait up to a timeout | Not built alone. A reader that is slow, but faster than the timeout, would still set the loop's pace. |
| A relay process | Not built. Each child of an application runs its `main` again. |
| A queue whose callers wait only while `poll` finds space, and for at most 50 ms | Chosen: `internal/cli/logqueue` |

A line to a file takes 5.8 to 6.5 µs instead of 1.7 to 2.3 µs (`BenchmarkWrite`, three runs on three shared cores). An ordinary edit logs nothing.
The queue drops its oldest lines, because the latest explain an exit.

The queue alone left a gap, which a trial showed: a host that panicked with a full pipe never exited, and no room was isolated. Go writes each piece of its report to
descriptor 2 before it copies that piece to the monitor. The queue therefore writes to a duplicate, and descriptor 2 points at `/dev/null` while the pipe stays full.
That loses the report's text, but not its cause, which `roomd status` shows. It begins only after 1 s, because an application's own logger may write to descriptor 2,
and a pipe that is full for a moment should lose nothing. A process that starts with a full pipe does not wait, because an isolated room can crash at once.

## Signals

Go ends a process that writes to a closed standard error, unless it has subscribed to SIGPIPE. Only the commands that serve subscribe, so `roomd list | head` still ends.
`signal.Ignore` would be inherited by the programs that an application starts.

SIGHUP has two meanings. Supervisors and log rotation send it for a reload, often to every node at once, where a handover would be an outage. Nodes therefore ignore it.
`dev` belongs to a terminal, so it stops.

Go's report for SIGABRT, which a watchdog sends, looks like a crash of whichever goroutine was running. The monitor confirmed that goroutine's room as faulty,
or suspected the rooms that had run last. It now reads the signal's code, which on Linux tells `kill` from a C library's `abort`.

## Few descriptors

With a limit of 100, a gateway admitted 90 connections by its own count, but its loops, links and listeners already had more than the other 10.
`accept` failed, so 140 of 200 upgrades waited in the listen queue, and the link to a restarted host could not be dialed.

| Option | Result |
|---|---|
| A lower `--max-sockets` | Not built. The number of links depends on the view, and the count omits connections that are still closing. |
| Counting the open descriptors | Not built. It needs a scan of `/proc`, or a counter in every library that opens a file. |
| Comparing each accepted descriptor's number with the limit | Chosen first. The kernel assigns the lowest free number, so clients can be kept out of the highest ones. |
| **Counting the accepted descriptors until they close** | Replaced it, for the reason below. |

With the comparison, the reserve had to cover all links, and not only those still to be dialed, because a client can take the number of a link that closes.
Open links therefore counted twice. With 16 loops, three hosts and a limit of 227, the gateway reset its fifth client, although a reserve of 34 could not have replaced its 48 links either.
A count of the clients' descriptors needs no knowledge of which links are open, and the reserve now always covers the data links.
The count alone still reset the 16th client: each loop started its helper, with three descriptors, at its first dial, and so after the initial count. Helpers now start with their loops.

The table is from the comparison. It has one run each under `prlimit`, with three hosts and twice as many upgrades as descriptors. No upgrade waited.

| Limit | Loops | Sockets | Resets | Time for all upgrades |
|---|---|---|---|---|
| 100 | 1 | 44 | 156 | 0.06 s |
| 100 | 8 | 0 | 200 | 0.02 s |
| 1,024 | 8 | 776 | 1,272 | 0.56 s |

Each accept costs one `getrlimit`, by which the gateway follows a change of its limit.
