# A corrupt store whose disk was over half full never completed its repair

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** A disk of 1,000 MiB was 55% full. After one corrupt block, the store kept `room-state.corrupt-1` and copied shards until 5 MiB of its 32 MiB reserve were free. It then refused all entries. `status` said only that the disk was full, and the manual said to delete the directory once the store was ready.

**Cause.** A snapshot that began on a disk with sufficient space had no limit, and up to four ran at once. A damaged replica also counted as state that its snapshot would free, although its database had been renamed.

**Fix.** All incoming chunks are charged to the last measurement of the disk. A chunk that does not fit waits for the next one, and if it still does not fit, the newest waiting transfer ends. Only a snapshot that replaces stored state may use the upper half of the reserve. A store that lacks space reports its renamed files. `/readyz` names them, and `status` also says whether every shard has a leader and two current, intact replicas, in which case deleting them is safe. The store never deletes them.

**Limit.** The repair of such a disk still needs an operator.

**Cost.** A new replica that would fit only within the reserve is now refused. A snapshot near the limit pauses for up to 250 ms at a time. After the deletion, the leader's backoff can delay the repair by a minute.

**Tests.** `TestRepairKeepsTheReserveAndNamesTheRenamedDatabase` in `internal/store`, and `TestStatusSaysWhetherDamagedFilesMayBeDeleted` in `internal/controller`.
`TestRepairOfADiskThatIsOverHalfFullNeedsNoOperator` shows the limit as an expected failure.
