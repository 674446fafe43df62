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

**Left.** A numbered commit cannot be withdrawn, so a room whose put was refused cannot delete until space returns. One full
store among three still falls to half its reserve, and then needs more space. Free space was injected in all tests; no real file system was filled.
