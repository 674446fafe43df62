# Deleted values stayed in the files of an idle cluster forever

**Found by.** A model, in a review of the manual's caveats.

**Cause.** Only later writes recycle a log file, or make Pebble merge a deletion with the table that has its value.

**Fix.** Once a day, and one to two hours after its start, a store replaces its log files as `erase` does, and compacts every level into the last, one table of that level per second.
A queue of the rooms that have deleted something was rejected: it would have to be stored, and every overwrite would be in it.

**Cost.** A busy store rewrites up to all of its tables once a day, and its base level more often ([measurements](purge-repeats-compactions-and-keeps-tables.md)). An idle one rewrites none.

**Limit.** The names of deleted keys, and the earlier states in backups, still need `erase`.

**Test.** `TestIdleStoresPurgeDeletedAndOverwrittenValues`, which also finds the value in the files until the purge.
