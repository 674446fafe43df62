# The guards of a stop counted a store that cannot write

**Found by** an independent tester, a model, in the area of storage. Another found it twice more, in the area of upgrades.

## How it showed

One of three stores had a low disk. `check-stop` approved the stop of a second, after which no edit committed and all sockets closed with 1013.
`--safe-shutdown` allowed the same stop even if the disk was exhausted.

## Cause

A stop is safe only if a quorum that can write remains. Each guard had its own test for a voter, and both tested only that it could vote.
`--safe-shutdown` also counted a follower that was far behind, and a store without a view.

## Fix

`Node.isWritableVoter` is the one test: the store has a view, votes in all its shards with a verified log, trails no leader by more than 0.8 s, and
has space. A store applies it to itself. Its peers get the result in heartbeats, and the controllers in its report. A store that is stopping does not
count for `check-stop`.

A plain demand for free space would block the documented restart of full stores with a smaller reserve. For `--safe-shutdown`, a peer therefore counts
if its disk is no fuller than that of the stopping store: such a quorum accepts whatever was accepted before. `check-stop` makes no such exception.

## Cost

Both guards refuse more often, for example while the remaining voter receives the replica of another shard. A store now sets a flag that its report
already had. For stores of earlier releases, the guards still check the space.

## Test

`TestStopDoesNotCountOnAStoreWithoutSpace`, `TestFullStoreCanStopUnlessThatLeavesAFullerQuorum`, `TestStopDoesNotCountOnAVoterThatIsBehind` and
`TestCheckStopCountsOnlyWritableVoters`.
