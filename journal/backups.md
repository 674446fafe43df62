# Backing up and restoring a live cluster

**Problem.** A room can be larger than a message or a log entry, and it changes while it is read. A restore must
also displace an owner, gateways and clients that remember a later state.

## Decisions

The alternatives were reasoned about, not built.

- **Reading.** Paged loads need an owner and mix commits. Copying a checkpoint misses up to 30 s and fixes the shard
  count. The leader instead keeps two Pebble iterators and the slices of unwritten changes, which are immutable, so a
  snapshot copies no value. Shards are read one after another, which bounds the load and the lifetime of a snapshot.
- **A failure during a backup** restarts only the current room. The file allows a room's parts to begin again, so it
  is written without seeking.
- **Half a room.** Staging and an atomic swap would keep the old content until the end, but need a generation in every
  key. A restore instead becomes an owner that no host can replace, and uses ordinary commits: one new store command,
  and no change to stored rooms. That command is conditional on the epoch, or a delayed copy would lock a live room.
- **Idle owners** never commit, so fencing alone would leave their viewers on the old state. The restore tells the
  owner, and waits for its answer.
- **Saved sockets.** Marking their streams as ended would skip their close events and leave them listed forever.
  Leaving them open would let a live gateway continue them. They are marked as revoked, and the next owner ends them.
- **Sessions** are dropped. Their clients have discarded frames that a restored count would ask for again.
- **Epochs** advance by 1,000,000. One would repeat those issued after the backup; the time in milliseconds would put
  13 digits into every frame. Restoring one file into two new clusters gives both the same epochs.

## Measurements

Three runs each, on a default `dev` cluster with `--max-rate 0`. Its 14 CPUs were shared with other work, at a load
average of 100 to 130, so the durations are upper bounds. CPU and memory are those of the command.

| Command | Seconds | CPU seconds | Peak RSS |
|---|---|---|---|
| `export`, 64 MiB in 262,144 keys | 3.3, 2.0, 4.2 | 0.8 to 0.9 | 38 MiB |
| `import` of that | 5.6, 6.4, 6.9 | 1.6 to 1.8 | 49 MiB |
| `backup`, 100,000 rooms of 1.1 KB and the large one | 15.3, 9.8, 8.9 | 1.6 to 1.8 | 40 MiB |
| `restore`, 100,000 rooms | 42.0, 34.9, 24.4 | 9.1 to 10.1 | 54 MiB |

At 500 edits/s, in alternating runs of 6 s, p99 latency was 128, 25 and 17 ms without a backup, and 76, 102 and 23 ms
during one at the default rate. No socket closed. The noise is as large as the difference, so this needs an idle machine.

## Keeping the previous content during a restore

The first part of a room deleted its keys, so a killed `restore --overwrite` could only be completed, never undone. These options were reasoned, not measured.

| Option | Verdict |
|---|---|
| One commit per room | A room can be larger than a log entry |
| Stage the new keys, and rename them in one command | The store has no rename. It would need a new format, and an apply that reads a whole room |
| Save the old rooms to a local file | The only copy would be on the machine whose failure interrupted the restore |
| **An undo copy in the room's own key space** | Chosen. It needs no change to stores, and costs nothing for a room of one part |

`TestInterruptedOverwriteKeepsThePreviousContent` interrupts a restore at each request, and then a second restore or an abort at each request.

## Messages during a restore

A restored room runs its close events and alarms at once. Their messages created rooms that the restore had not reached, which it then skipped. These options were reasoned, and the last was built.

| Option | Verdict |
|---|---|
| Start the hosts after the restore | It is only a procedure, and does not help `--overwrite` in a serving cluster. |
| Acquire all rooms of the file first | A killed command would leave millions of rooms unavailable instead of 512, and each room would cost another command. |
| Shards refuse to create rooms meanwhile | Restoring one deleted room would stop every new room of a serving cluster. |
| Keep restored rooms from running until the end | It needs a second pass, and a killed command would lose their alarms. |
| **Restored rooms withhold their messages** | Only they wait, and they serve clients meanwhile. |

The view records the unfinished restore, because hosts learn of its end without polling, and `status` can report it. Each restored header names the view in which the restore began,
so a host with an older view waits too. The record has no timeout: the repetition of an interrupted command must still find the remaining rooms absent.
