# A blocked system shard and one missing controller stop all rooms (open)

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** Two stores of shard 0 and one of three controllers were down. Rooms whose own shards had a quorum got 503. No data was lost.
Starting the controller or one of the stores ends the outage.

**Cause.** A host serves only while the active controller, the system shard or every controller confirms its membership. It cannot tell missing
nodes from nodes behind a partition. Those three could have removed it and given its rooms to another host. Fencing would protect the state,
but viewers of a room that commits nothing would silently miss the new owner's output.

**Why it is open.** Two small changes were considered, and both trade the outage for that wrong answer:

- A majority of controllers proves nothing, because any one controller can commit a view.
- A refused connection does not prove an exit, and a lost machine refuses nothing.

A correct fix confirms ownership for each room in the room's own shard. Confirmations to gateways now cover a whole link, so they would have to
become per room, and a host would read every attached room about once a second. That protocol change has not been built.

**Test.** `TestOtherShardsServeWithoutTheSystemShardAndOneController`, an expected failure.
