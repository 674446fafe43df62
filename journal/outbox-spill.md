# Keeping unacknowledged output in the store

## The problem

One limit bounded both the outbox's memory and its durability. At 8 MiB, a host deleted from the store what a gateway had not acknowledged, although it was on three disks.
A [crash](bugs/eviction-during-large-replies-loses-output.md) or a [move](bugs/move-during-large-replies-loses-output.md) during large replies then closed the room's sockets.

## Options

| Option | Consequence |
|---|---|
| Stop the room's turns until gateways acknowledge | Tried earlier: editors waited 3.7 s. |
| Keep trimmed output in the new owner's memory | The previous fix for moves. It could not cover a crash, and once [killed a host](bugs/unreplayable-displaced-output-kills-host.md). |
| Write trimmed segments as keys of the room | It logs them twice, and backups, the storage limit and the room's cache would all have to skip them. |
| **Leave them in the room's record, and read them by pages** | Chosen. The header says where the spill ends and which streams need it, so an acquisition and a move carry only the rest. |

The read is a variant of `OpLoad`, which already has the right condition. The plan was 64 MiB for 10 s. A record must fit in one message of a snapshot, which is 64 MiB, so the limit
is 32 MiB with the outbox. The age is the 8 s for which output may wait for a link anyway. A crashed gateway thus causes a spill only in a room with over 1 MiB/s.

## A wrong guess

The plan also deleted `sendDisplacedOutputs`, which gives a congested link its few outputs before other gateways' replies displace them. The spill is contiguous, so those replies count against it too:
with 75 MiB of replies, the slowest gateway lost its stream in two existing tests. The rule stayed, and now also applies to a spill's pages.

## Limits

A reply that the log omitted, and that no later commit logged, is still lost if it is spilled. Below format 6 nothing is spilled, so during an upgrade a move loses output that 0.5.0 kept for 2 s.
The stores' memory and checkpoint time with a full spill were not measured.
