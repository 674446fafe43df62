# Deleting from a full disk

**Problem.** Below its reserve a store refused every entry. Users could free space only after an operator had restarted
each store with a smaller reserve.

Accepting batches of deletes is not enough. A delete needs an acquire and a socket's open first, and the whiteboard writes its version with it.

| Option | Verdict |
|---|---|
| Accept all small commits | Ordinary edits are small, and would use up the reserve (reasoned) |
| The host flags the commits that do not grow the room | It does not know the size of a deleted key that is not cached (reasoned) |
| **The leader refuses commits that put over 256 bytes of object keys per delete** | Chosen. Half of the reserve serves such commits |

A follower cannot skip an entry, so it must accept all of them down to that half. A leader with free space would then exhaust
two full followers. Heartbeats therefore say who is low, and a leader refuses data if its majority needs such a replica.

My first test passed without the forced compaction, because Pebble compacts 5,000 tombstones by itself. With 20 deletes of
100 KB values it freed nothing in 20 s, so a full store now compacts each room that deleted data.

## A refused commit blocked its room

Commits are numbered, so every later one waited behind a refused one, and clients saw `handoff timeout`.

| Option | Verdict |
|---|---|
| Drop the room and close all its sockets | A client that resends its write, or an alarm that writes, starves the delete (reasoned) |
| **Drop the room, and run the replayed turns with the store's rule** | Chosen. Only the turn that needs space is rolled back |

Every reply of the leader says whether a majority is low. The host believes that for a second, so the first write after
space was added is not refused on old news. A single full store, even beside a silent one, only causes retries.

## Migrations

After a deploy with a new schema, the first turn of each object writes, so low disks refused even its opens and reads. The rejected options were reasoned, not built.

| Option | Verdict |
|---|---|
| Keep the migration in memory until there is space | A socket's attachment would be stored in the new format beside an unmigrated object, and a key could still not be deleted |
| Answer a read, and roll its migration back | A `Migrate` that draws IDs would give each reader different ones |
| Accept every migration | One deploy could exhaust the disks, and then nothing can be deleted |
| Accept them while the leader's disk has space | The same, because the leader is the replica with the most space |
| **A budget of bytes per store** | Chosen. The turn marks its commit, and each reply says whether budget is left. An old store says no |

## Moves on exhausted disks

A refused transfer dropped its room, and no host could acquire it again, so a move closed sockets that would have stayed open.

| Option | Verdict |
|---|---|
| Resume after the refusal | Unsafe. An earlier copy of the transfer may have applied, and without a leader nobody can tell (reasoned) |
| Check before every offer and every stop | Three tests that submit a transfer during a store's outage never got that far. It also delays the moves of busy rooms |
| **Check unless the room has a commit in flight** | Chosen. Exhausted disks refuse that commit, which drops the room in any case. The check is an inspection, whose reply says whether the disks are exhausted, and which the moves of one shard share |

The first check was an empty duplicate commit. It changed nothing, but the simulator rightly reported two different commits as acknowledged under one number.
The second was a release in epoch 0, which still cost a log entry and counted as a fenced command.

## Compactions on a full disk

Measured on three 600 MiB tmpfs mounts, `--checkpoint-interval=2s`, 40 rooms that put random 60 KB values until refused.

| | Before | After |
|---|---|---|
| Used when writes stop | 470 MiB | 299 MiB |
| Deleting the keys of 20 rooms | All 20 closed with `handoff timeout` | All done; 190 MiB used, and writes resume |
| Compactions that filled the disk and failed | Repeated | None |

A checkpoint spans all rooms, so a compaction of level 0 rewrites the base level, which is the whole of a small database.
With 131 MiB free it could never finish, so no delete could have freed anything. Pebble repeats a failed compaction at once
if it has only level 0, and otherwise after 30 s. A backoff would have slowed the loop and left deletes useless. So the reserve
now grows to cover that compaction, which costs a small disk a third of its capacity, and one that cannot fit does not start.

**Left.** One full store among three still falls to half its reserve, and then needs more space.
