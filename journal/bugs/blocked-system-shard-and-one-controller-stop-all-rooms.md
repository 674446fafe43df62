# A blocked system shard and one missing controller stopped all rooms

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** Two stores of shard 0 and one of three controllers were down. Rooms whose own shards had a quorum got 503. No data was lost.

**Cause.** A host served only while the active controller, the system shard or every controller confirmed its membership. It cannot tell missing
nodes from nodes behind a partition. Those three could have removed it and given its rooms to another host. Fencing would protect the state,
but viewers of a room that commits nothing would silently miss the new owner's output.

**Fix.** A room has no other owner until its own shard says so. After 0.5 s without a new confirmation of its membership, a host reads the header of
each attached room in rounds of 0.4 s. It drops a room with another owner. Once the membership is unconfirmed for 1.5 s, when it used to detach everything,
it detaches a room whose read is late, with the time until which it was confirmed.
The confirmation of the whole link then holds for the remaining rooms, so no message changed. An attach then waits for its room's read. A host that
reaches no shard, or has read of its removal, still detaches everything.

Two smaller changes were rejected, because both trade the outage for that wrong answer:

- A majority of controllers proves nothing, because any one controller can commit a view.
- A refused connection does not prove an exit, and a lost machine refuses nothing.

The first version detached rooms and held attaches as soon as the confirmed time was 0.5 s old. Another tester, a model, added 0.59 s of round trip to one store
and killed the controller: the system shard's confirmations were always that old, so the store's rooms closed and refused joins, although they had been served before.
The check now takes nothing away before the 1.5 s.

The second version started the check only when confirmations stopped arriving. A tester, a model, raised the round trip to 1.45 s: their age crossed 1.5 s before
any data shard had been asked, so the host repeatedly detached everything, and the rooms of fast stores closed too. The check now also starts when the last confirmation is 1 s old.

**Cost.** During such a fault the stores answer 2.5 reads per second for each room with sockets, with at most 256 outstanding per host and shard. Rooms beyond
what they can answer in a round close with 1013, as all did before. Idle sockets of a blocked shard close too.
A blocked room delays the confirmation of its host's other rooms for the first 1.6 s, so a gateway that begins closing before that, because thousands of sockets wait, closes some of them once.

**Tests.** `TestOtherShardsServeWithoutTheSystemShardAndOneController`, and `internal/host/ownershipcheck_test.go`.
`TestDataShardDoesNotConfirmAnOwner` required the outage: a detach although the room's shard named the host as its owner. It now requires the same
deadline if the room has another epoch, or if the shard answers every read but the room's.
